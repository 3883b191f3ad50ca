package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/disk"
	"lockbox/internal/folder"
	"lockbox/internal/format1"
	"lockbox/internal/lane"
	"lockbox/internal/store"
)

// migrate turns this tenure's index of format 1 into versions of format 2, and then
// deletes it. A run that is cut short is taken up again by the next. It is called
// with the lock, as the replica opens.
func migrate(r *Replica, dir string) error {
	cfg, tree := &r.cfg, r.archive.tree
	if partly, err := store.PartlyRemoved(cfg.Disk, dir); err != nil {
		return err
	} else if partly {
		return store.RemoveIndex(cfg.Disk, dir)
	}
	index, err := format1.Read(cfg.Disk, dir, cfg.KEM[:1])
	if err != nil {
		return err
	}
	walker := r.stock.Walker(nil)
	m := index.Migrate(walker.Whole, cfg.Now().UnixNano())
	filled, err := isFilled(cfg.Disk, dir)
	if err = errors.Join(err, walker.Err); err != nil {
		return err
	}
	r.catchUp.filled = r.catchUp.filled || filled && (!m.Incomplete || r.catchUp.alone())
	drafts := slices.Concat(unknown(tree, m.Current), folder.CutDrafts(tree.Uncut(m.Cuts)), unknown(tree, m.History))
	if cfg.Salvage || r.health.usable() != nil {
		// A device that is no member wraps nothing, and erases nothing.
		r.snapshots.unstored, r.catchUp.filledOnDisk = true, filled && !m.Incomplete
		r.book.Content.AddAll(addUnstored(tree, drafts))
		return nil
	}
	for part := range slices.Chunk(drafts, 64*step) {
		if _, err := r.author.writeAll(bulkPen, part); err != nil {
			return err
		} else if r.archive.rows.Unsaved() > maxUnsaved {
			if err := unlocked(r, func() error { return r.snapshots.save(false) }); err != nil {
				return err
			}
		}
	}
	return unlocked(r, func() error {
		r.committer.commit(lane.Bulk)
		if err := cmp.Or(r.Err(), r.catchUp.saveFilled(), r.snapshots.save(true)); err != nil {
			return err
		}
		return store.RemoveIndex(cfg.Disk, dir)
	})
}

// migrationFailed takes back a migration for which the disk has no room, so that the
// program that wrote the store can still open it. The store is closed.
func migrationFailed(cfg Config, err error) error {
	old := store.OldIndexDir(cfg.Tenure)
	if partly, listErr := store.PartlyRemoved(cfg.Disk, old); !store.IsFull(err) || listErr != nil || partly {
		return err
	} else if revertErr := store.Revert(cfg.Disk, cfg.Tenure); revertErr != nil {
		return errors.Join(err, revertErr)
	}
	return fmt.Errorf("the disk has no room to convert this home to format 2, and nothing was changed: "+
		"free about as much as %s takes, and start again: %w", old, err)
}

// oldLogCopy reads the log that format 1 kept in its store, if there is one.
func oldLogCopy(fsys disk.FS, tenure [8]byte, id circle.ID) (*circle.Log, error) {
	return readLog(fsys, store.OldIndexDir(tenure)+"/log", id)
}
