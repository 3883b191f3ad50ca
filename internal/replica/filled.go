package replica

import (
	"errors"
	"io/fs"
	"path"
	"slices"

	"lockbox/internal/disk"
	"lockbox/internal/lane"
	"lockbox/internal/store"
)

// An empty file says that a store is filled. Without it a run starts by
// refilling, and takes content that is not here as still to come. With it,
// such content is damage if it has a mark.
func filledName(tenure [8]byte) string { return path.Join(store.IndexDir(tenure), "filled") }

func (r *Replica) readFilled() error {
	_, err := disk.ReadFile(r.cfg.Disk, filledName(r.cfg.Tenure))
	if r.catchUp.filledOnDisk = err == nil; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *Replica) writeFilled(filled bool) error {
	name := filledName(r.cfg.Tenure)
	if !filled {
		return disk.Remove(r.cfg.Disk, name)
	}
	if err := r.store.Commit(lane.Bulk); err != nil {
		return err
	}
	return store.Touch(r.cfg.Disk, name)
}

// saveFilled brings the file up to date. It is called without the lock.
func (r *Replica) saveFilled() error {
	r.mu.Lock()
	c := &r.catchUp
	was := c.filledOnDisk
	filled := was && c.phase != refilling ||
		c.phase == current && !slices.ContainsFunc(r.journal.segments, func(s *segment) bool { return s.withdrawn })
	r.mu.Unlock()
	if filled == was {
		return nil
	}
	err := r.writeFilled(filled)
	if err == nil {
		r.locked(func() { c.filledOnDisk = filled })
	}
	return err
}

// withdrawMarks has segments rewritten without the marks that would pass for
// damage in the next run. If versions have been given up, their marks may be in
// any segment.
func (r *Replica) withdrawMarks(givenUp bool) {
	for _, s := range r.journal.segments {
		if len(s.lost) > 0 || givenUp && s != r.journal.active {
			s.lost, s.withdrawn = nil, true
			r.cfg.Wake(Rewrap)
		}
	}
}
