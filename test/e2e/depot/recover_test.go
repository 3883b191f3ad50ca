package depot

import (
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestALostLaptopsLastWorkIsRecoveredWithoutTheThiefs(t *testing.T) {
	t.Parallel()
	o := proctest.New(t).Org(1)
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	laptop.Put("thesis", "old")
	says(t, desktop.Try(nil, "recover", "laptop"), 1, "is a member")
	desktop.Stop()
	laptop.Await("is alone with the depot", alone)
	morning := time.Now().Format(time.RFC3339Nano)
	laptop.Deposit("thesis", "finished")
	laptop.Deposit("new\x1b[2J", "notes")
	lost := time.Now().Format(time.RFC3339Nano)
	laptop.Deposit("thesis", "ransom")
	laptop.Kill()
	o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")

	desktop.Up()
	left := func(n int) {
		t.Helper()
		desktop.Await("has counted what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == n })
	}
	left(3)
	says(t, desktop.Try(nil, "status"), 0, "laptop left 3 changes")
	says(t, desktop.Try(nil, "recover", "laptop", "--dry-run"), 0, "thesis", `new\x1b[2J`, "left 3 changes")
	says(t, desktop.Try(nil, "recover", "laptop"), 2, "--yes")
	says(t, desktop.Try(nil, "recover", "laptop", "--before", lost, "--discard", "--yes"), 2, "together")
	says(t, desktop.Try(nil, "recover", "laptop", "--before=soon", "--yes"), 2, "not a time")
	if _, err := desktop.API.Recover(t.Context(), api.Legacy{Device: api.Device{ID: laptop.ID}, Listing: "another"}); !api.IsStale(err) {
		t.Errorf("a list that has changed gives %v", err)
	}
	reads(t, desktop, "thesis", "old")

	says(t, desktop.Try(nil, "recover", "laptop", "--before", lost, "--yes"), 0, "Took 2 changes", "the other 1")
	left(1)
	says(t, desktop.Try(nil, "recover", "laptop", "--discard", "--yes"), 0, "Dropped 1 change")
	left(0)
	o.Hubs[0].Kill()
	desktop.Kill()
	desktop.Up()
	reads(t, desktop, "thesis", "finished")
	reads(t, desktop, "new\x1b[2J", "notes")

	desktop.Run("restore", "--device", "laptop", "--since", morning, "--wait=saved")
	reads(t, desktop, "thesis", "old")
}

func TestTheLastWorkSurvivesAnEvictionJustAfterAStart(t *testing.T) {
	h := newHome(t)
	thesis := proctest.Random(500_000)
	h.laptop.Deposit("thesis", thesis)
	h.laptop.Kill()
	h.desktop.Up()
	h.desktop.Run("evict", "laptop", "--yes")
	// An eviction waits only so long for the depot, and recover has whatever it left there.
	h.desktop.Await("is on the hub", func(s api.Status) bool { return s.HubConnected })
	h.desktop.Run("recover", "laptop", "--yes")
	reads(t, h.desktop, "thesis", thesis)
}

func TestALaptopThatTurnsUpBringsItsLastWorkOnce(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Deposit("thesis", "finished")
	laptop.Kill()
	o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	desktop.Up()
	desktop.Await("has found what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == 1 })
	desktop.Run("recover", "laptop", "--yes")
	laptop.Join(desktop)
	laptop.Up()
	w.Settle(devices...)
	for _, n := range devices {
		if s := n.Status(); s.Files != 1 || s.Conflicts != 0 || n.Cat("thesis") != "finished" {
			t.Errorf("the status is %+v", s)
		}
	}
}
