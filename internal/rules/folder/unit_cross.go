package folder

import (
	"bytes"
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// No file or directory keeps its id as it enters or leaves a unit. Another device may have gone on with
// it where it was, and one id cannot be in the states of both. So it is copied and deleted, as into a trash.

// crosses reports whether a rename enters or leaves a unit.
func (t *naming) crosses(src, dst *node) bool {
	if len(t.units.all) == 0 || src.in[0] == dst.in[0] {
		return false
	}
	from, _ := t.locate(src.in[0].id, "")
	to, _ := t.locate(dst.in[0].id, "")
	return from != to
}

// isBeyondUnitOf reports whether a save is in a unit, and old is of another file that is not in that unit.
func (t *naming) isBeyondUnitOf(save *Meta, old *Version) bool {
	if !save.Kind.hasBody() || save.File == old.File || save.Parent == old.Parent {
		return false
	}
	u, _ := t.locate(save.Parent, "")
	return u != nil && u != t.unitOf(old)
}

// cross is Rename for that case.
func (p *Plan) cross(src, dst *node, base *Entry) error {
	if src.sub != nil {
		if err := refusesDir(src, dst); err != nil {
			return err
		} else if err = p.deleteDir(dst.sub); err != nil {
			return err
		}
		return p.discard(src, dst)
	}
	p.begin(causal.ByUser)
	from, old := &src.file.parts[0], dst.replacedBy(base)
	if p.unseen(old) {
		old = file{}
	}
	if err := p.saveAs(from, dst, old, base); err != nil {
		return err
	}
	d := &p.Drafts[p.Subject]
	if d.noteFormer(&from.meta); len(d.Replaces) == 0 {
		d.CopyOf, d.Needs = from.bodies[0].Dot, []causal.Dot{from.bodies[0].Dot}
	}
	return p.Remove(src.path(), false)
}

// formerTag has the ids that a file or directory had before its last such moves.
const formerTag Tag = 41

const maxFormer = 4

// noteFormer has m say that it is what has become of another.
func (m *Meta) noteFormer(was *Meta) {
	id := was.Object()
	ids := string(id[:]) + was.Field(formerTag)
	m.SetField(formerTag, ids[:min(len(ids), maxFormer*len(id))])
}

// Former returns what m's file or directory was before it was moved into or out of units, the latest first.
func (m *Meta) Former() (ids []Object) {
	for rest := m.Field(formerTag); len(rest) >= len(Object{}) && len(ids) < maxFormer; rest = rest[len(Object{}):] {
		ids = append(ids, Object([]byte(rest)))
	}
	return ids
}

// A device that did not know of the unit has moved things across its edge with their ids.

// isOutside reports whether v has moved something out of a unit.
func (t *naming) isOutside(top DirID, v *Version) bool {
	in, _ := t.locate(v.Parent, "")
	return in == nil && v.Dir != top && t.liesOutside(top, v.Parent)
}

func (t *naming) liesOutside(top, id DirID) bool {
	d := t.dirs[id]
	for depth := 0; d != nil && d.id != top && d.exists() && depth < MaxDepth; depth++ {
		d = d.parent
	}
	return d == t.root
}

// letOut shows what is parked for a deleted unit, and whose directory has since come to be outside it.
func (t *Tree) letOut(u *unitDir, p *lot) {
	show := func(v *Version) {
		p.entering.Remove(v.Dot)
		t.touch(u.top)
		t.change(v.object(), []*Version{v})
		if in := t.unitOf(v); in != nil && in != u {
			if s, _ := v.stamp(); s.Unit == in.top.id && in.isAhead(s.Line) {
				t.advance(in, &s, v)
			}
			t.forgetSum(in)
		}
	}
	if p.byParent == nil {
		p.byParent = map[DirID]causal.Set{}
	}
	for _, v := range slices.Collect(t.Each(p.entering.Intersect(t.Shown).Minus(p.sorted))) {
		if p.sorted.Add(v.Dot); v.isBasis() || v.IsNote() && v.Parent != u.top.id { // It shows nothing.
			show(v)
		} else if dots := p.byParent[v.Parent]; p.stamp.Role != unit.Part && v.Dir != u.top.id {
			dots.Add(v.Dot)
			p.byParent[v.Parent] = dots
		}
	}
	for before := 0; before != len(p.byParent); {
		before = len(p.byParent)
		for _, id := range slices.SortedFunc(maps.Keys(p.byParent), func(a, b DirID) int { return bytes.Compare(a[:], b[:]) }) {
			if t.liesOutside(u.top.id, id) {
				for _, v := range slices.SortedFunc(t.Each(p.byParent[id].Intersect(p.entering).Intersect(t.Shown)), arrivalOrder) {
					show(v)
				}
				delete(p.byParent, id)
			}
		}
	}
}

// noteDirMoved has letOut look again.
func (t *Tree) noteDirMoved() {
	t.units.unreviewed = t.units.unreviewed || t.units.founded && slices.ContainsFunc(t.units.watched, func(u *unitDir) bool { return len(u.parked) > 0 })
}
