package replica

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/format1"
	"lockbox/internal/storage/root"
	"lockbox/internal/storage/store"
)

// migrateAtOpen deals with this tenure's index of format 1. It reports false if that
// has to wait until the device has its membership log again.
func migrateAtOpen(r *Replica) (done bool, err error) {
	cfg := &r.cfg
	switch unusable := r.health.usable(); {
	case cfg.Salvage || errors.Is(unusable, ErrRemoved):
		return true, showUnmigrated(r)
	case unusable != nil:
		return false, nil
	}
	// Format 1's reserve is larger than its index, so giving it up frees half of the room
	// that this needs.
	if err := r.store.Reserve.Trim(); err != nil {
		return false, err
	}
	// No job runs yet, so their work is done here.
	return true, migrate(r, func(all bool) error {
		r.committer.commit(lane.Bulk)
		err := r.Err()
		if err == nil {
			err = r.snapshots.save(all)
		}
		return err
	})
}

// readMigration needs no lock.
func readMigration(r *Replica, alone, shownOnly bool) (*format1.Migration, bool, error) {
	old, err := root.Read(r.cfg.Disk, store.OldIndexDir(r.cfg.Tenure))
	if err != nil {
		return nil, false, err
	}
	return r.attic.home(alone).Migration(r.cfg.Tenure, old.Filled, shownOnly)
}

// showUnmigrated shows a folder of format 1 from memory, and leaves its store as it is.
// It is for a device that is no member, and so may wrap nothing and erase nothing.
func showUnmigrated(r *Replica) error {
	m, filled, err := readMigration(r, true, true)
	if m != nil && err == nil {
		if r.index.unstored, r.catchUp.Filled = true, filled; m.Incomplete {
			r.catchUp.Forfeit(r.holdings(), causal.SetOf(root.Unknown))
		}
		r.book.Content.AddAll(attic.Show(r.archive.tree, m))
	}
	return err
}

// migrate turns this tenure's index of format 1 into versions of format 2, and then
// deletes it. A run that is cut short is taken up again by the next. It lets go of
// the lock meanwhile, and to call save, which makes what it has written so far durable.
func migrate(r *Replica, save func(all bool) error) error {
	var m *format1.Migration
	filled, alone := false, r.catchUp.alone()
	err := lock.Without(&r.mu, func() (err error) { m, filled, err = readMigration(r, alone, false); return err })
	if m != nil && err == nil {
		r.catchUp.Filled = r.catchUp.Filled || filled && (!m.Incomplete || alone)
		resumed := len(r.archive.kept()) > 0
		if err = carry(r, m.Current(), resumed, save); err == nil {
			err = carry(r, slices.Values(folder.CutDrafts(r.archive.tree.Uncut(m.Cuts()))), false, save)
		}
		if err == nil {
			err = carry(r, m.History(), resumed, save)
		}
	}
	if err == nil && alone {
		err = noteBroken(r)
	}
	if err != nil {
		return err
	}
	return lock.Without(&r.mu, func() error {
		if err := cmp.Or(save(true), r.saveRecord()); err != nil {
			return err
		}
		return store.FinishMigration(r.cfg.Disk, r.cfg.Tenure)
	})
}

// noteBroken calls damaged the files that a lone device has carried without all their
// content, since no member can supply it. It lets go of the lock meanwhile.
func noteBroken(r *Replica) error {
	var broken causal.Set
	walker, tree := r.stock.Walker(nil), r.archive.tree
	for _, v := range slices.Collect(tree.Each(tree.Files.Minus(r.book.Content).Minus(r.committer.undurable()))) {
		if !lock.Without(&r.mu, func() bool { return walker.Whole(v.Content) }) {
			broken.Add(v.Dot)
		}
	}
	r.wants.noteDamaged(broken)
	return walker.Err
}

// carry writes drafts. With sift, it leaves out those that the folder has already.
func carry(r *Replica, drafts iter.Seq[folder.Draft], sift bool, save func(all bool) error) error {
	var batch []folder.Draft
	flush := func() error {
		if sift {
			batch = unknown(r.archive.tree, batch)
		}
		err := r.reconciler.write(asFirm(batch))
		if batch = batch[:0]; err == nil && r.archive.rows.Unsaved() > 4*maxUnsaved {
			err = lock.Without(&r.mu, func() error { return save(false) })
		}
		return err
	}
	for d := range drafts {
		// A cut waits for all that is written with it, and till then its victims show as conflicts.
		if batch = append(batch, d); len(batch) < step && len(d.Cuts) == 0 {
			continue
		} else if err := flush(); err != nil {
			return err
		}
	}
	return flush()
}
