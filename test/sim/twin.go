package sim

import (
	"lockbox/internal/causal"
	"lockbox/internal/folder"
	"lockbox/internal/must"
	"lockbox/internal/replica"
)

// A twin keeps every header that any device has ever had, and knows nothing of
// checkpoints, history or content.
type twin map[causal.Dot]twinHeader

type twinHeader struct {
	causal.Header
	// repeats is set on a version that can be replaced by way of the one that it repeats.
	repeats bool
}

func (t twin) enter(v *folder.Version) {
	t[v.Dot] = twinHeader{v.Header, t[v.Dot].repeats || v.Extra != nil && v.Extra.Origin != nil}
}

// check requires that d shows exactly the headers of its frontier that none of them
// replaces.
func (t twin) check(d *device) (p *problem) {
	frontier := replica.Frontier(d.proc.replica)
	var heads, replaced causal.Set
	for dot := range frontier.All() {
		h, ok := t[dot]
		if !ok {
			return problemf(Same, "%v has admitted %v, which nobody wrote", d, dot)
		} else if !h.Strike {
			heads.Add(dot)
		}
		for _, ref := range h.Replaces {
			replaced.Add(ref.Dot)
		}
	}
	heads = heads.Minus(replaced)
	must.Get(0, d.proc.replica.View(func(tree *folder.Tree) {
		if back := tree.Shown.Minus(heads); len(back) > 0 {
			p = problemf(Same, "%v shows %v, which a device that forgets nothing would not", d, back)
		}
		for dot := range heads.Minus(tree.Shown).All() {
			if !t[dot].repeats {
				p = problemf(Kept, "%v does not show %v, which no header replaces", d, dot)
			}
		}
	}))
	return p
}
