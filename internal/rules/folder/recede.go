package folder

import (
	"math"
	"slices"

	"lockbox/internal/rules/causal"
)

// Recede makes a shown version, or one that is hidden and not dead, wait again. If that
// leaves its file no edit, the file's moves and touches go with it, and it returns those.
func (t *Tree) Recede(v *Version) (tweaks []causal.Dot) {
	defer t.settleUnits()
	t.releaseAny(v)
	switch {
	case t.Shown.Has(v.Dot):
		going := []*Version{v}
		if h := t.headsOf(v.File); v.Kind.hasBody() && v.Role == Edit && len(v.Replaces) == 0 &&
			!slices.ContainsFunc(h, func(other *Version) bool { return other.Role == Edit && other.Dot != v.Dot }) {
			going = h
		}
		for _, gone := range going {
			t.Shown.Remove(gone.Dot)
			t.Files.Remove(gone.Dot)
			if t.Waiting.Add(gone.Dot); gone.Dot != v.Dot {
				tweaks = append(tweaks, gone.Dot)
			}
		}
		t.change(v.object(), nil)
	case t.Past.Remove(v.Dot):
		for _, k := range [...]string{historyKey(v), pastKey(v), tweakKey(v)} {
			t.rows.Delete(k)
		}
		fallthrough
	case !v.Strike && t.Stubs.Remove(v.Dot):
		v.went, v.at, v.by, v.alsoBy = 0, Link{}, Removal{}, nil
		t.unnamed.Remove(v.Dot)
		t.Waiting.Add(v.Dot)
		t.Update(v)
	}
	for _, ref := range v.Replaces { // They may show again, and are then out of date.
		if old := t.Named(ref); old != nil && !old.Superseded {
			old.Superseded = true
			t.Update(old)
		}
	}
	return tweaks
}

// LastWhole returns the newest past edit of v's file for which whole is true, or nil.
func (t *records) LastWhole(v *Version, whole func(*Version) bool) *Version {
	for _, old := range slices.Backward(t.byAge(t.pastOf(v.object()))) {
		if old.Kind == File && old.Role == Edit && whole(old) {
			return old
		}
	}
	return nil
}

// Ancestors returns all that some versions replace, directly or not, as far as the Tree has it.
func (t *records) Ancestors(dots causal.Set) causal.Set { return t.NearAncestors(dots, math.MaxInt) }

// Latest returns those of some versions that none of the others replaces, directly or not.
func (t *records) Latest(dots causal.Set) causal.Set {
	if dots.Len() == 1 { // Its file may have been saved thousands of times.
		return dots
	}
	return dots.Minus(t.Ancestors(dots))
}

// NearAncestors is Ancestors, but goes on from at most so many versions.
func (t *records) NearAncestors(dots causal.Set, most int) (found causal.Set) {
	for work := slices.Collect(t.Each(dots)); len(work) > 0 && most > 0; work, most = work[1:], most-1 {
		for _, ref := range work[0].Replaces {
			if old := t.Named(ref); old != nil && !found.Has(ref.Dot) {
				found.Add(ref.Dot)
				work = append(work, old)
			}
		}
	}
	return found
}

// Expects reports whether something here replaces a version that is yet to arrive.
func (t *records) Expects(ref causal.Ref) bool { return t.rows.Get(expectedKey(ref)) != nil }

// Enders returns the versions because of which an echo is to be struck.
func (t *lineage) Enders(v *Version) (dots causal.Set) {
	for _, by := range t.enders(v) {
		dots.Add(by.Dot)
	}
	return dots
}

// Withdrawn reports whether Withdraw has made v past, and nothing has replaced it since.
func (t *records) Withdrawn(v *Version) bool {
	return t.Replaced(v.Dot) && !t.forgotten(v.Dot) && !v.Strike && v.by.Authors == nil && len(v.alsoBy) == 0 && !v.recalled()
}
