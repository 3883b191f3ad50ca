package replica

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

// townWithFoundingAhead has the laptop edit a file, make its directory a unit, and deposit both.
// The desk has the founding, but is metered, and lacks the edit.
func townWithFoundingAhead(t *testing.T) (w *town, laptop, desk *node, want string) {
	w, n := newTown(t, "laptop", "desk")
	laptop, desk = n[0], n[1]
	w.together(laptop, desk, func() {
		desk.mkdir("talk")
		desk.put("talk/a", random(100))
		desk.put("talk/b", random(100))
	})
	desk.SetMetered(true)
	laptop.put("talk/a", random(3<<20))
	laptop.move("talk", "talk.key")
	w.visit(laptop)
	w.visit(desk)
	return w, laptop, desk, laptop.sides()["talk.key"]
}

func (n *node) wantOnlyTalk(want string) {
	n.w.t.Helper()
	if sides := n.sides(); len(sides) != 1 || sides["talk.key"] != want {
		n.w.t.Errorf("%s has %q, want only%s", n.name, sides, want)
	}
}

// refill has the laptop lose its store, and start beside the desk.
func (w *town) refill(laptop *node) {
	laptop.reboot(func() { must.Get(0, os.RemoveAll(filepath.Join(laptop.home, "store"))) })
	w.connectAll()
}

func TestARefilledDeviceAwaitsTheEditThatItsOwnUnitRestsOn(t *testing.T) {
	w, laptop, desk, want := townWithFoundingAhead(t)
	w.refill(laptop)
	w.dial(laptop)
	w.dial(desk)
	w.run(10 * time.Second)
	desk.SetMetered(false) // That ends its sessions.
	w.dial(desk)
	w.run(time.Minute)
	laptop.wantOnlyTalk(want)
	desk.wantOnlyTalk(want)
}

// With the depot out of reach, the edit is given up, and the founding with it.
func TestAnEditThatTurnsUpAfterItsUnitWasGivenUpIsKept(t *testing.T) {
	w, laptop, desk, want := townWithFoundingAhead(t)
	w.refill(laptop)
	w.run(10 * lossDelay)
	desk.SetMetered(false)
	w.dial(laptop)
	w.dial(desk)
	w.run(time.Minute)
	for _, n := range []*node{laptop, desk} {
		if !slices.Contains(slices.Collect(maps.Values(n.sides())), want) {
			t.Errorf("%s has %q, and not%s", n.name, n.sides(), want)
		}
	}
}

func TestARestartBeforeRecoverGivesUpNoUnit(t *testing.T) {
	w, laptop, desk, want := townWithFoundingAhead(t)
	w.remove(desk, laptop)
	desk.restart(func() { desk.cfg.MayHaveDepot = true })
	w.run(time.Second) // Its jobs begin before its network.
	desk.ExpectDepot(true)
	desk.SetMetered(false)
	w.visit(desk, func() { must.Get(0, desk.recover(laptop)) })
	desk.wantOnlyTalk(want)
}
