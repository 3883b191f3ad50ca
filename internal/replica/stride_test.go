package replica

import (
	"runtime"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

func TestBulkStepsAreShortOnlyWhileSavesAreMade(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	want := func(when string, short bool) {
		t.Helper()
		for _, n := range n {
			lease := n.Lease(lane.Bulk)
			defer lease.Release()
			if got := lease.Stride(); (got == shortStep) != short {
				t.Errorf("%s, %s takes steps of %d", when, n.name, got)
			}
		}
	}
	n[0].fill(250)
	w.settle()
	want("after an import", false)
	n[0].put("file", random(100))
	w.settle()
	want("after a save", true)
	w.run(time.Second)
	want("a second later", false)
}

func TestASaveGetsThroughThePauseOfABulkPlan(t *testing.T) {
	_, n := newWorld(t, "a")
	saved := make(chan error)
	must.Get(n[0].Change(lane.Bulk, func(tree *folder.Tree) ([]folder.Draft, error) {
		go func() {
			_, err := n[0].tryPut("file", random(100))
			saved <- err
		}()
		for files := 0; files == 0; files, _ = tree.Count() {
			n[0].Pause()
			runtime.Gosched()
		}
		return nil, nil
	}))
	if err := <-saved; err != nil {
		t.Fatal(err)
	}
}
