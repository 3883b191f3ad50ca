//go:build linux

package e2e

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestTheDesktopAndTheStreamTellOfAConflictAndAnEvictionOnce(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	desktop, devices := w.Desktop(), w.Circle("laptop", "<b>&lost")
	laptop, lost := devices[0], devices[1]
	laptop.Stop()
	lost.Save("secret-name", "one")
	lost.Stop()
	laptop.Env = append(laptop.Env, desktop.Env...)
	laptop.Up()
	laptop.Save("secret-name", "two")

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	stream := laptop.Command(ctx, "events", "--json")
	out, err := stream.StdoutPipe()
	must(t, err)
	must(t, stream.Start())
	lost.Up()
	var event api.Event
	if err := json.NewDecoder(out).Decode(&event); err != nil || event.Kind != "conflict" || event.Count != 1 {
		t.Fatalf("the stream began with %+v: %v", event, err)
	}
	desktop.LogIn() // It is late, and misses nothing.
	if n := desktop.Next(); n.Title != event.Title || n.Body != event.Advice || strings.Contains(n.Title+n.Body, "secret") {
		t.Errorf("of %+v, the desktop was told %+v", event, n)
	}

	laptop.Run("evict", lost.Name, "--yes")
	if n := desktop.Next(); n.Title != "<b>&lost was removed from your circle" || strings.ContainsAny(n.Body, "<&") {
		t.Errorf("of an eviction, the desktop was told %+v", n)
	}
	if laptop.Stop(); stream.Wait() == nil {
		t.Error("the stream did not say that the device had stopped")
	}
	if laptop.DiskHolds([]byte("secret-name")) {
		t.Error("the home has a name in the clear")
	}
	laptop.Up()
	if said := laptop.Run("events", "--no-follow", "--after", "1"); strings.Count(strings.TrimSpace(said), "\n") != 0 || !strings.Contains(said, "was removed") {
		t.Errorf("after a restart, the events are %q", said)
	}
}

func TestAMassChangeFromTheDepotIsToldWithItsUndo(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	desktop, devices := w.Desktop(), w.Org(1).Circle("ann", "laptop", "tower")
	laptop, tower := devices[0], devices[1]
	laptop.Run("put", w.MakeTree("tree", 220, 10), "tree")
	w.Settle(devices...)
	tower.Stop()
	laptop.Run("rm", "-r", "tree", "--wait", "deposited")
	laptop.Stop()

	desktop.LogIn()
	tower.Env = append(tower.Env, desktop.Env...)
	tower.Up()
	if n := desktop.Next(); !strings.HasPrefix(n.Title, "laptop changed or deleted 2") {
		t.Errorf("the desktop was told %+v", n)
	}
	var event api.Event
	tower.JSON(&event, "events", "--no-follow") // A second would not parse.
	tower.Run(append(strings.Fields(strings.TrimSuffix(event.Command, "--dry-run"))[1:], "--wait", "saved")...)
	if files := tower.Status().Files; files != 220 {
		t.Errorf("%q brought back %d files", event.Command, files)
	}
}
