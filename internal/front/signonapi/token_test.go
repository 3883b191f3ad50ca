package signonapi

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"lockbox/internal/base/must"
	"lockbox/internal/shell/signon"
)

// An issuer publishes one signing key at a time.
type issuer struct {
	*tokens
	published atomic.Pointer[oidctest.Server]
}

func newIssuer(t *testing.T) *issuer {
	i := &issuer{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { i.published.Load().ServeHTTP(w, r) }))
	t.Cleanup(server.Close)
	i.tokens = &tokens{Provider: Provider{Issuer: server.URL, ClientID: "lockbox", Claim: "name"}, client: server.Client()}
	return i
}

// rotate replaces the key, and returns what signs tokens with the new one.
func (i *issuer) rotate(id string) func(audience ...string) string {
	key := must.Get(rsa.GenerateKey(rand.Reader, 2048))
	server := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: id, Algorithm: oidc.RS256}}}
	server.SetIssuer(i.Issuer)
	i.published.Store(server)
	return func(audience ...string) string {
		claims := map[string]any{"iss": i.Issuer, "aud": audience, "sub": "1", "name": "ann", "nonce": "n", "exp": time.Now().Add(time.Hour).Unix()}
		return oidctest.SignIDToken(key, id, oidc.RS256, string(must.Get(json.Marshal(claims))))
	}
}

func (i *issuer) expect(t *testing.T, token string, want error) {
	t.Helper()
	if _, _, err := i.user(t.Context(), signon.Tokens{ID: token}, "n"); !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestAWithdrawnSigningKeyIsRefused(t *testing.T) {
	i := newIssuer(t)
	first := i.rotate("first")
	i.expect(t, first("lockbox"), nil)
	second := i.rotate("second")
	time.Sleep(keysLife)
	i.expect(t, first("lockbox"), errToken)
	i.expect(t, second("lockbox"), nil)
}

func TestATokenForSeveralProgramsMustSayWhoseItIs(t *testing.T) {
	i := newIssuer(t)
	i.expect(t, i.rotate("first")("other", "lockbox"), errToken)
}
