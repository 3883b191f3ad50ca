package hub

import (
	"time"

	"lockbox/internal/shell/hub/dossier"
)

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

// stampStored dates the joins that the disk has no time for, as if an earlier release wrote it.
// They had come by the time that the circle's last record did, if that is known.
func (s *store) stampStored(next *dossier.Dossier, news dossier.Update, arrived int64) (*dossier.Dossier, dossier.Update) {
	at := time.Now()
	if arrived > 0 && arrived < at.Unix() {
		at = time.Unix(arrived, 0)
	}
	next, stamped := next.Stamp(news, at)
	s.misdated = s.misdated || len(stamped.Contacts) > len(news.Contacts)
	return next, stamped
}
