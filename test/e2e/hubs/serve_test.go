package hubs

import (
	"net/http"
	"testing"

	"lockbox/test/proctest"
)

func TestATokenWorksUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	server := proctest.New(t).Org(1).Admin.ServeAPI()
	expect := func(token string, want int) {
		t.Helper()
		if status, body := server.Call(token, "GET", "/v1/token", ""); status != want {
			t.Fatalf("got %d %s, want %d", status, body, want)
		}
	}
	token := server.Token("tickets", "helpdesk")
	expect(token, http.StatusOK)
	expect(token+"A", http.StatusUnauthorized)
	expect(server.Token("directory", "scim"), http.StatusForbidden)
	server.Stop()
	server.Up()
	expect(token, http.StatusOK)
	server.Run("admin", "tokens", "revoke", "tickets")
	expect(token, http.StatusUnauthorized)
}
