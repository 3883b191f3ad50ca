package depot

// A depot cannot tell a thief's inventory from an honest one, so time is the second witness.

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

const (
	// ReplacedAfter is how long an inventory must have been complete before it replaces another.
	ReplacedAfter = 7 * 24 * time.Hour
	// RemovedAfter is the least that one stays once its author or its standbys have been removed.
	RemovedAfter = 30 * 24 * time.Hour
)

// followStandbys is called with a new log. A standby's slips outlast it, so that its eviction
// destroys no file, and the time of an entry's last change says for how long.
func (b *Book) followStandbys() {
	for _, s := range b.series {
		for _, e := range s.parcels {
			if b.noteStandbys(e) {
				b.touch(e)
			} else {
				b.rank(e)
			}
		}
	}
}

// noteStandbys excuses those that no longer serve, and reports whether that has changed anything.
func (b *Book) noteStandbys(e *entry) (changed bool) {
	for i := range e.holders {
		if h := &e.holders[i]; b.isStandby(h.Device) && h.excused == b.log.Serves(h.Device) {
			h.excused, changed = !h.excused, true
		}
	}
	return changed
}

// orphaned reports whether none of its standbys serves.
func (s *series) orphaned() bool {
	return !slices.ContainsFunc(s.first.holders, func(h holder) bool { return h.Device != s.first.depositor && !h.excused })
}

// endInventories drops those that have had their time.
func (b *Book) endInventories() {
	ended := slices.DeleteFunc(slices.Clone(b.series), func(s *series) bool { return !b.Closed && !b.hasEnded(s) })
	b.series = slices.DeleteFunc(b.series, func(s *series) bool { return slices.Contains(ended, s) })
	for _, s := range ended {
		for _, e := range s.parcels {
			e.series = nil
			b.drop(e)
		}
	}
}

func (b *Book) hasEnded(old *series) bool {
	removed := old.first.touched // or later
	replaces := func(s *series) bool {
		switch {
		case s == old || s.complete == nil || s.complete.damaged || s.first.left() || s.orphaned():
			return false
		case old.first.left():
			return s.complete.time > removed && b.past(s.complete.time, ReplacedAfter)
		}
		return s.first.depositor == old.first.depositor && s.first.time > old.first.time && s.complete.time >= old.last.time &&
			(old.complete == nil || b.past(s.complete.time, ReplacedAfter))
	}
	replaced := slices.ContainsFunc(b.series, replaces)
	if !old.first.left() && replaced {
		return true
	}
	return (replaced || old.orphaned()) && b.past(removed, RemovedAfter) && !slices.ContainsFunc(b.log.Members(), b.isFetching)
}

// isFetching reports whether a member may still need the content of others' inventories. One that a standby has
// admitted does until an inventory of its own says otherwise, if there is a standby to make one for.
func (b *Book) isFetching(member circle.Device) bool {
	var latest *entry
	for _, s := range b.seriesBy(member.ID) {
		if s.complete != nil && (latest == nil || inOrder(s.last, latest) > 0) {
			latest = s.last
		}
	}
	if len(b.log.Serving()) == 0 {
		return false
	} else if latest == nil {
		return b.isRescued(member.ID)
	}
	return latest.marks.Fetching
}
