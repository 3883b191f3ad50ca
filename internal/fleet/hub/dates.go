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
// They had come by the time that the circle's last record did, if that is known. Only an entry that adds to a log
// says when they came: a compaction or a refill puts the whole log in one.
func (s *store) stampStored(r *room, next *dossier.Dossier, news dossier.Update) (*dossier.Dossier, dossier.Update) {
	at, known := time.Now(), false
	if r.arrived > 0 && r.arrived <= at.Unix() {
		at, known = time.Unix(r.arrived, 0), true
	}
	next, stamped := next.Stamp(news, at, !known || r.dossier().Log.Len() == 0)
	s.misdated = s.misdated || len(stamped.Contacts) > len(news.Contacts)
	return next, stamped
}

// heldUnnoted reports whether a hub of an earlier release may have long had joins that come now with no time of arrival.
// Only such a hub sends any without. whole says that they come with the circle's founding.
func (p *peers) heldUnnoted(whole bool, from *peerLink) bool {
	ro := p.roster.Load()
	if from != nil {
		return whole || p.steady.Load() != ro
	} else if !whole || ro == nil {
		return false
	}
	for l := range ro.others {
		if hub := l.out.Load(); hub != nil && hub.Before6() {
			return true
		}
	}
	return false
}
