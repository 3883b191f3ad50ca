package signon

import (
	"net/http"
	"strings"
	"testing"
)

func TestAServerGoesOnAcrossARotationOfTheRootKey(t *testing.T) {
	c := newCompany(t, 3)
	c.Admin.Run("admin", "policy", "--unlock", "hub")
	c.signOn(c.laptop("laptop"), ann)
	token := c.server.Token("siem", "auditor")
	c.Admin.Run("admin", "root", "rotate", "--yes")

	c.wantRefusal(c.try(c.laptop("second"), ann), "a circle already")
	bobs := c.signOn(c.laptop("bobs"), "bob@example.com")
	if bobs.Up(); bobs.Status().Unlock != "hub" {
		t.Error("the newcomer is not under the policy")
	}
	if status, events := c.server.Call(token, "GET", "/v1/events", ""); status != http.StatusOK || !strings.Contains(events, "root.rotate") {
		t.Errorf("the feed gives %d %s", status, events)
	}
}
