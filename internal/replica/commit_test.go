package replica

import (
	"testing"
	"time"
)

// A stranded version's content is being committed when a peer fills the gap before it.
func TestHeaderAdmittedDuringItsContentsCommit(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	first := a.put("first", []byte("first"))
	second := a.put("second", []byte("second")).Versions[0].Dot
	w.run(time.Second)
	body, during := b.storedBody(first), func() {}
	b.restart(func() {
		b.flip("index-*/*.seg", body)
		b.dropIndex()
		b.cfg.Disk = hookedDisk{b.cfg.Disk, func(call, _ string) error {
			if call == "sync" {
				during()
			}
			return nil
		}}
	})
	b.stalled = true
	b.Do(Timers)
	b.put("third", []byte("third"))
	during = func() {
		during = func() {}
		w.connect(a, b)
		w.settle()
	}
	b.Do(CommitUrgent)
	b.stalled = false
	if w.run(time.Second); !b.book.Content.Has(second) {
		t.Error("the device does not report a copy that it has")
	}
}
