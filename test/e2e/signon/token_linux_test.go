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

func (c *company) token(issuer, client, login, nonce string) string {
	codes := make(chan string, 1)
	back := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { codes <- r.FormValue("code") }))
	defer back.Close()
	endpoint := must.Get(signon.Discover(c.t.Context(), http.DefaultClient, issuer)).Endpoint()
	endpoint.AuthStyle = oauth2.AuthStyleInParams
	config, verifier := oauth2.Config{ClientID: client, Endpoint: endpoint, RedirectURL: back.URL + "/signed-on", Scopes: []string{"openid", "email"}}, oauth2.GenerateVerifier()
	c.check(provider.LogIn(config.AuthCodeURL("state", oauth2.S256ChallengeOption(verifier), oauth2.SetAuthURLParam("nonce", nonce)), login))
	return must.Get(config.Exchange(c.t.Context(), <-codes, oauth2.VerifierOption(verifier))).Extra("id_token").(string)
}

func TestABadTokenChangesNothing(t *testing.T) {
	c, laptop := newCompany(t, 1), hubtest.NewApplicant(ann, "laptop")
	var terms signon.Terms
	_, body := c.server.Call("", http.MethodGet, signon.TermsPath, "")
	c.check(json.Unmarshal([]byte(body), &terms))
	post := func(path, token string, record []byte) (int, string) {
		return c.server.Call("", http.MethodPost, path, string(must.Get(json.Marshal(signon.NewRequest(token, laptop.Founder, record)))))
	}
	nonce := signon.Nonce(org.Key(terms.Root), laptop.Founder)
	issue := func(login, nonce string) string { return c.token(c.issuer, provider.Client, login, nonce) }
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
	parts, bobs := strings.Split(good, "."), strings.Split(issue("bob@example.com", nonce), ".")
	unsigned := base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + "."
	for _, bad := range [][2]string{
		{"", "not valid here"},
		{unsigned, "not valid here"},
		{parts[0] + "." + parts[1] + "." + bobs[2], "not valid here"},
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
			if status, body := post(path, bad[0], draft.Marshal()); status != http.StatusUnauthorized || !strings.Contains(body, bad[1]) {
				t.Errorf("%s: got %d %s, want %q", path, status, body, bad[1])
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
