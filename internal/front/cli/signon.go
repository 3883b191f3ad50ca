package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/pkg/browser"

	"lockbox/internal/front/signonapi"
	"lockbox/internal/shell/device"
)

// signOnFlags are those of `admin serve`.
type signOnFlags struct {
	OIDCIssuer     string   `name:"oidc-issuer" placeholder:"URL" help:"Let people enrol by signing on with this OpenID Connect provider."`
	OIDCClient     string   `name:"oidc-client" placeholder:"ID" help:"The id under which the provider knows Lockbox."`
	OIDCSecretFile string   `name:"oidc-secret-file" placeholder:"FILE" help:"A file with the client secret, if the provider wants one."`
	OIDCDomain     []string `name:"oidc-domain" placeholder:"DOMAIN" help:"A domain of your people's addresses. Repeat it for more."`
	OIDCClaim      string   `name:"oidc-claim" default:"email" placeholder:"NAME" help:"The claim that has a user's name. Default: email."`
	OIDCPort       uint16   `name:"oidc-port" placeholder:"N" help:"The port of the redirect, if the provider wants a fixed one."`
}

func (f signOnFlags) mountSignOn(_ context.Context, s serving) error {
	if f.OIDCIssuer == "" && f.OIDCClient == "" && f.OIDCDomain == nil && f.OIDCSecretFile == "" {
		return nil
	}
	provider := signonapi.Provider{Issuer: f.OIDCIssuer, ClientID: f.OIDCClient, Claim: f.OIDCClaim, Domains: f.OIDCDomain, Port: f.OIDCPort}
	if err := provider.Check(); err != nil {
		return usageError(fmt.Errorf("%w: see --oidc-issuer, --oidc-client and --oidc-domain", err))
	}
	if f.OIDCSecretFile != "" {
		secret, err := os.ReadFile(f.OIDCSecretFile)
		if err != nil {
			return fmt.Errorf("--oidc-secret-file: %w", err)
		}
		words := strings.Fields(strings.TrimPrefix(string(secret), "\ufeff"))
		if len(words) != 1 || !utf8.Valid(secret) {
			return usageError(errors.New("--oidc-secret-file must have the client secret and nothing else, in UTF-8"))
		}
		provider.Secret = words[0]
	}
	server, err := signonapi.New(s.admin, provider, s.log)
	if err == nil {
		server.Route(s.HandlePublic)
	}
	return err
}

func openBrowser(url string) error {
	browser.Stdout, browser.Stderr = nil, nil
	if err := browser.OpenURL(url); err != nil {
		return fmt.Errorf("no browser could be opened to sign on in (%w): run `lockbox init --name NAME --org HOST`, which shows the address", err)
	}
	return nil
}

func (e *env) browseOrShow(url string) error {
	e.notef("Sign on in your browser. If none appears, open this on this machine:\n%s", url)
	_ = openBrowser(url) // The user has the address.
	return nil
}

func (r *errand) signOn(ctx context.Context) error {
	_, _, err := device.SignOn{Host: r.Org, Name: r.Name, Phrase: r.Phrase, Browse: openBrowser}.Found(ctx, r.cfg)
	return err
}
