package signon

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestACodeIsSentOnceAsDescribedAndNoErrorQuotesTheSecret(t *testing.T) {
	const secret = "dummy-4711"
	for _, c := range []struct {
		methods string
		inBody  bool
		status  int
	}{
		{`"client_secret_post"`, true, 400}, {`"client_secret_post", "client_secret_basic"`, false, 401}, {``, false, 502},
	} {
		var inBody []bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if r.URL.Path == "/token" {
				inBody = append(inBody, r.FormValue("client_secret") != "")
				w.WriteHeader(c.status)
				_, _ = fmt.Fprintf(w, `{"error": %q, "error_description": %[1]q}`, secret)
				return
			}
			_, _ = fmt.Fprintf(w, `{"issuer": "%s", "authorization_endpoint": "%[1]s/a", "token_endpoint": "%[1]s/token", "jwks_uri": "%[1]s/k",
				"token_endpoint_auth_methods_supported": [%s]}`, "http://"+r.Host, c.methods)
		}))
		provider, err := Discover(t.Context(), server.Client(), server.URL)
		if err != nil {
			t.Fatal(err)
		}
		_, err = Grant{Code: "code"}.Redeem(t.Context(), provider, "client", secret)
		server.Close()
		if err == nil || strings.Contains(err.Error(), secret) || errors.Is(err, ErrNoAnswer) != (c.status > 500) || len(inBody) != 1 || inBody[0] != c.inBody {
			t.Errorf("%s: got %v, with the secret in the body: %v", c.methods, err, inBody)
		}
	}
}
