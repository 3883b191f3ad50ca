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

// isLeftToLooks reports whether d is a deleted unit that still has entries. Any change would have given it another state,
// so those are looks. It is not listed while it waits for the chore that drops them, or else brings it back.
func (d *dir) isLeftToLooks() bool {
	return d.unit != nil && d.unit.seal.Deleted && !d.exists() && d.names > 0 && len(d.subs) == 0
}

// releaseDeleted empties the view of a unit that has been deleted. The deletion does not name a file
// if it names a look at that instead, which another side may have struck before it could show.
// It reports whether there was any.
func (t *Tree) releaseDeleted(u *unitDir) (released bool) {
	if !u.seal.Deleted || u.ended {
		return false
	}
	parked := u.parkedDots()
	for _, p := range u.parked {
		for _, old := range slices.Collect(t.Each(p.leaving.Intersect(t.Kept).Minus(parked))) {
			if !old.IsNote() && old.Dir != u.top.id {
				t.release(u, old)
				released = true
			}
		}
	}
	return released
}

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
// It may have been moved too, and then awaits its refill.
func (t *Tree) acceptDeletions(u *unitDir) {
	if u.top.visible() && (!u.seal.Deleted || u.hidden || !t.hasOnlyLooks(u.top)) {
		return
	}
	var notes []*Version
	for _, text := range u.parkedStamps() {
		p := u.parked[text]
		if u.top.visible() && (p.stamp.Role >= unit.End || len(p.leaving.Intersect(dotsOf(u.top.heads))) > 0) {
			return
		}
		for v := range t.Each(p.entering.Intersect(t.Shown)) {
			if !v.IsNote() || v.seal(&p.stamp).Lasts || u.judge(text, &p.stamp) != unit.Fork || !u.awaitsCopy(p.stamp.Line) {
				return
			}
			notes = append(notes, v)
		}
	}
	for _, p := range u.parked {
		for _, old := range slices.Collect(t.Each(p.leaving)) {
			t.release(u, old)
		}
	}
	u.lots = lots{}
	for _, v := range notes {
		t.touch(u.top)
		t.change(v.object(), []*Version{v})
	}
}

// isRevivedApart reports whether this device has brought u back from one of several deletions. To a device that
// has stayed with another of them that is a fork, and it waits for a copy.
func (t *Tree) isRevivedApart(u *unitDir) bool {
	revives := func(v *Version) bool {
		_, stamped := v.stampIn(u)
		return stamped && v.Author == t.hooks.Self && v.Intent.Cause != causal.ByUser && len(v.Replaces) > 0
	}
	return !u.ended && slices.ContainsFunc(u.top.heads, revives) && slices.ContainsFunc(t.pastOf(object{id: u.top.id}), func(note *Version) bool {
		s, ok := note.stampIn(u)
		return ok && note.seal(&s).Deleted && !u.tip.Line.Includes(s.Line)
	})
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
