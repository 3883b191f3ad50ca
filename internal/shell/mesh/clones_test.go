package mesh

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

func TestClonesAreReportedAndTakeTurns(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		clone := w.stranger()
		clone.key, clone.id = d[1].key, d[1].id
		clone.remember(d[0])
		clone.start(nil)
		time.Sleep(time.Minute)
		for _, n := range []*node{d[0], d[1], clone} {
			if got := n.mesh.Cloned(); !slices.Equal(got, []circle.DeviceID{clone.id}) {
				t.Errorf("%s reports %v", n.addr, got)
			}
		}
		if sessions := locked(d[0], func() int { return len(d[0].sessions[clone.id]) }); sessions > 12 {
			t.Errorf("%d sessions in a minute", sessions)
		}
		for _, n := range []*node{d[1], clone} {
			n.say(n.addr)
			w.within(3*cloneTurn, "each copy is heard", func() bool { return d[0].heard(n) == n.addr })
		}
		clone.stop()
		time.Sleep(cloneMemory + cloneTurn)
		if got := append(d[0].mesh.Cloned(), d[1].mesh.Cloned()...); got != nil {
			t.Errorf("after the clone has stopped: %v", got)
		}
	})
}

func TestRestartsAreNoClone(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		startAll(w, d)
		for range 20 {
			d[1].stop()
			d[1].start(nil)
			w.converse(time.Second, d[0], d[1])
		}
		if got := d[0].mesh.Cloned(); got != nil {
			t.Error(got)
		}
	})
}
