package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// A look is no edit, so it does not outlive a deletion that was made apart. And what is left of a deleted
// unit is no side of a conflict.

// maxLeftOver bounds the directories that are searched for looks.
const maxLeftOver = 256

// dropLooksIn returns the drafts that empty a deleted directory, if only looks keep it. They belong to the
// state that lacks those files, so a side that was made apart keeps them.
func (t *Tree) dropLooksIn(top *dir) (drafts []Draft) {
	for dirs, i := []*dir{top}, 0; i < len(dirs) && t.HasUnits(); i++ {
		d := dirs[i]
		if d.exists() || len(dirs) > maxLeftOver {
			return nil
		}
		for name := range (View{t: t}).namesIn(d.self[:], nameRows) {
			for _, v := range t.claimed(t.claims(key(nameRows, d.id[:], name))) {
				if v.IsNote() {
					continue
				}
				s, _ := v.stamp()
				u := t.unitOf(v)
				if s.Role != unit.Look || u == nil || u.top.id != s.Unit || s.Line.Includes(u.tip.Line) {
					return nil
				}
				note := Draft{Meta: noteOf(u.top.id), Follows: []causal.Dot{u.last}}
				note.SetField(stampTag, u.tip.Encode())
				note.SetField(sealTag, u.seal.Encode(&u.tip))
				note.replace(heads{v})
				drafts = append(drafts, note)
			}
		}
		for name := range (View{t: t}).subdirs(d.self[:], false) {
			dirs = append(dirs, d.subs[name]...)
		}
	}
	return drafts
}

// isDeleted reports whether s, which u shows, is only what looks or a new mkdir have left after a deletion.
func (u *unitDir) isDeleted(s *state) bool {
	return u.stamped() && !u.older && !u.seal.Lasts && s.hasOnlyLooks()
}

func (s *state) hasOnlyLooks() bool {
	return !slices.ContainsFunc(s.members, func(m member) bool { return m.from != nil && !m.from.isLook() })
}

func (m *Meta) isLook() bool {
	s, _ := m.stamp()
	return s.Role == unit.Look
}

// acceptDeletions ends the conflict in a unit that every side has deleted.
func (t *Tree) acceptDeletions(u *unitDir) {
	if u.top.visible() {
		return
	}
	var notes []*Version
	for _, text := range u.parkedStamps() {
		p := u.parked[text]
		for v := range t.Each(p.entering) {
			if !v.IsNote() || v.seal(&p.stamp).Lasts || u.judge(text, &p.stamp) != unit.Fork || !u.awaitsCopy(p.stamp.Line) {
				return
			}
			notes = append(notes, v)
		}
	}
	clear(u.parked)
	for _, v := range notes {
		t.touch(u.top)
		t.change(v.object(), []*Version{v})
	}
}

// spentRevivals returns the plain versions that are parked in an ended unit, if none has anything to keep.
func (t *Tree) spentRevivals(u *unitDir) causal.Set {
	p := u.parked[""]
	if p == nil || !u.ended {
		return nil
	}
	for v := range t.Each(p.entering) {
		if !t.keepsNothing(u, v) {
			return nil
		}
	}
	return p.entering
}

// keepsNothing reports whether v only holds a name, brings back one of u's directories, or moves in
// one that has been moved elsewhere too.
func (t *Tree) keepsNothing(u *unitDir, v *Version) bool {
	d := t.dirs[v.Dir]
	if v.Kind != Dir || d == nil {
		return v.Kind == Deleted && !v.IsNote()
	}
	return len(v.Replaces) == 0 && d.ghost != nil || slices.ContainsFunc(d.heads.bodies(), func(other *Version) bool {
		return t.Shown.Has(other.Dot) && other.Moves >= v.Moves && other.Dot != v.Dot && t.liesOutside(u.top.id, other.Parent)
	})
}

// endShown drafts the end of a unit that no copy has hidden.
func (p *Plan) endShown(u *unitDir) {
	last := u.last
	versions := p.versionsIn(u.top.self[:])
	if u.last != last || len(versions) == 0 { // The change has it looked at again.
		p.Drafts = nil
		return
	}
	p.end(u, unit.End, versions, nil)
	stamp := u.tip
	stamp.Role = unit.End
	u.writing = stamp.Encode()
}
