package vault

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
)

// maxRescues is how many machines an entry remembers.
const maxRescues = 16

// A Standby is the part of an Entry that only a standby's has.
type Standby struct {
	_       struct{}       `cbor:",toarray"`
	Lodged  share.Time     // when a keeper first had a piece, or 0 if that has been lost
	Removed share.Time     // when this hub first knew that the standby was no longer live
	Rescues []share.Rescue // the oldest first
}

// RescuesOf returns those of one machine, which may have been approved more than once.
func (s *Standby) RescuesOf(machine circle.DeviceID) []share.Rescue {
	return slices.DeleteFunc(slices.Clone(s.Rescues), func(r share.Rescue) bool {
		a, _ := r.Approval.Peek() // One that is malformed is nobody's.
		return a.Machine.Device != machine
	})
}

// Note adds a rescue, or dates its release, and reports whether that is news.
func (s *Standby) Note(r share.Rescue) bool {
	before := len(s.Rescues)
	s.Rescues = share.MergeRescues(s.Rescues, r)
	news := len(s.Rescues) > before || r.Released != 0
	s.Rescues = s.Rescues[max(0, len(s.Rescues)-maxRescues):]
	return news
}
