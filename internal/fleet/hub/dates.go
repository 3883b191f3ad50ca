package hub

import "time"

// undate forgets the dates that have yet to come, on the disk too, since a restart after their
// time would believe them. The caller holds the lock.
func (r *room) undate(now time.Time) {
	if believed := r.dossier().AsOf(now); r.current.Swap(believed) != believed {
		r.store.wal.Compact()
	}
}

// undate is called when the clock has been put back.
func (s *store) undate(now time.Time) {
	for r := range s.all {
		if d := r.dossier(); d.AsOf(now) != d {
			r.mu.Lock()
			r.undate(now)
			r.mu.Unlock()
		}
	}
}
