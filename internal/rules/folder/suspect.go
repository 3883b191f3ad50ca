package folder

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// overtaking is how far a later save may get ahead of an honest new file, such as one
// of an import, which then seems to be dated back.
const overtaking = 24 * time.Hour

// A suspect tells which changes an undo is meant for.
type suspect struct {
	device circle.DeviceID
	since  int64
	// horizon is the time of the device's newest version of those that came
	// before since, or zero.
	horizon int64
}

func (s *suspect) widenHorizon(v *Version) {
	if v.Author == s.device && v.came < s.since && v.Time < s.since {
		s.horizon = max(s.horizon, v.Time)
	}
}

// dated goes by the author's clock, unless that has plainly been turned back. The
// time of arrival alone would not do: on a device that has just joined or been
// away, honest work arrives late too.
func (s *suspect) dated(time, came int64) bool {
	return time >= s.since || s.horizon != 0 && came >= s.since && time <= s.horizon
}

// wrote reports whether v is one of the changes, or repeats one.
func (s *suspect) wrote(v *Version) bool {
	if o := v.debtor(); o != nil && o.Author == s.device && o.Time >= s.since {
		return true
	} else if v.Repeats.Names(s.device) && v.Repeats.Time >= s.since && v.carried() == nil {
		return true
	}
	if v.Author != s.device || v.carried() != nil && len(v.Replaces) == 0 {
		return false
	}
	if len(v.Replaces) == 0 && v.Role == Edit && v.Time < s.since {
		return s.horizon != 0 && v.came >= s.since && v.Time+int64(overtaking) <= s.horizon
	}
	return s.dated(v.Time, v.came)
}

// removed reports whether one of the changes replaced v.
func (s *suspect) removed(v *Version) bool {
	return slices.Contains(v.by.Authors, s.device) && s.dated(v.by.Time, v.went)
}

// unsure reports whether v is dated before the undo's time but arrived after it.
// Work that the owner did offline looks just like a thief's with the clock turned
// back, so only the user can tell. With no horizon everything arrived late, and
// that says nothing.
//
// A carrier is dated by whoever wrote it, and may name any author. So one that only
// the device has written, since that time, is unsure too.
func (s *suspect) unsure(v *Version) bool {
	signed := v.Author == s.device || v.Repeats.Names(s.device)
	if v.carried() != nil && (v.vouched || v.Time >= s.since) {
		return signed && !v.vouched && !s.wrote(v)
	}
	return signed && s.horizon != 0 && v.came >= s.since && !s.wrote(v)
}

// unsureDeletion is unsure for what deleted v.
func (s *suspect) unsureDeletion(v *Version) bool {
	return v.by.Deleted && slices.Contains(v.by.Authors, s.device) && s.horizon != 0 && v.went >= s.since && !s.removed(v)
}
