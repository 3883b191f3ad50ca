package signon

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/oauth2"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/signon"
	"lockbox/test/hubtest"
	"lockbox/test/provider"
)

func (c *company) token(issuer, client, login, nonce string) signon.Tokens {
	codes := make(chan string, 1)
	back := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { codes <- r.FormValue("code") }))
	defer back.Close()
	endpoint := must.Get(signon.Discover(c.t.Context(), http.DefaultClient, issuer)).Endpoint()
	endpoint.AuthStyle = oauth2.AuthStyleInParams
	config, verifier := oauth2.Config{ClientID: client, Endpoint: endpoint, RedirectURL: back.URL + "/signed-on", Scopes: []string{"openid", "email"}}, oauth2.GenerateVerifier()
	c.check(provider.LogIn(config.AuthCodeURL("state", oauth2.S256ChallengeOption(verifier), oauth2.SetAuthURLParam("nonce", nonce)), login))
	given := must.Get(config.Exchange(c.t.Context(), <-codes, oauth2.VerifierOption(verifier)))
	return signon.Tokens{ID: given.Extra("id_token").(string), Access: given.AccessToken}
}

func TestABadTokenChangesNothing(t *testing.T) {
	c, laptop := newCompany(t, 1), hubtest.NewApplicant(ann, "laptop")
	var terms signon.Terms
	_, body := c.server.Call("", http.MethodGet, signon.TermsPath, "")
	c.check(json.Unmarshal([]byte(body), &terms))
	post := func(path string, token signon.Tokens, record []byte) (int, string) {
		return c.server.Call("", http.MethodPost, path, string(must.Get(json.Marshal(signon.NewRequest(token, laptop.Founder, record)))))
	}
	nonce := signon.Nonce(org.Key(terms.Root), laptop.Founder)
	issue := func(login, nonce string) signon.Tokens { return c.token(c.issuer, provider.Client, login, nonce) }
	good, expired := issue(ann, nonce), issue("expired@example.com", nonce)
	var offer signon.Answer
	_, body = post(signon.OfferPath, good, nil)
	c.check(json.Unmarshal([]byte(body), &offer))
	draft := must.Get(circle.ParseDraft(offer.Record))
	c.check(laptop.Accept(draft))

	c.Eventually("a token expires", func() error {
		if _, body := post(signon.OfferPath, expired, nil); !strings.Contains(body, "has expired") {
			return errors.New(body)
		}
		return nil
	})
	bob := issue("bob@example.com", nonce)
	parts, bobs := strings.Split(good.ID, "."), strings.Split(bob.ID, ".")
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + "."
	for _, bad := range []struct {
		token signon.Tokens
		want  string
	}{
		{signon.Tokens{}, "not valid here"},
		{signon.Tokens{ID: unsigned, Access: good.Access}, "not valid here"},
		{signon.Tokens{ID: parts[0] + "." + parts[1] + "." + bobs[2], Access: good.Access}, "not valid here"},
		{signon.Tokens{ID: bob.ID, Access: good.Access}, "different people"},
		{signon.Tokens{ID: good.ID, Access: "made-up"}, "no longer takes its access token"},
		{signon.Tokens{ID: good.ID}, "no usable name"},
		{c.token(provider.Start(t), provider.Client, ann, nonce), "not valid here"},
		{c.token(c.issuer, "other", ann, nonce), "audience"},
		{expired, "has expired"},
		{issue(ann, signon.Nonce(org.Key(terms.Root), hubtest.NewApplicant(ann, "laptop").Founder)), "another device's keys"},
		{issue(ann, signon.Nonce(org.Key{1}, laptop.Founder)), "another device's keys"},
		{issue("unverified@example.com", nonce), "has not verified"},
		{issue("ann@example.com.example.net", nonce), "no address of this organisation"},
		{issue("ann\a@example.com", nonce), "no usable name"},
	} {
		for _, path := range []string{signon.OfferPath, signon.FoundPath, signon.RetractPath} {
			if status, body := post(path, bad.token, draft.Marshal()); status != http.StatusUnauthorized || !strings.Contains(body, bad.want) {
				t.Errorf("%s: got %d %s, want %q", path, status, body, bad.want)
			}
		}
	}
	for _, body := range []string{"{", "{}", `{"token": "` + strings.Repeat("x", 70<<10) + `"}`} {
		if status, answer := c.server.Call("", http.MethodPost, signon.FoundPath, body); status != http.StatusBadRequest {
			t.Errorf("got %d %s", status, answer)
		}
	}
	for _, list := range []string{"enrolments", "devices"} {
		if out := c.Admin.Run("admin", list); strings.Contains(out, "@") {
			t.Fatalf("a refusal has left %s", out)
		}
	}

	if status, body := post(signon.FoundPath, good, draft.Marshal()); status != http.StatusOK {
		t.Fatalf("got %d %s", status, body)
	}
	c.Admin.Run("admin", "evict", ann, "laptop", "--yes")
	if _, body := post(signon.FoundPath, good, draft.Marshal()); !strings.Contains(body, "used already") {
		t.Errorf("a replay got %s", body)
	}
	c.wantMembers(ann)
}

func TestAProviderThatWantsAClientSecret(t *testing.T) {
	c := newCompany(t, 1)
	for _, client := range []struct{ id, secret, refusal string }{
		{"basic", "wrong", "invalid_client"},
		{"basic", provider.Secret + "\n", ""},
		{"post", "\ufeff" + provider.Secret + "\r\n", ""},
	} {
		c.server.Stop()
		c.server = c.server.ServeAPI("--oidc-issuer", c.issuer, "--oidc-domain", "example.com", "--oidc-client", client.id, "--oidc-secret-file", c.WriteFile("secret", client.secret))
		if _, terms := c.server.Call("", http.MethodGet, signon.TermsPath, ""); strings.Contains(terms, "s3cret") {
			t.Errorf("the terms show the secret: %s", terms)
		}
		result := c.try(c.laptop(client.id+client.refusal), client.id+"@example.com")
		if (result.Status == 0) != (client.refusal == "") || !strings.Contains(result.Stdout+result.Stderr, client.refusal) {
			t.Errorf("%+v: got %+v", client, result)
		}
	}
}
