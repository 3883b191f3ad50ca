package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/causal"
)

// A version waits for its content only while it would hide other content that is here.
// Once that has gone in some other way, waiting would leave its name empty.

// Covers reports whether v would take the place of other content, that is shown
// and for which here is true. Such a version should wait for its own.
func (t *records) Covers(v *Version, here func(causal.Dot) bool) bool {
	v.covering = slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := t.Named(ref)
		return old != nil && (t.Waiting.Has(ref.Dot) && old.covering ||
			t.Shown.Has(ref.Dot) && old.Kind == File && old.Content != v.Content && here(ref.Dot))
	}) || v.Role == Move && t.followsWaitingEdit(v)
	t.movesWait = t.movesWait || v.covering && v.Role == Move
	return v.covering
}

// followsWaitingEdit reports whether v renames bytes that wait to take the place of
// others. Those others must not show under the new name.
func (t *records) followsWaitingEdit(v *Version) bool {
	return slices.ContainsFunc(v.Needs, func(d causal.Dot) bool {
		if !t.Waiting.Has(d) {
			return false
		}
		old := t.Get(d)
		return old != nil && old.covering && old.File == v.File && old.Content == v.Content
	})
}

// hadWaited reports whether the version at a dot is stored as one that covers others.
func (t *records) hadWaited(d causal.Dot) bool {
	v := t.Get(d)
	return v != nil && v.covering
}

// MayWaitInVain reports whether ShowUncovering may have something to do.
func (t *records) MayWaitInVain() bool { return t.inVain }

// ShowUncovering gives effect to the waiting versions that no longer cover anything.
func (t *Tree) ShowUncovering(here func(causal.Dot) bool) {
	waiting := slices.DeleteFunc(slices.Collect(t.Each(t.Waiting)), func(v *Version) bool { return !v.covering })
	slices.SortFunc(waiting, func(a, b *Version) int { return cmp.Compare(a.Order, b.Order) })
	t.movesWait = false
	for _, v := range waiting {
		if v = t.Get(v.Dot); v != nil && t.Waiting.Has(v.Dot) && !t.Covers(v, here) {
			t.Show(v)
		}
	}
	t.inVain = false
}
