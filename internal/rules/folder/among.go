package folder

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Victims returns the versions that v names as replaced, but for another branch's.
func Victims(t *Tree, v *Version) (dots causal.Set) {
	for _, ref := range v.Replaces {
		if old := t.Get(ref.Dot); old == nil || old.Ref() == ref {
			dots.Add(ref.Dot)
		}
	}
	return dots
}

// WrittenBy returns those of some versions whose authors pass a test. A chain has one author.
func WrittenBy(t *Tree, among causal.Set, test func(circle.DeviceID) bool) (dots causal.Set) {
	for _, part := range among {
		if v := t.Get(part.First()); v != nil && test(v.Author) {
			dots.AddAll(causal.Set{part})
		}
	}
	return dots
}
