package deposit

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// This file says how much a depot would take. journal/depot-at-size.md has the rules.

// Ranks reports whether the depot heeds marks. A hub of 0.3.1 takes every parcel for one with a single copy.
func (l *Listing) Ranks() bool { return l.Rooms != nil }

// Room returns the bytes that the depot would take of a parcel with some marks, for the sake of some members.
func (l *Listing) Room(m parcel.Marks, needers []circle.DeviceID) int64 {
	if !l.Ranks() {
		return l.oldRoom(m, needers)
	}
	room := l.Rooms.Of(m, needers)
	for _, it := range l.unlisted {
		if l.Crowds(it.Marks, m) {
			room -= it.Size
		}
	}
	return room
}

// oldRoom is Room at a hub of 0.3.1, which drops the oldest parcel that has been collected. Copies get half of
// the quota, and count on nothing that waits for the same member, or each would displace the last for ever.
func (l *Listing) oldRoom(m parcel.Marks, needers []circle.DeviceID) int64 {
	size := l.Quota
	if !m.Own && len(m.Has) > 0 {
		size /= 2
	} else if !m.Own {
		size -= size / 16
	}
	beside := func(stays func(*Item) bool) int64 {
		room := size - l.Used
		for _, it := range l.Of(Stored) {
			if it.Collected() && !stays(it) {
				room += it.Size
			}
		}
		return min(room, size)
	}
	if len(m.Has) == 0 {
		return beside(func(*Item) bool { return false })
	}
	var most int64
	for _, id := range needers {
		most = max(most, beside(func(it *Item) bool { return id != it.Depositor && it.waitsFor(id) && it.Verdict(id) == 0 }))
	}
	return most
}

// Crowds reports whether a parcel with the first marks leaves less room for one with the second.
func (l *Listing) Crowds(first, second parcel.Marks) bool {
	rank := func(m parcel.Marks) int {
		if len(m.Has) > 0 {
			return 0
		} else if m.Yields {
			return 1
		}
		return 2
	}
	return !l.Ranks() || first.Own == second.Own && rank(first) >= rank(second)
}

// MostKept returns how much of the shared room may be kept for one member.
func (l *Listing) MostKept() int64 { return (l.Quota - l.Quota/16) / 2 }

// Kept returns the bytes of the copies that are kept for a member.
func (l *Listing) Kept(id circle.DeviceID) (bytes int64) {
	for _, it := range l.Of(keptCopies) {
		if slices.Contains(it.Marks.KeptFor, id) && it.Verdict(id) == 0 {
			bytes += it.Size
		}
	}
	return bytes
}

// Called returns the time of a member's last call, or zero if the depot knows of none.
func (l *Listing) Called(id circle.DeviceID) int64 {
	if l.Ranks() {
		if i := slices.IndexFunc(l.Rooms.For, func(c parcel.CopyRoom) bool { return c.Device == id }); i >= 0 {
			return l.Rooms.For[i].Called
		}
	}
	return 0
}

// Gains reports whether a page offers some room that the listing did not. Call it before Apply.
func (l *Listing) Gains(page *parcel.Listing) bool {
	was, now := l.Rooms, page.Rooms
	if page.More {
		return page.Quota > l.Quota
	} else if was == nil || now == nil {
		return page.Quota > l.Quota || page.Used < l.Used || was != now ||
			slices.ContainsFunc(page.Entries, func(e parcel.Entry) bool { return (&Item{Entry: e}).Collected() })
	}
	same := func(a, b parcel.CopyRoom) bool { return a.Device == b.Device && a.Bytes <= b.Bytes && a.Own <= b.Own }
	return now.Own > was.Own || now.OwnYielding > was.OwnYielding || now.Sealed > was.Sealed || now.Yielding > was.Yielding ||
		!slices.EqualFunc(now.For, was.For, same)
}

// MostSealed returns the room that the depot would have for files with one copy, if it were empty.
func (l *Listing) MostSealed() int64 {
	if l.Ranks() {
		return l.Quota - l.Quota/8
	}
	return l.Quota - l.Quota/16
}
