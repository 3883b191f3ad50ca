//go:build linux

package migration

import (
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestACircleOfFormat3AdoptsAHubAndItsOldDevicesStillHearOfEvictions(t *testing.T) {
	if *format3 == "" {
		t.Skip("only with -format3")
	}
	t.Parallel()
	w := proctest.New(t)
	hub, fresh := w.Node("hub"), w.Binary
	w.Binary = *format3
	devices := w.Circle("laptop", "old", "lost")
	laptop, old := devices[0], devices[1]
	laptop.Put("note", "from before")
	devices[2].Stop()
	laptop.Stop()
	laptop.Program = fresh
	laptop.Up()
	laptop.Run("adopt", hub.RunPersonalHub())
	w.Node("newcomer").Join(laptop)
	laptop.Run("evict", "lost", "--yes")
	epoch := laptop.Status().Epoch
	old.Await("has the eviction", func(s api.Status) bool { return s.Epoch == epoch })

	old.Stop()
	old.Program = fresh
	old.Up()
	old.Await("is on the hub once upgraded", func(s api.Status) bool { return s.HubConnected })
	if got := laptop.Cat("note"); got != "from before" {
		t.Errorf("got %q", got)
	}
}
