package depot

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	_ "lockbox/internal/front/cli" // so that a change to the program reruns the tests
	"lockbox/test/proctest"
)

func TestMain(m *testing.M) { proctest.Main(m) }

type node = proctest.Node

var patience = "--timeout=" + proctest.Patience.String()

// A home is a circle with a personal hub, in which only the laptop is on.
type home struct {
	*proctest.World
	hub, laptop, desktop *node
}

func newHome(t *testing.T) home {
	t.Parallel()
	w := proctest.New(t)
	devices, hub := w.Circle("laptop", "desktop"), w.Node("hub")
	h := home{w, hub, devices[0], devices[1]}
	h.laptop.Run("adopt", hub.RunPersonalHub())
	h.desktop.Await("is on the hub", func(s api.Status) bool { return s.HubConnected })
	h.desktop.Stop()
	h.laptop.Await("is alone with the depot", alone)
	return h
}

func alone(s api.Status) bool { return s.PeersOnline == 0 && s.Depot == api.DepotReady }

func says(t *testing.T, r proctest.Result, status int, words ...string) {
	t.Helper()
	for _, want := range words {
		if r.Status != status || !strings.Contains(r.Stdout+r.Stderr, want) {
			t.Fatalf("got %+v, want status %d and %q", r, status, want)
		}
	}
}

func reads(t *testing.T, n *node, path, want string) {
	t.Helper()
	if got := n.Cat(path); got != want {
		t.Fatalf("%s has %.40q in %s, want %.40q", n.Name, got, path, want)
	}
}

// arrive starts a device, and has it collect.
func arrive(n *node) {
	n.Up()
	n.Await("has reached the depot", func(s api.Status) bool { return s.Depot == api.DepotReady })
	n.Run("sync", "--wait=deposited", patience)
}

func TestASaveReachesADeviceThatItsAuthorNeverMeets(t *testing.T) {
	h := newHome(t)
	report := proctest.Random(300_000)
	says(t, h.laptop.Try(strings.NewReader(report), "put", "-", "quarterly-report", "--wait=deposited"), 0, "deposited")
	if s := h.laptop.Status(); !s.Safe || s.Deposited != 1 || s.Unsynced != 1 {
		t.Fatalf("the status is %+v", s)
	}
	says(t, h.laptop.Try(nil, "status"), 0, "Safe to close the lid", "in the depot")
	says(t, h.laptop.Try(strings.NewReader("x"), "put", "-", "other"), 3, "no other member is reachable")
	says(t, h.laptop.Try(nil, "sync"), 3, "Collected from the depot at "+h.hub.Addr, "Out of reach: desktop", "and in the depot")
	h.laptop.Kill()
	if h.hub.DiskHolds([]byte("quarterly-report"), []byte(report[:32])) {
		t.Error("the hub has plaintext")
	}
	h.hub.Kill()
	h.hub.Up()

	arrive(h.desktop)
	reads(t, h.desktop, "quarterly-report", report)
	h.desktop.Deposit("quarterly-report", "shorter")
	h.desktop.Sleep()
	h.desktop.Kill()

	arrive(h.laptop)
	reads(t, h.laptop, "quarterly-report", "shorter")
	h.laptop.Await("knows that all is synced", func(s api.Status) bool {
		return s.Safe && s.Unsynced == 0 && s.Deposited == 0 && s.Conflicts == 0
	})
}

func TestDevicesThatNeverMeetHearOfEachOther(t *testing.T) {
	t.Parallel()
	o := proctest.New(t).Org(1)
	devices := o.Circle("ada", "laptop", "desktop", "lost")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	devices[2].Stop()
	laptop.Run("evict", "lost", "--yes")
	unaware := func(s api.Status) bool {
		return strings.Contains(strings.Join(s.Notes, ""), "desktop may not have heard")
	}
	laptop.Await("doubts that the desktop has heard", unaware)
	laptop.Stop()

	evening := time.Now()
	arrive(desktop)
	desktop.Deposit("note", "from home")
	desktop.Stop()
	laptop.Up()
	laptop.Await("knows that the desktop has been on", func(s api.Status) bool { return !unaware(s) && s.LastHeard.After(evening) })
}

func TestCommandsWarnWhenNoDepotAnswers(t *testing.T) {
	h := newHome(t)
	if r := h.laptop.Try(nil, "invite"); r.Status != 0 || strings.Contains(r.Stderr, "Warning") {
		t.Fatalf("with a depot, invite gives %+v", r)
	}
	h.hub.Kill()
	h.laptop.Await("has lost the depot", func(s api.Status) bool { return s.Depot == api.DepotUnreachable && !s.HubConnected })
	says(t, h.laptop.Try(nil, "sync"), 0, "No depot answered")
	says(t, h.laptop.Try(strings.NewReader("x"), "put", "-", "note", "--wait=deposited"), 3, "no depot takes it")
	if s := h.laptop.Status(); s.Safe || s.Deposited != 0 {
		t.Errorf("the status is %+v", s)
	}
	says(t, h.laptop.Try(nil, "invite"), 0, "No depot answers")
	says(t, h.laptop.Try(nil, "leave"), 2, "No depot answers")
	says(t, h.laptop.Try(nil, "evict", "desktop", "--yes"), 0, "No depot answers", "Evicted desktop")
	says(t, h.laptop.Try(nil, "recover", "desktop", "--yes"), 1, "lockbox doctor")
}

func TestANewcomerGetsWhatItsSponsorHadYetToCollect(t *testing.T) {
	h := newHome(t)
	h.laptop.Deposit("note", "from the laptop")
	h.laptop.Kill()
	h.desktop.Up()
	h.desktop.Await("is on the hub", func(s api.Status) bool { return s.HubConnected })
	tablet := h.Node("tablet")
	tablet.Join(h.desktop)
	tablet.Up()
	h.Settle(h.desktop, tablet)
	reads(t, tablet, "note", "from the laptop")
}

func TestStatusSaysWhyOneDeviceIsAtRisk(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	laptop := w.Circle("laptop")[0]
	laptop.Run("adopt", w.Node("hub").RunPersonalHub())
	says(t, laptop.Try(strings.NewReader("x"), "put", "-", "note", "--wait=deposited"), 3, "no other device")
	says(t, laptop.Try(nil, "status"), 0, "Not synced", "A hub holds nothing for a single device")
}

func TestAFullDepotRefusesAndEmpties(t *testing.T) {
	t.Parallel()
	o := proctest.New(t).Org(1)
	o.Admin.Run("admin", "policy", "--depot-size", "3MB")
	devices := o.Circle("ada", "laptop", "desktop")
	laptop, desktop := devices[0], devices[1]
	desktop.Stop()
	laptop.Await("is alone with the depot", alone)
	first, second := proctest.Random(2<<20), proctest.Random(2<<20)
	laptop.Deposit("first", first)
	says(t, laptop.Try(strings.NewReader(second), "put", "-", "second", "--wait=deposited"), 3, "full")
	laptop.Await("says that the depot is full", func(s api.Status) bool {
		return !s.Safe && s.Deposited == 1 && s.Depot == api.DepotFull && strings.Contains(s.Verdict, "The depot is full")
	})
	laptop.Kill()

	arrive(desktop)
	reads(t, desktop, "first", first)
	desktop.Sleep()
	desktop.Stop()
	sit(laptop) // The second file has begun in parts, and so is not called deposited.
	arrive(desktop)
	reads(t, desktop, "second", second)
	desktop.Sleep()
	desktop.Stop()
	arrive(laptop)
	laptop.Deposit("third", proctest.Random(2<<20))
}

func TestADepositIsNotSafeWhileItsDepotIsTurnedOff(t *testing.T) {
	h := newHome(t)
	h.laptop.Deposit("note", "x")
	h.hub.Stop()
	h.hub.Up("--depot", "off")
	h.laptop.Await("knows that nobody can collect the note", func(s api.Status) bool { return !s.Safe && s.OnlyHere() == 1 })
	h.hub.Stop()
	h.hub.Up()
	h.laptop.Await("has its deposit again", func(s api.Status) bool { return s.Safe })
}

func TestADepositIsNotSafeOnceItsDepotIsRemoved(t *testing.T) {
	h := newHome(t)
	says(t, h.laptop.Try(strings.NewReader("x"), "put", "-", "note", "--wait=deposited"), 0, "")
	h.hub.Stop()
	h.laptop.Await("goes by the depot's last word", func(s api.Status) bool { return s.Depot == api.DepotUnreachable && s.Safe })
	if err := os.RemoveAll(filepath.Join(h.hub.Home, "depot")); err != nil {
		t.Fatal(err)
	}
	h.hub.Up("--depot", "off")
	h.laptop.Await("knows that the note is only here", func(s api.Status) bool { return !s.Safe && s.OnlyHere() == 1 })
}
