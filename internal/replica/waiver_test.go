package replica

import (
	"testing"
	"time"
)

func TestRenameOfAFormerMembersLostSaveShowsEverywhere(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, b := n[0], n[1]
	a.write("f0")
	w.run(time.Second)
	w.isolate(n[2])
	d := a.write("f1").Versions[0].Dot
	w.stepUntil(func() bool { return b.archive.tree.Shown.Has(d) })
	w.isolate(a)
	b.move("f", "g")
	b.evict(a)
	if w.run(time.Second); !b.archive.firm.Pending().Has(d) {
		t.Fatal("the save was synced")
	}
	b.erase("store/chunks")
	w.connect(b, n[2])
	w.run(10 * lossDelay)
	b.wantFile("g", []byte("f0"))
	n[2].wantFile("g", []byte("f0"))
}
