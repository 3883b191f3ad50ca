package folder

import (
	"fmt"
	"slices"

	"lockbox/internal/rules/unit"
)

// A side that has only made files and deleted them again, as an editor does to view one, is in a state that the
// other side has gone on from. It is copied under that state's name, and so yields.

// returnsTo returns the version that completed such a state, or nil. s is the side that has the line and the seal.
func (t *Tree) returnsTo(u *unitDir, line unit.Line, seal unit.Seal, s *state) *Version {
	if !seal.Known || u.late {
		return nil
	}
	for _, v := range slices.Concat(s.versions, t.pastOf(object{id: u.top.id})) {
		stamp, ok := v.stampIn(u)
		if ok && stamp.Role == unit.Change && line.Names(stamp.Line) && !stamp.Line.Includes(line) && v.seal(&stamp) == seal &&
			u.hasOtherSideFrom(stamp.Line, line) && s.isAllFrom(u, stamp.Line) {
			return v
		}
	}
	return nil
}

// hasOtherSideFrom reports whether some state has gone on from base, apart from side, and none has parted from side
// later than that. Such a one has files that side has deleted.
func (u *unitDir) hasOtherSideFrom(base, side unit.Line) (found bool) {
	lines := []unit.Line{u.tip.Line}
	for _, p := range u.parked {
		lines = append(lines, p.stamp.Line)
	}
	for _, line := range lines {
		if side.Includes(line) || line.Includes(side) {
			continue
		} else if side.SharesBeyond(line, base) {
			return false
		}
		found = found || line.Proves(base)
	}
	return found
}

// isAllFrom reports whether s has nothing later than a state, but notes and new times. A sum would miss a change
// to a mode, or to a file that counts by its name.
func (s *state) isAllFrom(u *unitDir, line unit.Line) bool {
	return !slices.ContainsFunc(s.versions, func(v *Version) bool {
		stamp, ok := v.stampIn(u)
		onlyTime := stamp.Role == unit.Look && v.Role == Touch && v.Touches == 0
		return ok && !line.Includes(stamp.Line) && !v.IsNote() && !onlyTime
	})
}

// copyAsEarlier drafts a copy of s, as the state that a version completed.
func (p *Plan) copyAsEarlier(u *unitDir, s *state, earlier *Version) error {
	was, _ := earlier.stamp()
	stamp := unit.Stamp{Line: was.Line, Family: u.family(), Copies: u.tip.Copies + 1, Size: 1}
	return p.copyState(s, stamp, standOf(fmt.Sprint(was.Line.End()), byline{earlier.Author, earlier.Time}))
}
