package hubs

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

func newOrg(t *testing.T, hubs int) (*proctest.World, *proctest.Org) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(hubs)
	awaitHubs(w, o, func(admin.HubHealth) bool { return true })
	return w, o
}

// awaitHubs waits until every listed hub is ready, and as described.
func awaitHubs(w *proctest.World, o *proctest.Org, holds func(admin.HubHealth) bool) {
	w.Eventually("the hubs are ready", func() error {
		var hubs []admin.HubHealth
		r := o.Admin.Try(nil, "admin", "hubs", "--json")
		if err := json.Unmarshal([]byte(r.Stdout), &hubs); err != nil || r.Status != 0 {
			return fmt.Errorf("%+v", r)
		}
		if slices.ContainsFunc(hubs, func(h admin.HubHealth) bool { return h.State != "ready" || !holds(h) }) {
			return fmt.Errorf("they are %+v", hubs)
		}
		return nil
	})
}

// insist repeats an admin's command until it succeeds. On a loaded machine one
// try can run out of time, and repeating it is safe.
func insist(w *proctest.World, o *proctest.Org, args ...string) {
	w.Eventually(fmt.Sprint(args, " succeeds"), func() error {
		if r := o.Admin.Try(nil, args...); r.Status != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

func awaitEviction(w *proctest.World, o *proctest.Org, state string, waitingFor ...string) {
	w.Eventually("the eviction is "+state, func() error {
		var list []admin.Eviction
		if r := o.Admin.Try(nil, "admin", "evictions", "--json"); r.Status != 0 || json.Unmarshal([]byte(r.Stdout), &list) != nil {
			return fmt.Errorf("the command gives %+v", r)
		}
		if len(list) != 1 || list[0].State != state || !slices.Equal(list[0].WaitingFor, waitingFor) {
			return fmt.Errorf("the list is %+v", list)
		}
		return nil
	})
}

func wantExit(t *testing.T, r proctest.Result, status int, message string) {
	t.Helper()
	if r.Status != status || !strings.Contains(r.Stderr, message) {
		t.Fatalf("got %+v, want status %d and %q", r, status, message)
	}
}

func evicted(s api.Status) bool { return s.State == "evicted" }

func lacks(n *proctest.Node) func(api.Status) bool {
	return func(s api.Status) bool { return s.State == "member" && !slices.Contains(s.Members, n.ID) }
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAdminEvictionFromCommandToAudit(t *testing.T) {
	w, o := newOrg(t, 3)
	d := o.Circle("ann", "desktop", "laptop", "away")
	d[0].Put("note", "hello")
	d[2].Stop()
	wantExit(t, o.Admin.Try(nil, "admin", "evict", "ann", "laptop"), 2, "--yes")

	var e admin.Eviction
	o.Admin.JSON(&e, "admin", "evict", "ann", "laptop", "--yes", "--wait")
	awaitEviction(w, o, admin.Accepted, "away")
	if s := d[0].Status(); s.Epoch != e.Epoch || s.StaleEnvelopes != 0 || strings.Contains(d[0].Run("inspect", "note", "--json"), d[1].ID) {
		t.Fatalf("after %+v the desktop has %+v", e, s)
	}
	d[1].Await("knows that it is evicted", evicted)
	d[2].Up()
	awaitEviction(w, o, admin.Complete)

	var fleet struct{ Root string }
	o.Admin.JSON(&fleet, "admin", "status")
	auditor := w.Node("auditor")
	for _, name := range []string{"audit.csv", "audit.json"} {
		o.Admin.Run("admin", "audit", "--out", w.Path(name))
		var v admin.Verdict
		if auditor.JSON(&v, "admin", "check-audit", w.Path(name), "--root", fleet.Root); v.Complete != 1 || v.Confirmations != 2 {
			t.Fatalf("%s: %+v", name, v)
		}
		forged := w.WriteFile("forged", strings.ReplaceAll(string(w.ReadFile(name)), "laptop", "tablet"))
		wantExit(t, auditor.Try(nil, "admin", "check-audit", forged, "--root", fleet.Root), 1, "fails the check")
	}
}

func TestAnAcceptedEvictionOutlivesTheHubs(t *testing.T) {
	for _, disk := range []string{"kept", "emptied"} {
		t.Run(disk, func(t *testing.T) {
			w, o := newOrg(t, 2)
			d := o.Circle("ann", "stale", "stolen")
			d[0].Stop()
			d[1].Stop()
			insist(w, o, "admin", "evict", "ann", "stolen", "--yes")
			for _, hub := range o.Hubs {
				if hub.Kill(); disk == "emptied" {
					must(t, os.RemoveAll(hub.Home))
				}
			}
			o.Hubs[1].Up()
			if disk == "emptied" {
				wantExit(t, o.Admin.Try(nil, "admin", "devices", "ann"), 3, "partial") // Any command hands over the ledger.
			}
			d[0].Up()
			d[0].Await("has heard of the eviction", lacks(d[1]))
		})
	}
}

func TestAnEvictionOnOneHubOfTwoIsPending(t *testing.T) {
	w, o := newOrg(t, 2)
	d := o.Circle("ann", "desktop", "laptop", "away")
	awaitHubs(w, o, func(h admin.HubHealth) bool { return h.Circles == 1 })
	d[2].Stop()
	o.Hubs[0].Kill()
	w.Eventually("the other hub has the laptop", func() error {
		if out := o.Admin.Try(nil, "admin", "devices"); out.Status != 3 || !strings.Contains(out.Stdout, "laptop") {
			return fmt.Errorf("it lists %+v", out)
		}
		return nil
	})
	wantExit(t, o.Admin.Try(nil, "admin", "evict", "ann", "laptop", "--yes"), 3, "not yet on two hubs")
	d[0].Await("has heard all the same", lacks(d[1]))
	o.Hubs[0].Up()
	awaitEviction(w, o, admin.Accepted, "away")
}

func TestDevicesFollowTheListToANewHub(t *testing.T) {
	w, o := newOrg(t, 1)
	d := o.Circle("ann", "desktop", "laptop")
	next, config := w.Node("next"), w.Path("next.config")
	wantExit(t, o.Admin.Try(nil, "admin", "hubs", "replace", o.Hubs[0].Addr, next.Addr), 1, "no other hub is ready")
	o.Admin.Run("admin", "hubs", "add", next.Addr)
	o.Admin.Run("admin", "hub-config", next.Addr, "--out", config)
	next.RunHub(config)
	wantExit(t, next.Try(nil, "hub", "--config", config), 1, "another process")
	awaitHubs(w, o, func(h admin.HubHealth) bool { return h.State == "ready" })
	o.Admin.Run("admin", "hubs", "remove", o.Hubs[0].Addr)
	awaitHubs(w, o, func(h admin.HubHealth) bool { return h.Devices == 2 })
	o.Hubs[0].Stop()
	d[0].Stop()
	d[1].Stop()
	insist(w, o, "admin", "evict", "ann", "laptop", "--yes")
	d[0].Up()
	d[0].Await("has heard from the new hub", lacks(d[1]))
}

func TestASecondAdminApprovesAPhraseAndIsRevoked(t *testing.T) {
	w, o := newOrg(t, 1)
	d := o.Circle("ann", "desktop", "laptop")
	sam := w.Node("sam")
	o.Admin.Run("admin", "add", "sam", "--out", w.Path("sam.key"))
	sam.Run("admin", "accept", w.Path("sam.key"))

	var asked struct{ Phrase, Code string }
	before := d[0].Status().Epoch
	d[0].JSON(&asked, "phrase", "--forgotten")
	d[1].Await("is warned", func(s api.Status) bool { return strings.Contains(strings.Join(s.Problems, " "), "new owner phrase") })
	wantExit(t, sam.Try(nil, "admin", "approve-phrase", "ann", "--yes"), 2, "--code")
	wantExit(t, sam.Try(nil, "admin", "approve-phrase", "ann", "--code", asked.Code), 2, "--yes")
	wantExit(t, sam.Try(nil, "admin", "approve-phrase", "ann", "--code", "0", "--yes"), 1, "no waiting request has that code")
	sam.Run("admin", "approve-phrase", "ann", "--code", asked.Code, "--yes")
	d[1].Await("is warned no more", func(s api.Status) bool { return s.PhraseRequests == nil })
	d[0].Await("has the approval", func(s api.Status) bool { return s.Epoch != before })
	wantExit(t, d[0].Try(nil, "invite"), 1, "phrase")
	d[0].UsePhrase(asked.Phrase)
	d[0].Invite()

	o.Admin.Run("admin", "revoke", "sam")
	wantExit(t, sam.Try(nil, "admin", "evict", "ann", "laptop", "--yes"), 1, "revoked")
}

func TestStaffLists(t *testing.T) {
	w, o := newOrg(t, 1)
	staff := w.WriteFile("staff.csv", "\ufeffName;User\r\nAnn;ann@example.com\r\nNobody;\r\n")
	wantExit(t, o.Admin.Try(nil, "admin", "enrol", "--from", staff, "--out", w.Path("out")), 1, "line 3: its user is empty")
	var rows []admin.Outcome
	o.Admin.JSON(&rows, "admin", "enrol", "--from", w.WriteFile("staff.csv", "user\nann@example.com\n"), "--out", w.Path("out"))
	if len(rows) != 1 || rows[0].Result != admin.Already {
		t.Fatalf("got %+v", rows)
	}
	laptop := w.Node("laptop")
	laptop.Init("--enrol", rows[0].File)
	laptop.Up()
	laptop.Await("is on a hub", func(s api.Status) bool { return s.HubConnected })

	lost := w.WriteFile("lost.csv", "Lost in May\n\ndevice,user\nLaptop,Ann@example.com\n")
	for _, step := range [][2]string{{"--dry-run", admin.Planned}, {"--yes", admin.Done}, {"--yes", admin.Already}} {
		if o.Admin.JSON(&rows, "admin", "evict", "--from", lost, step[0]); len(rows) != 1 || rows[0].Result != step[1] {
			t.Fatalf("with %s: %+v", step[0], rows)
		}
	}
	laptop.Await("knows that it is evicted", evicted)
}
