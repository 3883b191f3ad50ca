package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// Fill is what a device knows about the completeness of its store.
type Fill struct {
	// Filled is false for a store that is known to be empty, erased or old. That lasts, over
	// restarts too, until the device has all the headers of one peer that says it lacks none,
	// or of every member.
	Filled bool
	// Partial is set from adopting a checkpoint until the versions that it lists have come.
	Partial bool

	// asked has the members that have supplied all that they could.
	asked []circle.DeviceID
}

// RolledBack says that a peer has brought a version which this device wrote, and no longer
// knows. It reports whether that is news.
func (f *Fill) RolledBack() bool {
	if !f.Filled {
		return false
	}
	f.Filled, f.asked = false, nil
	return true
}

// Adopted says that the device has taken on a checkpoint over headers that it lacks.
func (f *Fill) Adopted() { f.Partial, f.asked = true, nil }

// Asked reports whether a member has supplied all that it could.
func (f *Fill) Asked(id circle.DeviceID) bool { return slices.Contains(f.asked, id) }

// AskedAll reports whether every one of the members has.
func (f *Fill) AskedAll(members []*copies.Report) bool {
	return !slices.ContainsFunc(members, func(p *copies.Report) bool { return !f.Asked(p.ID) })
}

// Promised reports whether a member that has yet to be asked has reported headers beyond have.
func (f *Fill) Promised(members []*copies.Report, have causal.Set) bool {
	return slices.ContainsFunc(members, func(p *copies.Report) bool { return !f.Asked(p.ID) && !have.Includes(p.Headers) })
}

// A Source is a peer in reach that has nothing more for this device.
type Source struct {
	*copies.Report
	Whole bool // it says that it lacks no header
}

// A Hearing is what the sources amount to.
type Hearing struct {
	// witnessed says that one of them is whole, and supplied that such a one also has all
	// the headers under the checkpoints.
	witnessed, supplied bool
}

// Hear takes the sources, and the headers that this device's checkpoints cover.
func (f *Fill) Hear(sources []Source, covered causal.Set) (h Hearing) {
	for _, s := range sources {
		h.witnessed = h.witnessed || s.Whole
		h.supplied = h.supplied || f.Partial && s.Whole && s.Headers.Includes(covered)
		if !f.Asked(s.ID) {
			f.asked = append(f.asked, s.ID)
		}
	}
	return h
}

// Gaps is what a device knows itself to lack.
type Gaps struct {
	// Pulling says that a request for headers is under way.
	Pulling bool
	// Missing says that some envelopes are wanted.
	Missing bool
	// Lost says that damage has taken headers, and Promised that a member has reported more.
	Lost, Promised bool
	// Blocked says that what has come cannot all be stored, or has yet to take effect.
	Blocked bool
	// AskedAll says that every member has been a source, and Probing that one of them may yet
	// say more.
	AskedAll, Probing bool
}

// Unsupplied returns those of some versions that a member may yet have. A whole source has
// sent all that anyone kept of its headers.
func Unsupplied(dots causal.Set, sources []Source, g Gaps) causal.Set {
	if g.AskedAll {
		return nil
	}
	for _, s := range sources {
		if s.Whole {
			dots = dots.Minus(s.Headers)
		}
	}
	return dots
}

// EndPartial reports whether the peers have now sent what they can of all that the
// checkpoints list.
func (f *Fill) EndPartial(h Hearing, g Gaps) bool {
	ended := f.Partial && ((h.supplied || g.AskedAll) && !g.Pulling || !g.Missing)
	f.Partial = f.Partial && !ended
	return ended
}

// EndRefill reports whether the store has now become filled.
func (f *Fill) EndRefill(h Hearing, g Gaps) bool {
	vouched := h.witnessed && !f.Partial && !g.Promised && !g.Lost
	ended := !f.Filled && (vouched || g.AskedAll && !g.Probing) && !g.Pulling && !g.Blocked
	f.Filled = f.Filled || ended
	return ended
}
