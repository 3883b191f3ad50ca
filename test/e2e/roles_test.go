package e2e

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// The devices run the last release, if that is at hand.
func TestAHelpdeskEvictsAndAnAdminApprovesTheRest(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	current := w.Binary
	w.Binary = cmp.Or(os.Getenv("LOCKBOX_FORMAT3"), current)
	org := w.Org(1)
	devices, hub := org.Circle("ada", "desktop", "lost"), org.Hubs[0]
	devices[1].Stop()
	fails := func(n *proctest.Node, reason string, args ...string) {
		t.Helper()
		if r := n.Try(nil, append([]string{"admin"}, args...)...); r.Status == 0 || !strings.Contains(r.Stderr, reason) {
			t.Fatalf("%v gives %+v, want %q", args, r, reason)
		}
	}
	if org.Admin.Program = current; w.Binary != current {
		fails(org.Admin, "upgrade the hubs first", "add", "early", "--role", "helpdesk", "--out", w.Path("early"))
	}
	hub.Stop()
	w.Binary, hub.Program = current, current
	hub.Up()
	staff := map[string]*proctest.Node{}
	for _, role := range []string{"auditor", "helpdesk", "admin"} {
		org.Admin.Run("admin", "add", "the-"+role, "--role", role, "--out", w.Path(role+".key"))
		staff[role] = w.Node("the-" + role)
		staff[role].Run("admin", "accept", w.Path(role+".key"))
	}
	org.Admin.Run("admin", "renew", "the-helpdesk", "--days", "400")

	fails(staff["auditor"], "needs the role helpdesk", "evict", "ada", "lost", "--yes")
	fails(staff["helpdesk"], "needs the role admin", "enrol", "eve", "--out", w.Path("eve"))
	staff["helpdesk"].Run("admin", "evict", "ada", "lost", "--yes")
	devices[0].Await("has heard", func(s api.Status) bool { return len(s.Members) == 1 })

	fails(staff["helpdesk"], "waits for a second admin", "offboard", "ada", "--yes")
	var requests []admin.Approval
	if staff["auditor"].JSON(&requests, "admin", "approvals"); len(requests) != 1 || requests[0].State != admin.Awaited {
		t.Fatalf("the requests are %+v", requests)
	}
	staff["admin"].Run("admin", "approve", requests[0].ID, "--yes")
	fails(org.Admin, "has approved that request already", "refuse", requests[0].ID)
	var evictions []admin.Eviction
	if staff["auditor"].JSON(&evictions, "admin", "evictions"); len(evictions) != 2 {
		t.Errorf("the evictions are %+v", evictions)
	}
}
