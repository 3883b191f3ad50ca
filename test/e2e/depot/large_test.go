package depot

import (
	"os"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// smallDepot returns a circle whose depot holds 4 MB, and in which only the first device is on.
// The hub, or the device that old names, runs release 0.3.1.
func smallDepot(t *testing.T, old string, names ...string) []*node {
	release := os.Getenv("LOCKBOX_031")
	if old != "" && release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	t.Parallel()
	w := proctest.New(t)
	current := w.Binary
	if old == "hub" {
		w.Binary = release
	}
	o := w.Org(1)
	if old != "" && old != "hub" {
		o.WithoutStandbys()
	}
	o.Admin.Run("admin", "policy", "--depot-size", "4MB")
	w.Binary = current
	devices := o.Circle("ada", names...)
	for _, n := range devices[1:] {
		if n.Name == old {
			n.Stop()
			n.Program = release
			n.Up()
			w.Settle(devices...)
		}
	}
	for _, n := range devices[1:] {
		n.Stop()
	}
	devices[0].Await("is alone with the depot", alone)
	return devices
}

// sit has a device on alone, for as long as it has something to do.
func sit(n *node) {
	n.Up()
	n.Await("has reached the depot", func(s api.Status) bool {
		return s.PeersOnline == 0 && (s.Depot == api.DepotReady || s.Depot == api.DepotFull)
	})
	if n.Name != "laptop" { // Its video is never called deposited.
		n.Run("sync", "--wait=deposited", patience)
	}
	n.Sleep()
	n.Kill()
}

func TestAFileOfThreeQuotasArrivesByTurns(t *testing.T) {
	for name, old := range map[string]string{"beside a spare": "", "beside a member of 0.3.1": "third"} {
		t.Run(name, func(t *testing.T) {
			devices := smallDepot(t, old, "laptop", "desktop", "third")
			laptop, desktop, third, video := devices[0], devices[1], devices[2], proctest.Random(12_000_000)
			says(t, laptop.Try(strings.NewReader(video), "put", "-", "video", "--wait=deposited"), 3, "in parts")
			laptop.Await("names the file", func(s api.Status) bool {
				return !s.Safe && strings.Contains(s.Verdict, "1 file (video) crosses in parts")
			})
			laptop.Deposit("note", "small")
			laptop.Stop()
			for range 3 {
				sit(desktop)
				if old != "" {
					sit(third)
				}
				sit(laptop)
			}
			arrive(desktop)
			desktop.Run("pause")
			reads(t, desktop, "video", video)
			desktop.Stop()
			if old != "" {
				third.Up()
				reads(t, third, "note", "small")
			}
		})
	}
}

func TestNothingOf031IsSentParts(t *testing.T) {
	for _, old := range []string{"hub", "desktop"} {
		t.Run(old, func(t *testing.T) {
			devices := smallDepot(t, old, "laptop", "desktop")
			laptop, desktop := devices[0], devices[1]
			says(t, laptop.Try(strings.NewReader(proctest.Random(6_000_000)), "put", "-", "video", "--wait=deposited"), 3, "too large for the depot")
			laptop.Deposit("note", "small")
			laptop.Stop()
			sit(desktop)
			desktop.Up()
			reads(t, desktop, "note", "small")
			desktop.Stop()
			laptop.Up()
			laptop.Await("has heard of the copy", func(s api.Status) bool {
				return s.Unsynced == 1 && strings.Contains(s.Verdict, "too little for 1 file (video)")
			})
			if sent := laptop.Status().BytesSent; sent > 100_000 {
				t.Errorf("it has sent %d bytes", sent)
			}
		})
	}
}
