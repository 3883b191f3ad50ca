package folder

import (
	"slices"

	"lockbox/internal/rules/unit"
)

// isWhole reports whether a refill may put back some versions as all of u. They must be a state that a seal vouches for,
// and a device that did not move the unit must have their content too. It pauses for a Job.
func (r *refilling) isWhole(u *unitDir, versions []*Version) bool {
	isAbsent := func(v *Version) bool { return v.Role == Edit && r.t.lacksContent(v) }
	if !r.isMover() && slices.ContainsFunc(versions, isAbsent) {
		return false
	}
	seal, sealedAt := r.lastSeal(u, versions)
	if !seal.Known { // Only the mover and the deleters can tell.
		return r.isMover() || r.deleters[r.t.hooks.Self]
	}
	state := slices.Concat(versions, r.versionsIn(u.top.self[:]))
	if newSumming(u.top.id, state...).matches(seal.Sum) {
		return true
	}
	// The last changes may have been deletions. History soon drops their notes, which have the later seals.
	r.eachPast(u.top, func(v *Version) {
		if v.Order <= sealedAt && v.by.Deleted && sealedAt < v.by.order && v.by.order < r.cut {
			state = append(state, v)
		}
	})
	return newSumming(u.top.id, state...).matches(seal.Sum)
}

// lastSeal returns that of u's last state before the cut, among some versions and its notes, and the Order of the one that has it.
func (r *refilling) lastSeal(u *unitDir, versions []*Version) (seal unit.Seal, order uint64) {
	var latest uint64
	for _, v := range slices.Concat(versions, r.t.pastOf(object{id: u.top.id})) {
		s, ok := v.stampIn(u)
		if last := s.Line.End().Last; ok && v.Order < r.cut && (last > latest || last == latest && !seal.Known) {
			latest, order, seal = last, v.Order, v.seal(&s)
		}
	}
	return seal, order
}
