package folder

import (
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/rules/unit"
)

// A state that is not known to be one that a device has had is no side of a conflict. Its copy has a name that says
// so, and that no program opens by itself. It has no sum and no family, so it vouches for nothing and replaces nothing.

// IncompleteMark ends the name of such a copy.
const IncompleteMark = " (incomplete)"

// IncompleteName returns the name for a part of a unit.
func IncompleteName(name string) string {
	return clip(strings.TrimSuffix(name, IncompleteMark), MaxName-len(IncompleteMark)) + IncompleteMark
}

// asIncomplete returns what copyState writes in place of a state that is not whole.
func (s *state) asIncomplete(id DirID, by byline) (*state, unit.Stamp, Stand) {
	part, line := *s, lineOf(s)
	part.top.Name = IncompleteName(s.top.Name)
	return &part, unit.Stamp{Unit: id, Line: line}, standOf(fmt.Sprint(line), byline{author: by.author})
}

// shownSide is shownState, and finds out whether that is whole. It pauses for a Job.
func (w View) shownSide(u *unitDir) *state {
	s := w.shownState(u)
	s.whole = !w.showsTorn(u)
	return s
}

// parkedSide returns the state that a lot leads to. lacks says that it rests on versions which have not taken effect. It pauses for a Job.
func (w View) parkedSide(u *unitDir, last *lot, lacks bool) *state {
	seal := w.t.sealOf(last)
	s := w.rebuild(u, last.stamp.Line, seal)
	if !u.older && !seal.Lasts && s.hasOnlyLooks() { // That side has deleted the unit.
		s.members = nil
	}
	if at, named := w.t.lastName(u.top); named {
		s.top.setName(at)
	}
	s.whole = s.whole && !lacks && last.stamp.Role != unit.Part && (seal.Known || !u.lacksFiles(last.stamp.Line))
	return s
}

// lastName returns the name that a directory has, or had as it was deleted, if that is known. A rename just before may never have shown here.
func (t *Tree) lastName(d *dir) (_ Link, known bool) {
	if own, _ := d.own(); d.exists() {
		return own.link(), true
	}
	var last *Version
	for _, v := range t.pastOf(object{d.id, true}) {
		deletes := func(by *Version) bool { return (by.Strike || by.IsNote()) && slices.Contains(by.Replaces, v.Ref()) }
		if (last == nil || v.Moves >= last.Moves) && slices.ContainsFunc(t.replacers(v), deletes) {
			last = v
		}
	}
	if last == nil {
		return Link{}, false
	} else if d.ghost != nil && d.ghost.Moves >= last.Moves {
		return d.ghost.link(), true
	}
	return last.link(), true
}

// hasNothingBeyond reports whether a state of u has had every version of s, and so has kept or replaced each.
func (t *Tree) hasNothingBeyond(u *unitDir, s *state, line unit.Line) bool {
	f := t.foundingOf(u, line)
	return !slices.ContainsFunc(s.versions, func(v *Version) bool {
		if stamp, ok := v.stampIn(u); ok {
			return !v.IsNote() && !line.Names(stamp.Line)
		}
		return !v.IsNote() && v.Dir != u.top.id && (f == nil || !t.basisOf(f).Has(v.Dot))
	})
}

// isOutdone reports whether a whole copy of u has come from all that is in s. It pauses for a Job.
func (w View) isOutdone(u *unitDir, s *state) bool {
	return slices.ContainsFunc(slices.Clone(w.t.units.kin(u)), func(other *unitDir) bool {
		isCopy := other != u && !other.ended && !other.unfinished && other.stamped() && other.family() == u.family()
		return isCopy && w.t.hasNothingBeyond(u, s, other.tip.Line) && !w.showsTorn(other)
	})
}

// A relief is a whole side that has come from all that a torn state has. The zero relief is none.
type relief struct {
	// copied says that it has its copy. Otherwise it is parked as last, and has been rebuilt as side.
	copied bool
	last   *lot
	side   *state
}

// reliefFor finds one for s, which u shows. It pauses for a Job.
func (w View) reliefFor(u *unitDir, s *state) relief {
	if w.isOutdone(u, s) {
		return relief{copied: true}
	}
	for _, last := range u.parkedSides() {
		if last.straggles || !w.t.sealOf(last).Known || !w.t.hasNothingBeyond(u, s, last.stamp.Line) {
			continue
		}
		if side := w.parkedSide(u, last, false); side.whole && len(side.members) > 0 {
			return relief{last: last, side: side}
		}
	}
	return relief{}
}

// copyTorn drafts the end of u, which shows a state that is not whole. Its relief takes its place, or else an incomplete copy.
func (p *Plan) copyTorn(u *unitDir, s *state, instead relief) (err error) {
	if instead.side != nil {
		err = p.copySide(u, instead.last, instead.side)
	} else if !instead.copied {
		err = p.copyApart(s, u.by)
	}
	p.endShown(u)
	return err
}

// parkedSides returns the lots with a stamp from which no other goes on, the latest first.
func (u *unitDir) parkedSides() (sides []*lot) {
	for _, text := range slices.Backward(u.parkedStamps()) {
		p := u.parked[text]
		if text == "" || p.stamp.Role > unit.Part || len(p.entering) == 0 || len(p.stamp.Line) == 0 || u.isOvertaken(p.stamp.Line) {
			continue
		}
		if p.stamp.Role == unit.Change || !u.awaitsCopy(p.stamp.Line) {
			sides = append(sides, p)
		}
	}
	return sides
}
