package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestPurgeCountsOnlyWhatItHasForgotten(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	a.write("f0", "f1")
	w.run(time.Second)
	w.isolate(a)
	a.write("f2") // Until this is synced, f1 must stay.
	w.run(time.Second)
	past, done := slices.Clone(a.archive.tree.Past), make(chan Purged, 1)
	go func() { done <- must.Get(a.Purge(context.Background(), past)) }()
	for len(done) == 0 {
		w.step()
	}
	if p, gone := <-done, past.Minus(a.archive.tree.Past).Len(); p.Versions != gone || gone != 1 {
		t.Errorf("it says that %d versions have gone, and %d have", p.Versions, gone)
	}
}
