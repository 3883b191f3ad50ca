package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

// awaitingLaptop has joined again, and has the only copy of a version whose successor is coming.
func awaitingLaptop(t *testing.T, configure func(*Config)) (*world, *node, *folder.Version) {
	w, n := newWorld(t, "a", "laptop")
	a, laptop := n[0], n[1]
	a.restart(func() { a.cfg.Retention = noHistory })
	w.connectAll()
	old := a.write("f0").Versions[0]
	w.run(time.Second)
	w.isolate(laptop)
	laptop.restart(func() { configure(&laptop.cfg) })
	a.evict(laptop)
	a.put("f", random(tooLarge))
	w.run(5 * time.Second)
	laptop.joinAgain(a)
	laptop.refillOverSlowLink(a)
	return w, laptop, old
}

func (n *node) wantWholeInHistory(old *folder.Version) {
	n.w.t.Helper()
	n.w.run(time.Minute)
	n.wantNoAttic()
	for d := range n.archive.tree.Past.Union(n.archive.tree.Shown).All() {
		if v := n.archive.tree.Get(d); v != nil && v.Content == old.Content && n.stock.Walker(nil).Whole(v.Content) {
			return
		}
	}
	n.w.t.Error("the last whole version is gone")
}

func TestReturningCacheKeepsTheLastWholeVersion(t *testing.T) {
	w, laptop, old := awaitingLaptop(t, func(c *Config) { c.CacheSize = 1 << 30 })
	w.isolate(laptop)
	laptop.wantWholeInHistory(old)
}

func TestNewCircleKeepsWhatAReturnedAtticAwaits(t *testing.T) {
	_, laptop, old := awaitingLaptop(t, func(*Config) {})
	laptop.refound()
	laptop.wantWholeInHistory(old)
}
