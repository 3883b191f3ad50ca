package folder

import (
	"crypto/sha256"
	"slices"
)

// Links that are made apart can give a file more than MaxLinks names, and only that many are shown.
// A chore makes the rest names of another file, with the same bytes.

// surplusNames returns those that h.names leaves out.
func (h heads) surplusNames() []Link {
	count := 0
	for _, v := range h {
		count += 1 + len(v.extra().Links)
	}
	if count <= MaxLinks {
		return nil
	}
	all := h.allNames()
	return all[min(len(all), MaxLinks):]
}

// splitSurplus returns the drafts of that chore, if v is the first of its file's heads.
func (t *Tree) splitSurplus(v *Version, h heads) []Draft {
	if !v.Kind.hasBody() || len(h) < 2 || len(h) >= t.crowd || h[0].Dot != v.Dot {
		return nil
	}
	surplus := h.surplusNames()
	if len(surplus) == 0 || h.bodies()[0].Role != Edit {
		return nil
	}
	p, sides := t.At(DirID{}).Plan(nil, t.now), new(slot).addParts(nil, h, h.names()[0])
	if len(sides) == 0 {
		return nil
	}
	for names := range slices.Chunk(surplus, MaxLinks) {
		seed := v.File[:]
		for _, l := range names {
			seed = appendLink(slices.Clip(seed), l)
		}
		id := sha256.Sum256(seed)
		giver := h[slices.IndexFunc(h, func(v *Version) bool { return slices.Contains(v.Names(), names[0]) })]
		for _, side := range sides {
			m := side.meta
			m.File = FileID(id[:])
			m.setNames(names)
			m.editExtra(func(x *Extra) { x.Unlinked, x.Ranks, x.Origin = nil, nil, giver.asOrigin() })
			m.Extra.Origin.Stand = new(side.bodies[0].stand())
			p.draft(&m, nil)
		}
	}
	// The file is told that it has lost them, or they would come back as others go.
	leader := slices.MinFunc(sides, partOrder)
	m, kept := leader.meta, leader.meta.Names()
	m.setNames(slices.Concat(kept, surplus))
	leader.relink(&m, kept)
	move := &p.Drafts[p.tweak(m, Move, leader.bodies, leader.tweaks)]
	if after := append(slices.Clone(heads(h.bodies())), &Version{Meta: move.Meta}); len(after.surplusNames()) > 0 ||
		slices.ContainsFunc(p.Drafts, func(d Draft) bool { return d.Validate() != nil }) {
		return nil
	}
	return p.Drafts
}
