package signon

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"lockbox/internal/base/must"
	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

const (
	redirectPath = "/signed-on"
	// browserWait is shorter than the time that the launcher's page gives a form.
	browserWait = 4 * time.Minute
)

// Discover reads a provider's description of itself.
func Discover(ctx context.Context, client *http.Client, issuer string) (*oidc.Provider, error) {
	if err := CheckURL(issuer); err != nil {
		return nil, err
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), issuer)
	if err != nil {
		return nil, fmt.Errorf("the identity provider %s cannot be used: %.300s", text.Safe(issuer), text.Safe(err.Error()))
	}
	var addresses oidc.ProviderConfig
	err = provider.Claims(&addresses)
	return provider, cmp.Or(err, CheckURL(addresses.AuthURL), CheckURL(addresses.TokenURL), CheckURL(addresses.JWKSURL), CheckURL(cmp.Or(addresses.UserInfoURL, issuer)))
}

// Prove has the user sign on, and keeps a token that is bound to a founder's keys.
// browse shows an address. It may block for as long as the browser runs, and Prove fails if it does.
func (s *Session) Prove(ctx context.Context, f circle.Founder, browse func(url string) error) error {
	provider, err := Discover(ctx, s.client, s.terms.Issuer)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", s.terms.Port))
	if err != nil {
		return fmt.Errorf("the browser cannot be listened for, so close the program that uses that port, such as another sign-on: %w", err)
	}
	state, grant := rand.Text(), Grant{Verifier: oauth2.GenerateVerifier(), Port: listener.Addr().(*net.TCPAddr).AddrPort().Port()}
	address := grant.config(provider, s.terms.ClientID).AuthCodeURL(state, oauth2.S256ChallengeOption(grant.Verifier), oidc.Nonce(Nonce(org.Key(s.terms.Root), f)))
	reply, err := awaitRedirect(ctx, listener, state, func() error { return browse(address) })
	switch {
	case err != nil:
		return err
	case reply.Has("iss") && reply.Get("iss") != s.terms.Issuer: // RFC 9207: its code must not go to this one.
		return errors.New("the browser came back from another identity provider than your organisation's")
	case reply.Has("error"):
		return fmt.Errorf("the identity provider refused the sign-on: %.300s", text.Safe(cmp.Or(reply.Get("error_description"), reply.Get("error"))))
	}
	s.founder, grant.Code = f, reply.Get("code")
	if s.terms.Redeems {
		return s.call(ctx, http.MethodPost, TokensPath, must.Get(json.Marshal(grant)), &s.tokens)
	}
	s.tokens, err = grant.Redeem(oidc.ClientContext(ctx, s.client), provider, s.terms.ClientID, "")
	return err
}

func (g Grant) config(provider *oidc.Provider, clientID string) *oauth2.Config {
	return &oauth2.Config{
		ClientID: clientID, Endpoint: provider.Endpoint(), Scopes: []string{oidc.ScopeOpenID, "email", "profile"},
		RedirectURL: fmt.Sprint("http://127.0.0.1:", g.Port, redirectPath),
	}
}

// Redeem asks the provider for the tokens. The secret may be empty.
func (g Grant) Redeem(ctx context.Context, provider *oidc.Provider, clientID, secret string) (Tokens, error) {
	config := g.config(provider, clientID)
	config.ClientSecret = secret
	var tokens *oauth2.Token
	var err error
	for _, config.Endpoint.AuthStyle = range authStyles(provider, secret) {
		tokens, err = config.Exchange(ctx, g.Code, oauth2.VerifierOption(g.Verifier))
		if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); !ok || refusal.ErrorCode != "invalid_client" {
			break // The provider may have used the code.
		}
	}
	if err != nil {
		return Tokens{}, fmt.Errorf("the identity provider gave no token: %w", withoutQuotes(err, secret))
	}
	id, _ := tokens.Extra("id_token").(string) // The server refuses an empty one.
	return Tokens{ID: id, Access: tokens.AccessToken}, nil
}

// authStyles says where a provider may take a secret. One that has both ways may allow each client only one.
func authStyles(provider *oidc.Provider, secret string) []oauth2.AuthStyle {
	var described struct {
		Methods []string `json:"token_endpoint_auth_methods_supported"`
	}
	_ = provider.Claims(&described) // It need not say.
	inHeader, inBody := slices.Contains(described.Methods, "client_secret_basic"), slices.Contains(described.Methods, "client_secret_post")
	switch {
	case secret == "", inBody && !inHeader:
		return []oauth2.AuthStyle{oauth2.AuthStyleInParams}
	case inHeader && !inBody:
		return []oauth2.AuthStyle{oauth2.AuthStyleInHeader}
	}
	return []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
}

// ErrNoAnswer means that the provider has neither given tokens nor refused them.
var ErrNoAnswer = errors.New("it is down, or its answer cannot be read")

// standardErrors are those of RFC 6749, section 5.2.
var standardErrors = []string{"invalid_request", "invalid_client", "invalid_grant", "unauthorized_client", "unsupported_grant_type", "invalid_scope"}

// withoutQuotes keeps nothing of the answer to a request that had a secret, since it may quote that in any encoding.
func withoutQuotes(err error, secret string) error {
	refusal, answered := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case secret == "":
		return fmt.Errorf("%.300s", text.Safe(err.Error()))
	case !answered || refusal.Response.StatusCode >= http.StatusInternalServerError:
		return ErrNoAnswer
	case slices.Contains(standardErrors, refusal.ErrorCode):
		return fmt.Errorf("it answered %d %s", refusal.Response.StatusCode, refusal.ErrorCode)
	}
	return fmt.Errorf("it answered %d", refusal.Response.StatusCode)
}

// awaitRedirect returns the query of the first request that has the state, and closes the listener.
func awaitRedirect(ctx context.Context, listener net.Listener, state string, browse func() error) (url.Values, error) {
	replies, failures := make(chan url.Values, 1), make(chan error, 2)
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		if r.URL.Path != redirectPath || subtle.ConstantTimeCompare([]byte(r.URL.Query().Get("state")), []byte(state)) != 1 {
			http.Error(w, "This is not the sign-on that Lockbox is waiting for.", http.StatusForbidden)
			return
		}
		select {
		case replies <- r.URL.Query():
		default:
		}
		_, _ = io.WriteString(w, "You can close this tab. Go back to Lockbox, which says how the sign-on went.\n") // The tab may be closed already.
	})}
	defer func() {
		grace, cancel := context.WithTimeout(ctx, time.Second/2) // A browser may hold a spare connection open.
		defer cancel()
		_, _ = server.Shutdown(grace), server.Close()
	}()
	go func() { failures <- server.Serve(listener) }()
	go func() {
		if err := browse(); err != nil {
			failures <- err
		}
	}()
	select {
	case reply := <-replies:
		return reply, nil
	case err := <-failures:
		return nil, err
	case <-time.After(browserWait):
		return nil, errors.New("nobody signed on in the browser within four minutes: try again")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
