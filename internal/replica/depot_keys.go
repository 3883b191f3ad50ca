package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

// This file gives a newcomer the keys of the parcels that have one holder, and uses those that this device is given.

// regiveTime is how long after a key has been given it may be given again, if its parcel has gone unused.
const regiveTime = time.Hour

// keying is a session's part in that.
type keying struct {
	// unopened counts the heads that have been asked for, for the sake of their keys.
	unopened int
	givenAt  map[gift]time.Time
}

type gift struct {
	id parcel.ID
	to circle.DeviceID
}

// giveKeys begins a parcel of keys, if one is due. No key is kept, so it first reads those parcels' heads again.
func (s *DepotSession) giveKeys() {
	r, listing, now := s.r, &s.r.depot.listing, s.r.cfg.Now()
	if s.unopened > 0 || s.oneWay || !listing.Ranks() || listing.Quota == 0 {
		return
	}
	for _, p := range r.book.Peers {
		due := slices.DeleteFunc(listing.KeysDue(p.ID, r.member(p.ID)), func(it *deposit.Item) bool { return now.Sub(s.givenAt[gift{it.ID, p.ID}]) < regiveTime })
		if len(due) == 0 {
			continue
		}
		x := &load{lane: lane.Bulk, to: []circle.DeviceID{p.ID}, marks: parcel.Marks{Own: true, Yields: true}}
		x.marks.Own = s.room(x) >= s.sizeOfKeys(min(len(due), deposit.MaxKeys))
		for len(due) > 0 && (len(due) > deposit.MaxKeys || s.sizeOfKeys(len(due)) > s.room(x)) {
			due = due[:min(len(due)/2, deposit.MaxKeys)]
		}
		if len(due) > 0 {
			s.openForKeys(x, due)
			return
		}
	}
}

func (s *DepotSession) sizeOfKeys(n int) int64 { return s.headSize() + 64*int64(n) }

func (s *DepotSession) openForKeys(x *load, items []*deposit.Item) {
	if s.givenAt == nil {
		s.givenAt = map[gift]time.Time{}
	}
	s.unopened = len(items)
	for _, it := range items {
		s.givenAt[gift{it.ID, x.to[0]}] = s.r.cfg.Now()
		s.request(request{Item: it, deliver: func(d *delivery) {
			if d != nil {
				x.Keys = append(x.Keys, deposit.Key{ID: it.ID, Key: d.key})
			}
			s.unopened--
			if s.unopened == 0 && len(x.Keys) > 0 {
				x.size, s.loads = s.sizeOfKeys(len(x.Keys)), append(s.loads, x)
				s.rouse()
			}
		}})
	}
}

// takeKeys is called with a label that has been read.
func (s *DepotSession) takeKeys(it *deposit.Item) {
	if it.Depositor == s.r.self || it.Guest() {
		return
	}
	for _, opened := range s.r.depot.listing.TakeKeys(it.Label) {
		s.consider(opened)
	}
}

// openToGuest returns the contents that a guest may fetch from a parcel. Of a removed device's, that is
// only what cannot show for the first time: what a member has, and history that one has taken.
func (r *Replica) openToGuest(it *deposit.Item) causal.Set {
	if r.depot.listing.ByMember(it) {
		return it.Label.Whole
	}
	unheld, _ := r.book.Count(it.Label.Whole)
	if it.Collected() {
		unheld = unheld.Minus(r.archive.tree.Past)
	}
	return it.Label.Whole.Minus(unheld)
}

// keyOf returns the key of a parcel that has come. It is called without the lock.
func (s *DepotSession) keyOf(p *parcel.Parcel, slip parcel.Slip) (parcel.Key, error) {
	if slip.Capsule != nil {
		return s.opener.Key(p, slip)
	}
	var given []parcel.Key
	s.r.mu.Do(func() { given = slices.Clone(s.r.depot.listing.Keys(p.ID)) })
	for _, key := range given {
		if _, _, err := p.Open(key); err == nil {
			return key, nil
		}
	}
	return parcel.Key{}, parcel.ErrWrongSlip
}
