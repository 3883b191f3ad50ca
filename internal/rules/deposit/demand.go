package deposit

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// AwayTime is how long after its last call a member is still sent copies.
const AwayTime = 30 * 24 * time.Hour

// A Demand is what is to be deposited for one member.
type Demand struct {
	ID circle.DeviceID
	// Called is the time of its last call. InUse says that this was within AwayTime, or is not known.
	Called int64
	InUse  bool
	Goods
	// Shared has the contents that may take the shared room for its sake. Of those, Asked has the
	// ones whose headers it has, and Urged the ones that it has named.
	Shared, Asked, Urged causal.Set
}

// Called returns the later of a time at which the member is known to have called, and that of its last word.
func (m *Member) Called(known int64) int64 { return max(known, m.time) }

// Demand returns what is to be deposited for a member that was last known to call at some time, or zero.
func (m *Member) Demand(report *copies.Report, s *Stock, l *Listing, called int64, now time.Time) Demand {
	has, coming := m.Likely(report), l.ComingTo(report.ID)
	d := Demand{ID: report.ID, Called: m.Called(called), Goods: m.Lacks(report, s, coming)}
	d.InUse = d.Called == 0 || now.Sub(time.Unix(0, d.Called)) <= AwayTime
	// A copy goes unasked once. Otherwise a spare's would fill each gap, for the next save to displace.
	spent := s.Spent.Minus(has.Headers)
	d.Shared = d.Content.Intersect(s.Scarce)
	if d.InUse {
		bases := coming.bases.Intersect(s.Held).Minus(s.Scarce).Minus(s.Spent).Minus(has.Content).Minus(coming.Content)
		history := s.Held.Minus(s.Content).Minus(s.Scarce) // It has two copies, and has been replaced for good.
		d.Shared = d.Shared.Union(d.Content.Minus(spent)).Union(l.basesFor(report.ID, bases, has.Content.Union(m.Content).Union(history)))
	}
	d.Content = d.Shared.Union(d.Content.Intersect(d.Headers)).Union(Fresh(d.Content).Minus(spent))
	d.Asked, d.Urged = d.Shared.Intersect(has.Headers), d.Shared.Intersect(m.Content.Union(m.First))
	return d
}

// basesFor returns those of some bases on which a member's parcels rest, apart from parcels that bring only what is done.
func (l *Listing) basesFor(id circle.DeviceID, among, done causal.Set) (bases causal.Set) {
	if len(among) == 0 {
		return nil
	}
	for _, it := range l.Of(Resting) {
		if l.brings(claimant{id, coming}, it) && it.Verdict(id) == 0 && !done.Includes(it.Label.Whole) {
			bases.AddAll(it.Label.Bases().Intersect(among))
		}
	}
	return bases
}

// Tiers divides what may take the shared room by its worth, the highest first: what has one copy, the rest
// of the differences, and then the copies for each member, the last caller first. It sorts the demands so.
func Tiers(demands []Demand, due causal.Set, s *Stock) (tiers []causal.Set) {
	slices.SortStableFunc(demands, func(a, b Demand) int { return cmp.Compare(b.Called, a.Called) })
	scarce := due.Intersect(s.Scarce)
	tiers, due = []causal.Set{scarce.Minus(s.Differences), scarce.Intersect(s.Differences)}, due.Minus(scarce)
	for _, d := range demands {
		for _, some := range [...]causal.Set{d.Urged, d.Asked, d.Shared} {
			tiers, due = append(tiers, due.Intersect(some)), due.Minus(some)
		}
	}
	return tiers
}

// ByHolder divides some goods so that no parcel mixes what has one copy with what has two. The first
// lot has what none of some members has reported, and each other lot something that one of them has.
func ByHolder(g Goods, reports []*copies.Report) []Goods {
	lots := []Goods{g}
	for _, p := range reports {
		lot := Goods{Headers: lots[0].Headers.Intersect(p.Headers), Content: lots[0].Content.Intersect(p.Content).Intersect(p.Headers)}
		if !lot.Empty() {
			lots[0], lots = lots[0].Minus(lot), append(lots, lot)
		}
	}
	return lots
}

// Holders returns the members that have reported all of some goods.
func Holders(g Goods, reports []*copies.Report) (ids []circle.DeviceID) {
	for _, p := range reports {
		if p.Headers.Includes(g.Headers) && p.Headers.Includes(g.Content) && p.Content.Includes(g.Content) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}
