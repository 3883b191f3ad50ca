package replica

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// Wavers reports whether Earlier may come to show another version in the place of one that it has
// shown. That goes by who is in reach and what has arrived, so no watcher is told.
func (r *Replica) Wavers(file folder.FileID, shown causal.Dot) (wavers bool) {
	_ = r.View(func(*folder.Tree) { // The next read reports any failure.
		wavers = r.earlier.Retains(shown) || !r.committer.has(shown) && (r.earlier.Of(file) != nil || r.earlier.Forerunner(file) != nil)
	})
	return wavers
}
