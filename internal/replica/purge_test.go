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
	past := slices.Clone(a.archive.tree.Past)
	var p Purged
	must.Get(0, a.during(func(ctx context.Context) (err error) {
		p, err = a.Purge(ctx, past)
		return err
	}))
	if gone := past.Minus(a.archive.tree.Past).Len(); p.Versions != gone || gone != 1 {
		t.Errorf("it says that %d versions have gone, and %d have", p.Versions, gone)
	}
}
