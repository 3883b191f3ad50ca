package replica

import (
	"path"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/storage/store"
)

// freeingName is an empty file that says that chunks have been freed ahead of the index.
func (s *snapshots) freeingName() string { return path.Join(store.IndexDir(s.r.cfg.Tenure), "freeing") }

// sweep frees chunks, after saving the index, which alone records what has expired or been
// dropped. A run that opened an older one would take the freed content for damage. A full disk
// has to free first: it leaves a note of that, and saves at once afterwards. It lets go of the
// lock meanwhile.
func (s *snapshots) sweep(c *store.Collection) error {
	r := s.r
	r.reconciler.settle() // in steps, where saving would do it in one hold
	return lock.Without(&r.mu, func() error {
		if _, err := s.saveIndex(); err == nil {
			return c.Sweep()
		} else if !store.IsFull(err) {
			return err
		} else if err = s.noteFreeing(); err != nil && !store.IsFull(err) {
			return err
		}
		swept := c.Sweep()
		if _, err := s.saveIndex(); err != nil && !store.IsFull(err) {
			return err
		}
		return swept
	})
}

func (s *snapshots) noteFreeing() error {
	r := s.r
	r.index.writing.Lock()
	defer r.index.writing.Unlock()
	s.freeing = true
	return r.store.Reserve.ForDeletion(0, func() error { return store.Touch(r.cfg.Disk, s.freeingName()) })
}

// endFreeing is called with index.writing, once the index has been saved.
func (s *snapshots) endFreeing() error {
	if !s.freeing {
		return nil
	}
	s.freeing = false
	return disk.Remove(s.r.cfg.Disk, s.freeingName())
}

// resumeFreeing lets go again of the history that a killed run has freed. It is called after the replay.
func (s *snapshots) resumeFreeing() (err error) {
	r, a := s.r, &s.r.archive
	if s.freeing, err = exists(r.cfg.Disk, s.freeingName()); s.freeing {
		a.freedAhead = true
		for _, v := range slices.Collect(a.tree.Each(r.wants.damaged.Intersect(a.history()).Minus(a.missing))) {
			r.historian.expire(v)
		}
		r.index.soon()
	}
	return err
}
