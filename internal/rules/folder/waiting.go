package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A version waits for its content only while it would hide other content that is here.
// Once that has gone in some other way, waiting would leave its name empty.

// Hides reports whether v would take the place of other content, that is shown
// and for which here is true. Such a version should wait for its own.
func (t *lineage) Hides(v *Version, here func(causal.Dot) bool) bool {
	differs := func(old *Version) bool {
		return t.Shown.Has(old.Dot) && old.Kind == File && old.Content != v.Content && here(old.Dot)
	}
	v.hiding = slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := t.Named(ref)
		if old == nil || old.by.echo {
			return slices.ContainsFunc(t.versionsUnder(echoPrefix(ref)), differs)
		}
		return t.Waiting.Has(ref.Dot) && old.hiding || differs(old)
	}) || v.Role == Move && t.followsWaitingEdit(v)
	t.movesWait = t.movesWait || v.hiding && v.Role == Move
	return v.hiding
}

// followsWaitingEdit reports whether v renames bytes that wait to take the place of
// others. Those others must not show under the new name.
func (t *lineage) followsWaitingEdit(v *Version) bool {
	return slices.ContainsFunc(v.Needs, func(d causal.Dot) bool {
		if !t.Waiting.Has(d) {
			return false
		}
		old := t.Get(d)
		return old != nil && old.hiding && old.File == v.File && old.Content == v.Content
	})
}

// hadWaited reports whether the version at a dot is stored as one that hides others.
func (t *lineage) hadWaited(d causal.Dot) bool {
	v := t.Get(d)
	return v != nil && v.hiding
}

// MayWaitInVain reports whether EndVainWaits may have something to do.
func (t *lineage) MayWaitInVain() bool { return t.inVain }

// EndVainWaits gives effect to the waiting versions that no longer hide anything, but for
// those by self: a crash has torn them, and they were never saved.
func (t *Tree) EndVainWaits(self circle.DeviceID, here func(causal.Dot) bool) {
	waiting := slices.DeleteFunc(slices.Collect(t.Each(t.Waiting)), func(v *Version) bool { return !v.hiding || v.Author == self })
	slices.SortFunc(waiting, func(a, b *Version) int { return cmp.Compare(a.Order, b.Order) })
	t.movesWait = false
	for _, v := range waiting {
		if v = t.Get(v.Dot); v != nil && t.Waiting.Has(v.Dot) && !t.Hides(v, here) {
			t.Show(v)
		}
	}
	t.inVain = false
}
