package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

// relieve has the replaced versions in the depot fetched, even by a device that otherwise does without history.
// The depot may not drop them until a second member has had them, and would fill. Once
// here they are history like any other, as if the device had been on while they were current.
func (s *DepotSession) relieve() {
	r, w := s.r, &s.r.wants
	var dots causal.Set
	for _, it := range r.depot.listing.Of(deposit.Unjudged) {
		if it.Label != nil && r.depot.listing.ByMember(it) && awaits(it, r.self) && !r.cacheLeaves(it) {
			dots.AddAll(it.Label.Whole)
		} else if it.Guest() && it.Verdict(r.self) == 0 && !r.cache.on() {
			dots.AddAll(r.openToGuest(it))
		}
	}
	if dots = dots.Intersect(r.archive.bodies()); r.cache.on() {
		dots = r.cache.scarce(dots)
	}
	fresh, ended := dots.Minus(s.relieving).Minus(r.book.Content), !dots.Includes(s.relieving)
	if s.relieving = dots; len(fresh) > 0 {
		unfit := fresh.Intersect(w.Unfit).Intersect(r.archive.tree.Past)
		w.History, w.Unfit = w.History.Union(unfit), w.Unfit.Minus(unfit)
		r.cache.unpark(fresh)
		s.report.Content.AddAll(fresh.Minus(s.failed))
		w.poke()
	}
	if ended {
		r.cache.soon()
	}
}

// awaits reports whether the depot keeps a parcel for a member.
func awaits(it *deposit.Item, id circle.DeviceID) bool {
	return id != it.Depositor && slices.Contains(it.Slips, id) && it.Verdict(id) < parcel.Refused
}

// cacheLeaves reports whether a parcel's history is better off in the depot than on this device: it is
// larger than the cache while the depot has room, or waits for a member that is going to take all of it.
func (r *Replica) cacheLeaves(it *deposit.Item) bool {
	if listing := &r.depot.listing; !r.cache.on() {
		return false
	} else if it.Size > r.cfg.CacheSize && listing.Used < listing.Quota/4 {
		return true
	}
	return slices.ContainsFunc(it.Slips, func(id circle.DeviceID) bool {
		return r.book.Peer(id) != nil && awaits(it, id) && !r.member(id).Limited
	})
}

func (d *depot) relieving() causal.Set {
	if d.session == nil {
		return nil
	}
	return d.session.relieving
}

// DrainDepot is for a device that is about to give its hub up. It has the files that wait there fetched, even on a
// metered link, and reports whether some are still to come, and whether the depot can be done without.
func (r *Replica) DrainDepot() (coming, drained bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.depot.open() == nil {
		return false, false
	}
	a, status := &r.archive, r.depot.status()
	drained = !status.Partial && !status.Short
	var all, contents, uncollected causal.Set
	for _, it := range r.depot.listing.Items() {
		if it.Label != nil && !it.Garbage {
			all.AddAll(it.Label.Dots.Union(it.Label.Whole))
			contents.AddAll(it.Label.Whole)
			if it.Depositor != r.self && !it.Collected() {
				uncollected.AddAll(it.Label.Whole)
			}
		} else if unread(it, r.self) && !it.Marks.Yields && (slices.Contains(it.Slips, r.self) || !it.Collected()) {
			drained = false
		}
	}
	absent := contents.Intersect(a.tree.Files.Union(a.tree.Waiting.Minus(a.firm.Waived()))).Minus(r.book.Content)
	r.askFor(r.book.Thin(absent))
	replaced := uncollected.Intersect(a.tree.Past).Minus(r.book.Content) // A thief may have replaced them.
	coming = len(r.affordable(absent.Union(replaced.Intersect(r.depot.relieving()))).Intersect(r.depot.offered()).Minus(r.wants.Unfit).Minus(r.cache.parked)) > 0
	headless := all.Minus(a.log.Frontier.Within(all)).Minus(a.forkedOf(all))
	return coming, drained && len(headless)+len(replaced)+len(r.book.Thin(absent)) == 0
}
