package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A move rescues a file that is deleted apart. It can be made without the file's bytes, so
// by the time that it is heard of, those who had them may have let them go. The deletion then
// has to stand.

// rescuesAtOnce is how many one call of VainRescues looks at.
const rescuesAtOnce = 128

// rescues reports whether v is a move that gives its file, which has those bodies, stored bytes.
func rescues(v *Version, bodies []*Version) bool {
	return v.Role == Move && v.Content.Stored() && len(bodies) > 0 && bodies[0].Role == Move
}

// VainRescues returns the moves that have rescued files, and of which unheld has said ever since
// that no member holds them. Their owner strikes them once it is sure. A file whose bytes have
// turned up is like any other, and stays listed if they are lost later.
func (t *Tree) VainRescues(unheld func(causal.Set) causal.Set) (vain causal.Set) {
	t.rescues = unheld(t.rescues.Intersect(t.Shown))
	for _, d := range t.rescues.Take(rescuesAtOnce) {
		v := t.Get(d)
		if v == nil || !rescues(v, t.headsOf(v.File).bodies()) {
			t.rescues.Remove(d)
			continue
		}
		// A member may hold the bytes as history, and have yet to find that they are the move's too.
		sources := causal.SetOf(v.Needs...).Intersect(t.Past.Union(t.Stubs)).Minus(t.Strikes)
		if slices.Equal(unheld(sources), sources) {
			vain.Add(d)
		}
	}
	return vain
}
