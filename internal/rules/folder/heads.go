package folder

import (
	"cmp"
	"slices"
)

// heads are the shown versions of one file or directory.
type heads []*Version

// bodies returns the versions that keep the file alive: its edits, or if it has
// none its moves.
func (h heads) bodies() []*Version {
	if len(h) == 1 && h[0].Role != Touch {
		return h
	}
	for _, role := range [...]Role{Edit, Move} {
		if found := slices.DeleteFunc(slices.Clone(h), func(v *Version) bool { return v.Role != role }); len(found) > 0 {
			return found
		}
	}
	return nil
}

// most returns the version with the highest count. h is not empty.
func (h heads) most(count func(*Version) uint32) *Version {
	return slices.MinFunc(h, func(a, b *Version) int { return cmp.Or(cmp.Compare(count(b), count(a)), timeOrder(a, b)) })
}

// oneMove is what a change of names adds to their count. Settling a tie adds only 1, so that it
// does not win over a rename that was made apart.
const oneMove = 2

func moves(v *Version) uint32   { return v.Moves }
func touches(v *Version) uint32 { return v.Touches }

// merged is what a file's heads agree on, whichever of its edits is meant.
type merged struct {
	name Link
	// several says that the file has other names too, and has yet to be split.
	several      bool
	moved, attrs *Version
	// moves is moved's count, and one more if it won only by its time, so that the
	// next version settles the matter.
	moves  uint32
	all    heads
	tweaks []*Version // the heads that are not its bodies
}

func (h heads) merge() merged {
	m := merged{moved: h.most(moves), attrs: h.most(touches), all: h}
	if names := h.names(); names != nil {
		m.name, m.several = names[0], len(names) > 1
	}
	if m.moves = m.moved.Moves; slices.ContainsFunc(h, func(v *Version) bool { return v.Moves == m.moves && v.link() != m.moved.link() }) {
		m.moves++
	}
	if bodies := h.bodies(); len(bodies) < len(h) {
		m.tweaks = slices.DeleteFunc(slices.Clone(h), func(v *Version) bool { return len(bodies) > 0 && v.Role == bodies[0].Role })
	}
	return m
}

// describe returns the file with the given body, and the version that stands for
// it: the latest change of name or attributes that was made to those bytes.
func (m merged) describe(body *Version) (Meta, *Version) {
	face := body
	for _, v := range m.tweaks {
		if v.body() == body.body() && v.Moves+v.Touches >= body.Moves+body.Touches && (face == body || timeOrder(v, face) < 0) {
			face = v
		}
	}
	meta, first := body.Meta, m.attrs
	if body.Touches == first.Touches {
		first = body
	}
	attrs := m.all.withLaterSettings(first)
	meta.SetField(settingsTag, attrs.Field(settingsTag))
	meta.Role, meta.Rank, meta.MTime, meta.Moves, meta.Touches = Edit, face.oldRank(m.name), face.MTime, m.moves, attrs.Touches
	meta.setName(m.name)
	for _, own := range [...]Tag{inodeTag, forebearsTag, giversTag, originalTag} { // No later version inherits these.
		meta.SetField(own, "")
	}
	if m.several {
		meta.File = splitID(meta.File, m.name)
	}
	if attrs.Kind == body.Kind {
		meta.Mode = attrs.Mode
	}
	if body.Extra != nil || attrs.Extra != nil {
		meta.editExtra(func(x *Extra) { x.Xattrs, x.Origin = attrs.Xattrs(), nil })
	}
	return meta, face
}

// body is equal for versions that have the same bytes.
type body struct {
	kind   Kind
	sum    [16]byte
	size   int64
	target string
}

func (m *Meta) body() body { return body{m.Kind, m.Content.Sum, m.Content.Size, m.Target()} }
