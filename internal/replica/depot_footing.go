package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// A member frees the base of an edit once the depot has what replaced it there, unless it has read a label that names the
// base. So the edit's difference counts only if this device has taken all that the depot listed before it, and has found no such
// change. journal/bugs/deposited-edit-outlives-its-base.md has the reasons.

// footing is what a device knows of that.
type footing struct {
	// awaitsHeaders is set while some are on their way from the depot, and lacksHeaders while it has some that cannot be taken.
	awaitsHeaders, lacksHeaders bool
	// The rest holds while foreign has all the headers that this run has not written. contested has the versions that a waiting
	// one replaces, and baseless says of some differences whether their bases may have been freed.
	foreign, contested causal.Set
	baseless           map[*deposit.Item]bool
}

// footing returns it, up to date.
func (r *Replica) footing() *footing {
	f := &r.depot.footing
	if foreign := r.archive.log.Frontier.Dots().Minus(r.author.written); f.baseless == nil || !slices.Equal(foreign, f.foreign) {
		f.foreign, f.contested, f.baseless = slices.Clone(foreign), r.archive.firm.Contested(), map[*deposit.Item]bool{}
	}
	return f
}

// noteHeadersTaken is called when all the pressing parcels may have come.
func (s *DepotSession) noteHeadersTaken() {
	if s.closed || s.pressing > 0 {
		return
	}
	f, hasHeaders := &s.r.depot.footing, func(it *deposit.Item) bool {
		return !it.Gone && (it.Label == nil || s.wants(it) && len(it.Label.Dots) > 0)
	}
	lacks := s.oneWay || len(s.overflow) > 0 || slices.ContainsFunc(s.stalled, func(d *delivery) bool { return hasHeaders(d.item) })
	for it := range s.withheld {
		lacks = lacks || !it.Note && it.Verdict(s.r.self) == 0 && hasHeaders(it)
	}
	f.awaitsHeaders, f.lacksHeaders = false, lacks
}

// mayBeFreed reports whether a member may have let go of a version that v builds on.
func (r *Replica) mayBeFreed(base, v *folder.Version) bool {
	if len(base.AlsoReplacedBy()) > 0 {
		return true
	}
	return v.Author == r.self && r.archive.firm.Pending().Has(v.Dot) && (r.depot.footing.lacksHeaders || r.footing().contested.Has(base.Dot))
}

// unsyncedDifferences returns this device's parcels that rest on bases, and bring a pending version.
func (r *Replica) unsyncedDifferences() (items []*deposit.Item) {
	for _, it := range r.depot.listing.Differences() {
		if len(it.Label.Whole.Intersect(r.archive.firm.Pending())) > 0 {
			items = append(items, it)
		}
	}
	return items
}

// isBaseless reports whether such a parcel is to be deposited again, without its bases.
func (r *Replica) isBaseless(it *deposit.Item) bool {
	f := r.footing()
	if f.lacksHeaders {
		return r.hasLostABase(it.Label)
	}
	baseless, known := f.baseless[it]
	if !known { // A restart forgets what a copy was cut from, and that alone is no reason.
		baseless = slices.ContainsFunc(slices.Collect(it.Label.Bases().All()), r.isOvertaken) && r.hasLostABase(it.Label)
		f.baseless[it] = baseless
	}
	return baseless
}

// isUnconfirmed is isBaseless, but also true while the depot may be about to show that.
func (r *Replica) isUnconfirmed(it *deposit.Item) bool {
	return r.depot.footing.awaitsHeaders || it.Unlisted() || r.isBaseless(it)
}

// isOvertaken reports whether anything but one line of this device's saves has replaced a version.
func (r *Replica) isOvertaken(d causal.Dot) bool {
	tree := r.archive.tree
	for v, n := tree.Get(d), 0; v != nil && n <= mostSkipped; v, n = tree.Get(v.ReplacedBy()), n+1 {
		if n > 0 && v.Author != r.self || len(v.AlsoReplacedBy()) > 0 || r.footing().contested.Has(v.Dot) {
			return true
		}
	}
	return false
}
