package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestSideOfAConflictNeverReadsAsTheOtherAfterACheckpoint(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a, b, c := n[0], n[1], n[2]
	a.put("f", random(1000))
	w.run(time.Second)
	w.isolate(a)
	ofB := b.put("f", random(1000)).Versions[0]
	w.run(time.Second)
	w.isolate(c)
	b.put("f", random(1000))
	b.put("f", random(2<<20))
	w.run(time.Second)
	ofA := a.put("f", random(2<<20)).Versions[0]
	a.write("h0")
	a.remove("h")
	w.connect(a, b)
	w.run(5 * time.Second)
	for _, d := range n[:2] {
		d.mu.Do(func() {
			d.historian.purged.AddAll(d.archive.tree.Past)
			d.collector.Demand()
		})
	}
	w.run(time.Second)
	w.stepUntil(func() bool { return a.events[CheckpointAdopted] > 0 })
	w.run(5 * time.Second)
	c.restart(func() { c.cfg.Disk = tightDisk{c.cfg.Disk, new(int64(6 << 20))} }) // The new contents do not fit.
	w.connect(a, c)
	w.run(5 * time.Second)
	w.isolate(c)
	w.run(5 * time.Second)
	e := must.Get(c.archive.tree.Lookup("f"))
	if e.ID != ofA.ID || len(c.earlier.Of(e.File)) == 0 {
		t.Fatalf("a's side does not have the name, or nothing is kept: %s", Describe(c.Replica))
	} else if c.Earlier(&e); e.ID == ofB.ID {
		t.Error("a's side reads as b's first edit")
	}
}
