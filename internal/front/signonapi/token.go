package signonapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/signon"
)

// EmailClaim is the usual source of a user's name.
const EmailClaim = "email"

// keysLife is how long the tokens of a rush share one fetch of the provider's signing keys.
const keysLife = time.Second

var (
	errToken    = errors.New("the sign-on is refused")
	errProvider = errors.New("the sign-on server cannot reach the identity provider, so try again later")
)

// A Provider says whose word for a name is taken.
type Provider struct {
	Issuer, ClientID string
	Secret           string   // of the client, if the provider wants one
	Claim            string   // that has the name
	Domains          []string // of which a name must be an address, if there are any
	Port             uint16   // of the redirect, or 0 for any
}

// Check refuses settings that cannot work, or that would let in anyone with an address.
func (p Provider) Check() error {
	switch {
	case p.ClientID == "" || p.Claim == "":
		return errors.New("sign-on needs a client id, and a claim that has the user's name")
	case p.Claim == EmailClaim && len(p.Domains) == 0:
		return errors.New("sign-on needs the domains of your people's addresses, since a provider may vouch for guests too")
	case slices.ContainsFunc(p.Domains, func(d string) bool { return d == "" || strings.ContainsAny(d, "@*/ ") }):
		return errors.New("a domain is what follows the @ of an address, such as example.com")
	}
	return signon.CheckURL(p.Issuer)
}

// tokens checks ID tokens. It first asks the provider when it gets one, so a provider that is down stops nothing else.
type tokens struct {
	Provider
	client *http.Client
	asking singleflight.Group

	// Only the goroutine that asks uses these.
	latest verifier
	until  time.Time
}

// A verifier knows a provider's addresses and keys.
type verifier struct {
	*oidc.IDTokenVerifier
	provider *oidc.Provider
}

// verifier returns one that has fetched no keys before the last keysLife. The library would keep a withdrawn key for good.
func (t *tokens) verifier(ctx context.Context) (verifier, error) {
	v, err, _ := t.asking.Do("", func() (any, error) {
		ctx := oidc.ClientContext(context.WithoutCancel(ctx), t.client)
		if t.latest.provider == nil {
			provider, err := signon.Discover(ctx, t.client, t.Issuer)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", errProvider, err)
			}
			t.latest.provider = provider
		}
		if now := time.Now(); !now.Before(t.until) {
			t.latest.IDTokenVerifier, t.until = t.latest.provider.VerifierContext(ctx, &oidc.Config{ClientID: t.ClientID}), now.Add(keysLife)
		}
		return t.latest, nil
	})
	latest, _ := v.(verifier)
	return latest, err
}

// redeem adds the client's secret to a laptop's grant.
func (t *tokens) redeem(ctx context.Context, grant signon.Grant) (signon.Tokens, error) {
	verifier, err := t.verifier(ctx)
	if err != nil {
		return signon.Tokens{}, err
	}
	given, err := grant.Redeem(oidc.ClientContext(ctx, t.client), verifier.provider, t.ClientID, t.Secret)
	if errors.Is(err, signon.ErrNoAnswer) {
		return given, fmt.Errorf("%w: %w", errProvider, err)
	} else if err != nil {
		return given, fmt.Errorf("%w: %w", errToken, err)
	}
	return given, nil
}

// user returns the name and the account that a token with some nonce vouches for.
func (t *tokens) user(ctx context.Context, given signon.Tokens, nonce string) (name string, account org.Account, err error) {
	verifier, err := t.verifier(ctx)
	if err != nil {
		return "", account, err
	}
	var claims map[string]any
	token, err := verifier.Verify(ctx, given.ID)
	if err == nil {
		err = token.Claims(&claims)
	}
	switch _, expired := errors.AsType[*oidc.TokenExpiredError](err); {
	case expired:
		return "", account, fmt.Errorf("%w: its token has expired, so sign on again", errToken)
	case err != nil && strings.Contains(err.Error(), "fetching keys"): // The library has no type for it.
		return "", account, fmt.Errorf("%w: %.300s", errProvider, err.Error())
	case err != nil:
		return "", account, fmt.Errorf("%w: its token is not valid here: %.300s", errToken, err.Error())
	case (claims["azp"] != nil || len(token.Audience) > 1) && claims["azp"] != any(t.ClientID):
		return "", account, fmt.Errorf("%w: its token was given to another program", errToken)
	case token.Nonce != nonce:
		return "", account, fmt.Errorf("%w: its token was made for another device's keys", errToken)
	case token.Subject == "":
		return "", account, fmt.Errorf("%w: its token has no subject", errToken)
	}
	if !t.hasName(claims) && given.Access != "" && verifier.provider.UserInfoEndpoint() != "" {
		if claims, err = t.userInfo(ctx, verifier.provider, given.Access, token.Subject); err != nil {
			return "", account, err
		}
	}
	name, err = t.name(claims)
	return name, org.AccountOf(token.Issuer, token.Subject), err
}

// userInfo returns the claims that an ID token of the code flow may leave out (OpenID Connect Core, section 5.4).
// Nothing binds an access token to a laptop, so they count only if they are about the ID token's subject.
func (t *tokens) userInfo(ctx context.Context, provider *oidc.Provider, access, subject string) (claims map[string]any, err error) {
	info, err := provider.UserInfo(oidc.ClientContext(ctx, t.client), oauth2.StaticTokenSource(&oauth2.Token{AccessToken: access}))
	switch {
	case err != nil && strings.HasPrefix(err.Error(), "401 "): // The library has no type for it.
		return nil, fmt.Errorf("%w: the identity provider no longer takes its access token, so sign on again", errToken)
	case err != nil:
		return nil, fmt.Errorf("%w: UserInfo: %.300s", errProvider, err.Error())
	case info.Subject != subject:
		return nil, fmt.Errorf("%w: its two tokens are of different people", errToken)
	}
	return claims, info.Claims(&claims)
}

// hasName reports whether some claims say all that name needs, for better or worse.
func (p Provider) hasName(claims map[string]any) bool {
	return claims[p.Claim] != nil && (p.Claim != EmailClaim || claims["email_verified"] != nil)
}

func (p Provider) name(claims map[string]any) (string, error) {
	name, _ := claims[p.Claim].(string)
	_, domain, _ := strings.Cut(name, "@")
	switch verified := claims["email_verified"]; {
	case org.CheckName(name) != nil || name != strings.TrimSpace(name):
		return "", fmt.Errorf("%w: its token has no usable name in the claim %q, so tell your helpdesk", errToken, p.Claim)
	case !p.hasName(claims):
		return "", fmt.Errorf("%w: the identity provider does not say whether it has verified the address %s, so tell your helpdesk that sign-on needs --oidc-claim", errToken, name)
	case p.Claim == EmailClaim && verified != any(true) && verified != any("true"):
		return "", fmt.Errorf("%w: the identity provider has not verified the address %s", errToken, name)
	case len(p.Domains) > 0 && !slices.ContainsFunc(p.Domains, func(d string) bool { return len(d) == len(domain) && strings.EqualFold(d, domain) }):
		return "", fmt.Errorf("%w: %s is no address of this organisation, so sign out of that account in the browser, and use your work one", errToken, name)
	}
	return name, nil
}
