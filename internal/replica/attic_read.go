package replica

import (
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/base/table"
	"lockbox/internal/replica/rejoin"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// read returns nil if an attic has nothing left to bring back. It lets go of the lock meanwhile.
func (t *attics) read(dir string, alone bool) (*rejoin.Copy, error) {
	r, home := t.r, t.home(alone)
	c := &rejoin.Copy{Device: returner{r}, Tree: r.archive.tree, Log: &r.archive.log, Rand: r.cfg.Rand, Now: r.cfg.Now}
	founder := t.founder()
	err := lock.Without(&r.mu, func() error {
		// What is left of it may lack the versions that replaced the rest.
		partly, err := store.PartlyRemoved(r.cfg.Disk, dir)
		switch {
		case partly || err != nil:
		case store.IsOldIndex(dir):
			c.Old, err = home.ReadFormat1(dir)
		default:
			c.Old, err = replayAttic(r, home, dir, founder)
		}
		return err
	})
	if c.Old == nil || err != nil {
		return nil, err
	}
	c.SameCircle = c.Old.Circle == r.cfg.Circle
	return c, nil
}

// replayAttic has a replica of the earlier tenure rebuild its index in memory, so that the
// folder is the one which that tenure showed. It shares r's chunks, and writes nothing.
func replayAttic(r *Replica, home attic.Home, dir string, founder bool) (*attic.Folder, error) {
	segments, err := home.Segments(dir)
	if err != nil {
		return nil, err
	}
	g := newReplica(Config{
		Disk: r.cfg.Disk, Circle: segments.Circle, Now: r.cfg.Now, Rand: r.cfg.Rand, Salvage: true, Offline: true, Wake: func(Job) {},
	}, segments.Self)
	g.useStore(r.store)
	g.stock.Damaged = r.stock.Damaged
	log, err := sidecar.ReadLogCopy(r.cfg.Disk, dir, segments.Circle)
	if err != nil { // Then nothing shows for being a lone device's, or a member's placeholder.
		log = circle.Empty(segments.Circle)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setLog(log)
	a := &g.archive
	a.shelf, a.rows, g.snapshots.segments = new(shelf.Shelf), table.New(table.Config{}), segments
	if err := g.snapshots.build(dir, nil); err != nil {
		return nil, err
	} else if err := g.findContent(); err != nil { // An export would go on without what cannot be read.
		return nil, err
	}
	needless := slices.Clone(a.log.Dead())
	for v := range a.tree.Each(a.tree.Shown) {
		if d := v.Echoes(); d != (causal.Dot{}) { // It has been said again, as by Mend.
			needless.Add(d)
		}
	}
	old := segments.Folder(needless)
	old.Tree, old.Whole, old.Borrowed = a.tree, g.book.Content.Union(g.committer.undurable()), map[content.Ref]bool{}
	old.Released = sidecar.ReadReleased(r.cfg.Disk, dir).Dots.Union(a.returned)
	old.Self, old.Unsynced = segments.Self, a.own(a.firm.Pending())
	if store.WasFormat2(r.cfg.Disk) {
		old.Format2 = a.bodies()
	}
	if segments.Record.Sorted {
		old.Format2 = old.Format2.Intersect(segments.Record.Inherited)
	}
	for v := range a.tree.Each(segments.Borrowed) {
		if v.Role == folder.Edit && v.Kind == folder.File {
			old.Borrowed[v.Content] = true
		}
	}
	old.Forerunners = g.earlier.Forerunners()
	old.Unshown = a.own(a.tree.Waiting)
	for _, v := range slices.Collect(a.tree.Each(a.tree.Waiting)) {
		v = a.tree.Get(v.Dot) // Showing another may have changed it.
		switch {
		case v == nil || v.Role != folder.Edit || v.Kind != folder.File:
		case founder && old.Circle != r.cfg.Circle:
			if old.Whole.Has(v.Dot) { // What it waits for will never come. Its bytes are kept as history.
				a.tree.Withdraw(v)
			}
		case old.Borrowed[v.Content] && old.Unshown.Has(v.Dot), g.wants.damaged.Has(v.Dot) && !a.firm.Waived().Has(v.Dot):
			a.tree.Show(v) // A member may have the rest of its content.
			old.Unshown.RemoveAll(causal.SetOf(v.Dot))
		}
	}
	a.tree.ShowOrphans(true)
	a.tree.Settle()
	return old, g.health.check()
}
