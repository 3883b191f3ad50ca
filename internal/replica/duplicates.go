package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/repair"
)

// dropDuplicates frees the content of files that are stored twice. It lets go of the
// lock meanwhile.
func (rc *reconciler) dropDuplicates() error {
	r, tree := rc.r, rc.r.archive.tree
	var later, ours []folder.Duplicate
	defer func() { tree.KeepDuplicates(later) }()
	for _, d := range tree.TakeDuplicates() {
		r.mu.Pace()
		keep, drop := tree.Get(d.Keep), tree.Get(d.Drop)
		if keep == nil || drop == nil || !tree.Shown.Has(d.Keep) {
			continue
		}
		pair := repair.Duplicate{Keep: keep, Drop: drop, Shown: tree.Shown.Has(d.Drop), Here: r.committer.has(d.Drop), ByMember: r.log.Live(drop.Author)}
		switch verdict := pair.Judge(&r.book); {
		case verdict == repair.Leave:
		case verdict == repair.Wait:
			later, r.alarms[Reconcile].Hopeful = append(later, d), true
		case pair.Here && !sameBytes(r, keep, drop):
		case verdict == repair.Share:
			ours = append(ours, d)
		case tree.Past.Has(d.Drop):
			r.historian.expire(tree.Get(d.Drop))
		}
	}
	return rc.share(ours, &later)
}

// share replaces this device's duplicates, and adds them to those that are to expire.
func (rc *reconciler) share(pairs []folder.Duplicate, later *[]folder.Duplicate) error {
	tree := rc.r.archive.tree
	for len(pairs) > 0 {
		var drafts []folder.Draft
		some := pairs[:min(len(pairs), step/4)]
		pairs = pairs[len(some):]
		for _, d := range some {
			keep, drop := tree.Get(d.Keep), tree.Get(d.Drop)
			if keep == nil || drop == nil || !tree.Redundant(keep, drop) ||
				slices.ContainsFunc(drafts, func(made folder.Draft) bool { return made.Replaces[0] == drop.Ref() }) {
				continue
			}
			echo := drop.Echo()
			echo.Content = keep.Content
			drafts, *later = append(drafts, echo), append(*later, d)
		}
		if err := rc.write(drafts); err != nil {
			*later = append(*later, pairs...)
			return err
		} else if len(drafts) > 0 {
			rc.r.alarms[Reconcile].Soon()
		}
		rc.r.mu.Yield()
	}
	return nil
}

// sameBytes compares two contents, since a sum is only its author's claim. It lets
// go of the lock meanwhile.
func sameBytes(r *Replica, a, b *folder.Version) bool {
	lease := r.Lease(lane.Bulk)
	defer lease.Release()
	lease.Pin(a.Content)
	lease.Pin(b.Content)
	return lock.Without(&r.mu, func() bool {
		// A tree that repeats its chunks can take years to read.
		chunks := map[content.ChunkID]bool{}
		walker := r.stock.Walker(func(ref content.Ref) { chunks[ref.ID] = true })
		return walker.Whole(a.Content) && walker.Whole(b.Content) && content.Equal(lease.Local(), a.Content, b.Content, 2*len(chunks))
	})
}
