package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestEnvelopeThatAKilledPurgeHasRemovedIsNoDamage(t *testing.T) {
	for _, freeing := range []bool{true, false} {
		w, n := newWorld(t, "a", "b")
		a := n[0]
		old := a.write("f0")
		a.write("f1", "g0")
		a.remove("g")
		w.run(time.Second)
		w.checkpoint(a)
		if a.restart(func() {}); freeing {
			must.Get(0, a.snapshots.noteFreeing())
		}
		a.flip("index-*/*.seg", a.storedBody(old))
		a.kill()
		a.open()
		if a.scrub(); a.wants.damaged.Has(old.Versions[0].Dot) == freeing {
			t.Errorf("killed while freeing %t: %s", freeing, Describe(a.Replica))
		}
	}
}
