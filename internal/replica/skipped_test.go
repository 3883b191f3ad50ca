package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

func TestHistoryThatACheckpointSkippedIsAwaitedAndFetched(t *testing.T) {
	for _, rebuild := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "c")
		a, c := n[0], n[2]
		a.write("f0")
		w.run(time.Second)
		w.isolate(c)
		deleted := a.put("g", []byte("deleted meanwhile")).Versions[0]
		w.run(time.Second)
		a.remove("g")
		w.run(time.Second)
		a.checkpointNow()
		w.run(time.Second)
		c.checkpoints.keep(a.archive.log.Checkpoints()[0], func() bool { return true })
		if w.run(time.Second); rebuild {
			c.restart(c.dropIndex)
		}
		w.run(time.Minute)
		doubt := func() (err error) {
			_ = c.View(func(*folder.Tree) { err = c.DoubtHistory() })
			return err
		}
		if err := doubt(); !errors.Is(err, errLacksHistory) {
			t.Errorf("with a rebuild %v, and no history: %v", rebuild, err)
		}
		w.connectAll()
		w.run(10 * time.Second)
		if err := doubt(); err != nil || !c.archive.tree.Past.Has(deleted.Dot) || len(c.recorded().Skipped) > 0 {
			t.Errorf("with a rebuild %v, the history is not fetched, or its note stays: %v", rebuild, err)
		}
	}
}
