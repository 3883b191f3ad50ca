package sim

import (
	"maps"
	"slices"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A twin keeps every header that any device has ever had, and knows nothing of
// checkpoints, history or content.
type twin map[causal.Dot]twinHeader

type twinHeader struct {
	causal.Header
	// repeats is set on a version that can be replaced by way of the one that it repeats.
	repeats bool
	sum     [16]byte // of its content
	// entered has the devices that have had it, each with its lostAt of that time.
	entered map[*device]int
}

func (t twin) enter(d *device, v *folder.Version) {
	h := t[v.Dot]
	if h.entered == nil {
		h.entered = map[*device]int{}
	}
	h.Header, h.repeats, h.entered[d] = v.Header, h.repeats || v.Repeats != nil || v.Extra != nil && v.Extra.Origin != nil, d.lostAt
	if v.Kind == folder.File {
		h.sum = v.Content.Sum
	}
	t[v.Dot] = h
}

// forgetTorn forgets that d has had the versions which a power cut or a failed fsync has
// kept from its disk.
func (t twin) forgetTorn(d *device) {
	ids := map[causal.ID]bool{}
	must.Get(0, replica.Scan(d.disk.Synced().Mount(), func(s replica.StoredEnvelope) { ids[s.ID] = true }))
	for _, h := range t {
		if !ids[h.ID] {
			delete(h.entered, d)
		}
	}
}

// within returns the headers at some dots.
func (t twin) within(dots causal.Set) twin {
	part := maps.Clone(t)
	maps.DeleteFunc(part, func(d causal.Dot, _ twinHeader) bool { return !dots.Has(d) })
	return part
}

// reached reports whether d has had the version since it last lost its disk or its
// membership, or has its envelope from before.
func (h twinHeader) reached(d *device) (found bool) {
	if lostAt, ok := h.entered[d]; ok && lostAt == d.lostAt {
		return true
	}
	must.Get(0, replica.Scan(d.disk.Synced().Mount(), func(s replica.StoredEnvelope) { found = found || s.ID == h.ID }))
	return found
}

// check requires that d shows exactly the headers of its frontier that none of them
// replaces. A checkpoint can bring into the frontier a version that has reached no
// survivor. Whether its content was owed is for checkLedger to say.
func (t twin) check(d *device, survivors []*device) (p *problem) {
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
			if h := t[dot]; !h.repeats && slices.ContainsFunc(survivors, h.reached) {
				p = problemf(Kept, "%v does not show %v, which no header replaces", d, dot)
			}
		}
	}))
	return p
}
