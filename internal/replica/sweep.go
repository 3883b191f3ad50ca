package replica

import (
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/storage/store"
)

// sweep frees chunks, after saving the index, which alone records what has expired or been
// dropped. A run that opened an older one would take the freed content for damage. A full disk
// has to free first: it records that, and saves at once afterwards. It lets go of the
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
	r.mu.Do(func() { r.record.Freeing = true })
	return r.saveRecord()
}

// resumeFreeing lets go again of the history that a killed run has freed. It is called after the replay.
func (s *snapshots) resumeFreeing() {
	r, a := s.r, &s.r.archive
	if r.record.Freeing {
		a.freedAhead = true
		for _, v := range slices.Collect(a.tree.Each(r.wants.damaged.Intersect(a.history()).Minus(a.missing))) {
			r.historian.expire(v)
		}
		r.index.soon()
	}
}
