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

func TestAPurgeSparesWhatACacheMayHaveRenamed(t *testing.T) {
	w, n, data := renamedAsDeleted(t)
	purge := func(n *node) (p Purged) {
		must.Get(0, n.during(func(ctx context.Context) (err error) {
			p, err = n.Purge(ctx, slices.Clone(n.archive.tree.Past))
			return err
		}))
		return p
	}
	for _, holder := range n[:2] {
		if p := purge(holder); p.Spared != 1 {
			t.Errorf("%+v", p)
		}
	}
	w.connectAll()
	w.run(10 * lossDelay)
	n[2].wantFile("g", data)
	n[0].remove("g")
	if w.run(time.Second); purge(n[0]).Spared > 0 {
		t.Error("a file is spared whose deletion every member has heard of")
	}
}

func TestHistoryOutlastsItsAgeForWhatACacheMayHaveRenamed(t *testing.T) {
	w, n, data := renamedAsDeleted(t)
	w.ageHistory()
	w.connectAll()
	w.run(10 * lossDelay)
	n[2].wantFile("g", data)
	n[0].remove("g")
	w.run(time.Second)
	if w.ageHistory(); len(n[0].archive.tree.Past) > 0 {
		t.Error("a file is spared whose deletion every member has heard of")
	}
}
