package replica

import (
	"bytes"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/content"
)

// A cache's index may be older than the fetch of a version, and a power cut may take the mark.
func TestStartFindsTheContentOfAWaitingVersionThatWasParked(t *testing.T) {
	w, n := newWorld(t, "author", "cache")
	author, cache := n[0], n[1]
	author.write("f0")
	w.run(time.Second)
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	data := random(3 << 20)
	v := author.put("f", data).Versions[0]
	w.connect(author, cache).urgentOnly = true
	w.stepUntil(func() bool { return cache.archive.tree.Waiting.Has(v.Dot) })
	w.isolate(cache)
	cache.mu.Do(func() {
		cache.wants.forget(v.Dot)
		cache.cache.parked.Add(v.Dot)
	})
	from, to := author.Lease(lane.Urgent), cache.Lease(lane.Urgent)
	for refs := []content.Ref{v.Content}; len(refs) > 0; refs = refs[1:] {
		sealed := must.Get(from.Local().Get(refs[0].ID, nil))
		if must.Get(0, to.Put(refs[0].ID, sealed)); refs[0].Level > 0 {
			refs = append(refs, must.Get(content.Children(refs[0], bytes.Clone(sealed)))...)
		}
	}
	cache.restart(func() {})
	if !cache.archive.tree.Shown.Has(v.Dot) {
		t.Error("the version is whole on the disk, and still waits")
	}
}
