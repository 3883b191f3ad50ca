package hubs

import (
	"os"
	"strings"
	"testing"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/test/proctest"
)

// newAdmin returns one whose home has yet to reach a hub.
func newAdmin(w *proctest.World, o *proctest.Org) *proctest.Node {
	sam := w.Node("sam")
	o.Admin.Run("admin", "add", "sam", "--out", w.Path("sam.key"))
	sam.Run("admin", "accept", w.Path("sam.key"))
	return sam
}

func TestANewAdminsEnrolmentCarriesThePolicy(t *testing.T) {
	w, o := newOrg(t, 1)
	o.Admin.Run("admin", "policy", "--unlock", "hub")
	newAdmin(w, o).Run("admin", "enrol", "ann", "--out", w.Path("ann.enrol"))
	if e, err := org.ParseEnrolment(w.ReadFile("ann.enrol")); err != nil || !e.Guarded {
		t.Fatalf("got %+v, %v", e, err)
	}
}

func TestASlowHubLetsNoLeaverBeEnrolledUnawares(t *testing.T) {
	w, o := newOrg(t, 1)
	o.Admin.Run("admin", "enrol", "ann", "--out", w.Path("ann.enrol"))
	o.Admin.Run("admin", "offboard", "ann", "--yes")
	sam, list := newAdmin(w, o), w.WriteFile("staff.csv", "user\nann\nbob\n")
	o.Hubs[0].Pause()
	resumed := make(chan struct{})
	time.AfterFunc(3*time.Second, func() { o.Hubs[0].Resume(); close(resumed) })
	r := sam.Try(nil, "admin", "enrol", "--from", list, "--out", w.Path("out"))
	<-resumed
	if _, err := os.Stat(w.Path("out/ann.enrol")); err == nil && !strings.Contains(r.Stderr, "who has been offboarded") {
		t.Fatalf("ann is enrolled, with %+v", r)
	}
}
