package depot

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestTheLastDeviceThatCanRecoverDoesNotLeave(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop, spare := devices[0], devices[1], w.Node("spare")
	desktop.Stop()
	laptop.Deposit("thesis", "finished")
	laptop.Kill()
	o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	desktop.Up()
	desktop.Await("has found what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == 1 })
	spare.Join(desktop)
	arrive(spare)

	says(t, spare.Try(nil, "evict", "desktop"), 2, "Only desktop can open the last work of laptop")
	says(t, desktop.Try(nil, "leave", "--yes"), 1, "has not left", "lockbox recover")
	desktop.Await("has reached the depot", func(s api.Status) bool { return s.Depot == api.DepotReady })
	desktop.Run("recover", "laptop", "--yes")
	w.Settle(desktop, spare)
	desktop.Run("leave", "--yes")
	reads(t, spare, "thesis", "finished")
}

func TestNoDeviceLeavesUnrecoveredWorkToAnother(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	o := w.Org(1)
	devices := o.Circle("ada", "laptop", "desktop", "server")
	laptop, desktop, server := devices[0], devices[1], devices[2]
	desktop.Stop()
	server.Stop()
	laptop.Deposit("thesis", "finished")
	laptop.Kill()
	o.Admin.Run("admin", "evict", "ada", "laptop", "--yes")
	for _, n := range []*node{desktop, server} {
		n.Up()
		n.Await("has found what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == 1 })
	}
	says(t, desktop.Try(nil, "leave", "--yes"), 1, "has not left", "lockbox recover")
}

func TestANewCircleWarnsOfWhatIsUncollected(t *testing.T) {
	h := newHome(t)
	h.laptop.Deposit("thesis", "finished")
	says(t, h.desktop.Try(nil, "init", "--new-circle", "--name=desktop"), 0, "in the depot will be lost", "lockbox sync")
}

func TestARestoredDeviceSaysWhatTheDepotCannotSupply(t *testing.T) {
	h := newHome(t)
	backup := h.Path("backup")
	if out, err := exec.Command("cp", "-a", h.desktop.Home, backup).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	h.desktop.Up()
	h.Settle(h.laptop, h.desktop)
	h.hub.Stop()
	h.laptop.Put("thesis", "draft")
	h.desktop.Stop()
	h.hub.Up()
	h.laptop.Await("is alone with the depot", alone)
	h.laptop.Deposit("thesis", "finished")
	h.laptop.Stop()
	if err := errors.Join(os.RemoveAll(h.desktop.Home), os.Rename(backup, h.desktop.Home)); err != nil {
		t.Fatal(err)
	}

	arrive(h.desktop)
	says(t, h.desktop.Try(nil, "sync", "--wait=deposited", patience), 0, "Not here yet: 2 changes")
	says(t, h.desktop.Try(nil, "status"), 0, "Not here yet: 2 changes")
	h.laptop.Up()
	h.Settle(h.laptop, h.desktop)
	h.laptop.Stop()
	if out := h.desktop.Run("status"); strings.Contains(out, "Not here yet") {
		t.Error(out)
	}
}

func TestSyncFailsWhileALeaversDepositIsNotHere(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices, hub := w.Circle("laptop", "desktop", "server"), w.Node("hub")
	laptop, desktop, server := devices[0], devices[1], devices[2]
	laptop.Run("adopt", hub.RunPersonalHub())
	for _, n := range []*node{desktop, server} {
		n.Await("is on the hub", func(s api.Status) bool { return s.HubConnected })
		n.Stop()
	}
	laptop.Await("is alone with the depot", alone)
	laptop.Deposit("thesis", "finished")
	hub.Stop()
	server.Up()
	w.Settle(laptop, server)
	laptop.Run("leave", "--yes")
	laptop.Stop()

	// The hub hears of the departure from the server, which then has no leave to deposit anything.
	server.Run("pause")
	hub.Up()
	server.Await("is on the hub", func(s api.Status) bool { return s.HubConnected })
	desktop.Up()
	desktop.Await("has found what is left", func(s api.Status) bool { return s.LeftBy(laptop.ID) == 1 })
	server.Stop()
	says(t, desktop.Try(nil, "sync", "--wait=deposited", patience), 1, "has left the circle", "lockbox recover")
	desktop.Run("recover", "laptop", "--yes")
	desktop.Run("sync", "--wait=deposited", patience)
	reads(t, desktop, "thesis", "finished")
}

func TestSyncPassesOverALeaversDepositThatIsReplacedHere(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Org(1).Circle("ada", "laptop", "desktop", "server")
	laptop, desktop, server := devices[0], devices[1], devices[2]
	desktop.Stop()
	server.Stop()
	laptop.Await("is alone with the depot", alone)
	laptop.Deposit("thesis", proctest.Random(400_000))
	laptop.Deposit("thesis", "finished")
	desktop.Up("--cache-size", "100kB") // A cache fetches no history.
	server.Up("--cache-size", "100kB")
	w.Settle(devices...)
	laptop.Run("leave", "--yes")
	laptop.Stop()

	desktop.Run("sync", "--wait=all", patience)
	reads(t, desktop, "thesis", "finished")
}
