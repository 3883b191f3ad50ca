package folder

import "lockbox/internal/rules/causal"

// HeirOf returns the file that the file of a version has since been renamed over, or else zero.
// Such a rename is a save of its target, which replaces the source too.
func (t *Tree) HeirOf(d causal.Dot) (heir FileID) {
	const mostSteps = 1024
	v := t.Get(d)
	for range mostSteps {
		if v == nil || v.went == 0 {
			break
		}
		next := t.Get(v.ReplacedBy())
		if next != nil && next.File != v.File {
			if next.Kind != File || next.Content.Sum != v.Content.Sum {
				break
			}
			heir = next.File
		}
		v = next
	}
	return heir
}
