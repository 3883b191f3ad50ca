package unit

import (
	"encoding/binary"
	"math"

	"lockbox/internal/base/compact"
)

// A Stamp says which state of which unit a version belongs to.
type Stamp struct {
	// Unit is the id of the unit's directory.
	Unit [16]byte
	Role Role
	Line Line
	// Family is shared by a directory and the copies that devices make of it to keep its states apart.
	// Copies counts how often this one has been copied from another. Both are zero on the first.
	Family [8]byte
	Copies uint64
	// Size counts the entries of the state that was copied. It is zero once the copy has been changed.
	Size uint64
}

// A Role is what a version does to its unit.
type Role uint8

// The roles.
const (
	// Change leads to the state that its Line names.
	Change Role = iota
	// Part leads towards that state, and shows only together with the Change that completes it.
	Part
	// Look was made in that state, and leaves the unit in it.
	Look
	// End deletes some of a directory whose state lives on in a copy.
	End
	// Spare deletes some of a directory that, in that state, has the same files as another of its name.
	Spare
)

// Encode returns the bytes that docs/formats/meta.md describes.
func (s *Stamp) Encode() string {
	b := append(append(make([]byte, 0, 64), s.Unit[:]...), byte(s.Role))
	b = compact.AppendList(b, s.Line, func(b []byte, r Run) []byte {
		return binary.AppendUvarint(append(append(b, r.Writer[:]...), r.Tag[:]...), r.Last)
	})
	if s.Family != [8]byte{} {
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, s.Family[:]...), s.Copies), s.Size)
	}
	return string(b)
}

// ParseStamp decodes all of text.
func ParseStamp(text string) (s Stamp, ok bool) {
	if text == "" {
		return s, false
	}
	r := compact.NewReader([]byte(text))
	s.Unit = [16]byte(r.Fixed(16))
	s.Role = Role(r.UpTo(uint64(Spare)))
	s.Line = compact.ReadList(r, func(r *compact.Reader) Run {
		return Run{[4]byte(r.Fixed(4)), [6]byte(r.Fixed(6)), r.UpTo(math.MaxInt64)}
	})
	if r.More() {
		s.Family, s.Copies, s.Size = [8]byte(r.Fixed(8)), r.Uvarint(), r.Uvarint()
		if s.Family == [8]byte{} {
			r.Fail()
		}
	}
	if r.Finish() != nil || len(s.Line) > maxRuns {
		return Stamp{}, false
	}
	return s, true
}

// A Verdict is what a device does with a version of a unit.
type Verdict uint8

// The verdicts.
const (
	// Show has it enter the folder.
	Show Verdict = iota
	// Wait keeps it out for now.
	Wait
	// Fork keeps it out for good, since it belongs to a state that was made apart from the one that shows.
	Fork
)

// Judge decides on a version, other than an End, of a unit that shows a state. held says that a
// program is at work in the unit, and that the version is not that program's.
// A line that has lost writers may or may not include a state of theirs, and a fork is the safe error.
func Judge(s *Stamp, shown Line, held bool) Verdict {
	switch {
	case s.Role == Spare && !s.Line.Proves(shown):
		return Fork
	case s.Role == Spare && held:
		return Wait
	case s.Role == Spare, shown.Proves(s.Line) && (s.Role != Look || !held):
		return Show
	case !shown.Proves(s.Line) && !s.Line.Proves(shown):
		return Fork
	case held || s.Role == Part:
		return Wait
	}
	return Show
}
