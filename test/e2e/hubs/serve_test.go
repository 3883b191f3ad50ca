package hubs

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"lockbox/internal/front/api"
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
	server.Run("admin", "root", "rotate", "--yes")
	server.Run("admin", "enrol", "ann", "--out", server.Home+".enrol")
	server.Up()
	for _, token := range []string{token, server.Token("later", "helpdesk")} {
		if status, body := server.Call(token, "POST", "/v1/offboardings", `{"user":"ann"}`); status != http.StatusAccepted {
			t.Fatalf("after a rotation a token gets %d %s", status, body)
		}
	}
	server.Run("admin", "tokens", "revoke", "tickets")
	expect(token, http.StatusUnauthorized)
	server.Run("admin", "tokens", "revoke", "tickets")
	if events := server.Run("admin", "events"); strings.Count(events, "token.revoke") != 1 {
		t.Errorf("a token that was revoked twice gives:\n%s", events)
	}
}

// The server runs in an auditor's home, and one hub is down.
func TestATicketSystemEvictsByASerialNumber(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	org, home := w.Org(3), w.Node("api")
	ann, bob := org.Circle("ann", "desktop", "laptop"), org.Circle("bob", "tablet", "spare")
	org.GiveSerial(ann[1], "ann", "PF3ABC12")
	org.GiveSerial(ann[0], "ann", "TWIN1")
	org.GiveSerial(bob[0], "bob", "TWIN1")
	ann[1].Stop()
	says := func(n *proctest.Node, status int, command string, texts ...string) {
		t.Helper()
		r := n.Try(nil, strings.Fields("admin "+command)...)
		for _, text := range texts {
			if all := r.Stdout + r.Stderr; r.Status != status || !strings.Contains(all, text) || strings.Contains(all, `\n`) {
				t.Fatalf("%s gives %+v, want %d with %q", command, r, status, text)
			}
		}
	}
	org.Admin.Run("admin", "add", "api", "--role", "auditor", "--out", w.Path("api.key"))
	org.Admin.Run("admin", "add", "tickets", "--role", "helpdesk", "--out", w.Path("tickets.key"))
	home.Run("admin", "accept", w.Path("api.key"))
	says(home, 1, "offboard bob --yes", "needs the role admin")
	says(home, 1, "tokens add tickets --role helpdesk", "needs a key of its own")
	says(home, 1, "tokens add tickets --role admin --key "+w.Path("tickets.key"), "another name or role")
	token := strings.TrimSpace(home.Run("admin", "tokens", "add", "tickets", "--role", "helpdesk", "--key", w.Path("tickets.key")))
	server := home.ServeAPI()
	post := func(path, body, key string, want int, text string) string {
		t.Helper()
		status, answer := server.Call(token, "POST", path, body, "Idempotency-Key", key)
		if status != want || !strings.Contains(answer, text) {
			t.Fatalf("%s gives %d %s, want %d with %q", body, status, answer, want, text)
		}
		return answer
	}

	org.Hubs[0].Kill()
	first := post("/v1/evictions", `{"serial":"pf3abc12"}`, "INC-1", http.StatusOK, `"by":"admin tickets"`)
	ann[0].Await("has heard", func(s api.Status) bool { return len(s.Members) == 1 })
	server.Kill()
	server.Up()
	post("/v1/evictions", `{"serial":"pf3abc12"}`, "INC-1", http.StatusOK, first)
	post("/v1/evictions", `{"serial":"TWIN1"}`, "INC-2", http.StatusConflict, "bob's tablet")
	var held struct{ Requests []string }
	if err := json.Unmarshal([]byte(post("/v1/offboardings", `{"user":"bob"}`, "INC-3", http.StatusAccepted, "held")), &held); err != nil {
		t.Fatal(err)
	}
	org.Hubs[0].Up()
	w.Eventually("the hub is back", func() error { return org.Admin.Machine.Run("admin", "hubs") })

	says(org.Admin, 1, "evict --serial TWIN1 --yes", "ann's desktop", "bob's tablet")
	says(org.Admin, 0, "evict bob --serial TWIN1 --yes", "bob's tablet")
	says(org.Admin, 0, "evict --dry-run "+bob[1].ID[:16], "This would evict bob's spare")
	says(org.Admin, 0, "approve --yes "+held.Requests[0], "tickets asks to offboard")
	says(org.Admin, 0, "evict --yes "+ann[0].ID[:16], "ann's desktop")
	if home.DiskHolds([]byte(token)) || strings.Contains(server.Log(), token) {
		t.Error("the token's secret is kept")
	}
	org.Admin.Run("admin", "revoke", "tickets")
	says(home, 0, "tokens", "revoked")
	post("/v1/evictions", `{"serial":"pf3abc12"}`, "INC-1", http.StatusUnauthorized, "revoked")
	org.Admin.Run("admin", "revoke", "api")
	says(home, 1, "refill", "revoked")
}
