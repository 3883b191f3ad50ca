package replica

import (
	"cmp"
	"fmt"

	"lockbox/internal/rules/folder"
)

var errUnsplit = fmt.Errorf("this file has hard links from an earlier release, and cannot change yet: %w", ErrNotHere)

// splitOldLinks makes a file of each name of the files to which an older format gave several. It lets
// go of the lock meanwhile.
func (a *author) splitOldLinks() error {
	r, tree := a.r, a.r.archive.tree
	ready := func(v *folder.Version) bool {
		synced := !r.archive.firm.Pending().Has(v.Dot) && (tree.Shown.Has(v.Dot) || len(r.book.Holders(v.Dot)) > 0)
		return synced || !v.Content.Stored() || r.Has(v)
	}
	write := func(drafts []folder.Draft) error {
		if err := cmp.Or(r.health.check(), r.health.writable()); err != nil {
			return err
		}
		_, err := a.writeAll(floodPen, 0, drafts)
		return err
	}
	for _, id := range tree.Unsplit() {
		if err := tree.Split(id, ready, write); err != nil {
			return err
		}
		r.mu.Pace()
	}
	return nil
}
