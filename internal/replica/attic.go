package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// A device that joins again, or founds a new circle, starts an empty index and
// leaves its old one as an attic. A thief may have written anything there, so
// none of it is offered as it is. Once the device has caught up, the files that
// only the attic has are saved anew, replacing nothing, and the attic is deleted.
// Chunks are shared, so no content is copied. The founder of a new circle has no one
// else's files to protect, and takes its history along too.
type attics struct {
	r     *Replica
	dirs  []string
	tried bool // whatever is still there cannot be brought back for now
	// resealed is set once they hold no wrap for another device.
	resealed bool
	resealAt time.Time  // after a failure
	forfeits causal.Set // see forfeit.go
}

func (t *attics) home(alone bool) attic.Home {
	r := t.r
	return attic.Home{Disk: r.cfg.Disk, KEM: r.cfg.KEM, Stock: &r.stock, Now: r.cfg.Now().UnixNano(), Alone: alone}
}

func (t *attics) open() error {
	cfg := &t.r.cfg
	var err error
	if t.forfeits, err = sidecar.ReadForfeits(cfg.Disk, store.IndexDir(cfg.Tenure)); err != nil {
		return err
	}
	dirs, err := store.IndexDirs(cfg.Disk)
	old := store.OldIndexDir(cfg.Tenure)
	migrated := false
	if err == nil && slices.Contains(dirs, old) {
		migrated, err = migrateAtOpen(t.r)
	}
	// An index of format 1 that cannot be migrated yet counts as an attic, so that its
	// chunks are kept.
	t.dirs = slices.DeleteFunc(dirs, func(dir string) bool { return dir == old && migrated || dir == store.IndexDir(cfg.Tenure) })
	return err
}

// returning reports whether files of an earlier tenure may be about to appear.
func (t *attics) returning() bool {
	return len(t.dirs) > 0 && !t.tried && !t.r.cfg.Salvage && t.r.health.usable() == nil
}

// Returning reports whether an earlier tenure still has files to give back. Unlike Doubt, it
// holds while a full disk keeps them, when the user must be free to delete. Call it inside View.
func (r *Replica) Returning() bool { return len(r.attic.dirs) > 0 }

// bringBack saves anew the files that only the attics have, and deletes the attics. It
// lets go of the lock meanwhile.
func (t *attics) bringBack() error {
	r := t.r
	if len(t.dirs) == 0 || r.catchUp.behind() || r.catchUp.Partial {
		return nil
	}
	defer func() { t.tried = true }()
	for ; len(t.dirs) > 0; t.dirs = t.dirs[1:] {
		if err := t.empty(t.dirs[0]); err != nil {
			if !errors.Is(err, ErrRemoved) {
				r.health.diskError(err)
			}
			return err
		}
	}
	r.collector.Release(1)
	r.peers.sayHello()
	r.clock.Signal(Membership)
	return nil
}

func (t *attics) empty(dir string) error {
	r := t.r
	if dir == store.OldIndexDir(r.cfg.Tenure) {
		return migrate(r, func(bool) error { return r.store.Commit(lane.Bulk) })
	}
	var old *attic.Folder
	alone := r.catchUp.alone()
	err := lock.Without(&r.mu, func() (err error) { old, err = t.home(alone).Read(dir); return err })
	if err == nil && old != nil {
		if err = t.copy(old); err == nil {
			r.erasure.suspect(old.Own.Intersect(old.Tree.Waiting)) // It may have lost them along with their marks.
			err = t.forfeit(old.Lost(r.cfg.Circle, r.archive.tree))
		}
	}
	if err == nil {
		err = lock.Without(&r.mu, func() error { return errors.Join(r.store.Commit(lane.Bulk), r.doubts.save()) })
	}
	if err == nil {
		err = lock.Without(&r.mu, func() error { return store.RemoveIndex(r.cfg.Disk, dir) })
	}
	return err
}

// ShowEarlierTenures has a salvaged replica bring back all that its attics have, without waiting
// to hear what the circle has made of it. Its disk must keep nothing that is written.
func (r *Replica) ShowEarlierTenures() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, dir := range r.attic.dirs {
		old, err := r.attic.home(true).Read(dir)
		if err == nil && old != nil {
			err = r.attic.copy(old)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *attics) copy(old *attic.Folder) error {
	r, tree := t.r, t.r.archive.tree
	if old.Circle != r.cfg.Circle && r.log.Records()[0].Subject == r.self {
		if err := r.reconciler.write(asFirm(unknown(tree, old.Tree.Carriers()))); err != nil {
			return err
		}
		return noteBroken(r)
	}
	whole := func(v *folder.Version) bool { return r.stock.Walker(nil).Whole(v.Content) }
	for _, s := range old.Tree.Strays() {
		// The circle has the rest of a file of which this device has edited a part.
		strays, borrowed := []folder.Stray{s}, old.Circle == r.cfg.Circle && old.Borrowed[s.Body.Content] && !old.Marks.Has(s.Body.Dot)
		// Only its author's present key would look for the parts of such a version.
		unheld := borrowed && tree.Waiting.Has(s.Body.Dot) && len(r.book.Holders(s.Body.Dot)) == 0
		named, err := t.nameAgain(old, s, whole)
		if err != nil {
			return err
		}
		if old.Circle == r.cfg.Circle && t.knows(s.Body) && !unheld {
			// A name that the circle has never heard of comes back too, beside the one that it has.
			if move := s.Version; named || move.Role != folder.Move || move.Kind != folder.File || t.knows(move) || !lock.Without(&r.mu, func() bool { return whole(s.Body) }) {
				continue
			}
		}
		if !borrowed && !lock.Without(&r.mu, func() bool { return whole(s.Body) }) {
			if !old.Marks.Has(s.Body.Dot) {
				continue // Its content never came here.
			}
			// A damaged file comes back all the same, so that the user hears of the damage.
			// Its last readable version comes back beside it.
			if v := old.Tree.LastWhole(s.Body, whole); v != nil && !t.knows(v) {
				strays = append(strays, folder.Stray{Entry: folder.NewEntry(v, v.Meta, s.Path), Body: v})
			}
		}
		for i, s := range strays {
			made, err := t.write(s, (*folder.Plan).Beside)
			if err != nil {
				return err
			} else if n := len(made); n > 0 && i == 0 && !borrowed && !whole(s.Body) {
				r.wants.damaged.Add(made[n-1].Dot)
			}
		}
	}
	return nil
}

// nameAgain brings back a hard link as a link, and a rename too if there is nothing here to copy.
// It reports whether the circle's file has the stray's name.
func (t *attics) nameAgain(old *attic.Folder, s folder.Stray, whole func(*folder.Version) bool) (bool, error) {
	if old.Circle != t.r.cfg.Circle || s.IsDir() || t.knows(s.Version) ||
		len(s.Names()) == 1 && (s.Version.Role != folder.Move || lock.Without(&t.r.mu, func() bool { return whole(s.Body) })) {
		return false, nil
	}
	made, err := t.write(s, (*folder.Plan).NameAgain)
	return made != nil || slices.Contains(t.r.archive.tree.NamesOf(s.File), s.Names()[0]), err
}

func (t *attics) write(s folder.Stray, fill func(*folder.Plan, folder.Stray) error) ([]*folder.Version, error) {
	r := t.r
	plan := r.archive.tree.At(folder.DirID{}).Plan(r.cfg.Rand, s.MTime)
	if fill(plan, s) != nil {
		return nil, nil //nolint:nilerr // Nothing that the attic could show is refused.
	} else if err := cmp.Or(r.health.check(), r.health.writable()); err != nil {
		return nil, err
	}
	made, err := r.author.writeAll(bulkPen, 0, plan.Drafts)
	return made.Versions, err
}

// knows reports whether the circle has had a version, whatever has become of it.
func (t *attics) knows(v *folder.Version) bool {
	a := &t.r.archive
	ours := a.tree.Get(v.Dot)
	if ours != nil && ours.ID == v.ID && a.live(v.Dot) {
		t.r.wants.requeue(causal.SetOf(v.Dot).Minus(t.r.book.Content)) // Its content may be nowhere else.
	}
	if ours != nil && ours.Kind == folder.Stub && a.tree.Waiting.Has(v.Dot) {
		return false // Only its header ever came.
	}
	return ours != nil && ours.ID == v.ID || ours == nil && a.log.Covered().Has(v.Dot)
}

// unknown leaves out the carriers that a folder has already, so that copying which
// was cut short can be taken up again.
func unknown(tree *folder.Tree, drafts []folder.Draft) []folder.Draft {
	return slices.DeleteFunc(drafts, func(d folder.Draft) bool { return tree.Repeats(&d.Meta) })
}

// asFirm has drafts take effect even if their content is damaged, so that the user hears of that.
func asFirm(drafts []folder.Draft) []folder.Draft {
	for i := range drafts {
		drafts[i].Firm = true
	}
	return drafts
}

// reseal wraps the attics for this device alone, since they may have to wait long for it
// to catch up. No later eviction concerns them. It lets go of the lock meanwhile.
func (t *attics) reseal() (again time.Time) {
	r := t.r
	if t.resealed || len(t.dirs) == 0 || r.cfg.Salvage || r.health.usable() != nil {
		return time.Time{}
	} else if r.cfg.Now().Before(t.resealAt) {
		return t.resealAt
	}
	for _, dir := range t.dirs {
		if dir == store.OldIndexDir(r.cfg.Tenure) {
			continue // It is this tenure's own, and is about to be migrated.
		} else if err := lock.Without(&r.mu, func() error { return r.cfg.keys().Index(r.cfg.Disk, dir, &r.store.Reserve, &r.moved) }); err != nil {
			r.health.diskError(err)
			t.resealAt = r.cfg.Now().Add(retryTime)
			return t.resealAt
		}
	}
	t.resealed = true
	return time.Time{}
}
