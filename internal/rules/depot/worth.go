package depot

// This file has the one order of worth. journal/depot-at-size.md says why it is so.

import (
	"math"
	"math/bits"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A worth says what may displace what. Below these two, it is that of a copy: the
// time of the last call by a member that waits for it.
type worth int64

const (
	sealed   worth = math.MaxInt64 - iota // one holder, and never dropped
	yielding                              // one holder, and a part or a draft
)

// A standing is all that decides the worth of some bytes, apart from when each member last called.
type standing struct {
	sealed, yielding bool
	kept             bool   // it gives way to no other copy
	loose            bool   // no parcel lists it yet
	charged          bool   // it counts against the quota for inventories
	waiters          uint64 // by their seats
}

// and returns the standing of bytes that two parcels have.
func (s standing) and(t standing) standing {
	return standing{s.sealed || t.sealed, s.yielding || t.yielding, s.kept || t.kept, s.loose || t.loose, s.charged || t.charged, s.waiters | t.waiters}
}

// callers knows when each member last called, and gives those that wait for a copy a bit in a standing.
type callers struct {
	// notes has each member's latest, which is remembered though it has gone.
	notes map[circle.DeviceID]*entry
	seats []circle.DeviceID // a zero one is free
}

// seat returns no bit once 64 members have one, which only makes a copy worth less.
func (c *callers) seat(device circle.DeviceID) uint64 {
	at := slices.Index(c.seats, device)
	if at < 0 {
		at = slices.Index(c.seats, circle.DeviceID{})
	}
	if at < 0 {
		at, c.seats = len(c.seats), append(c.seats, device)
	}
	c.seats[at] = device
	return 1 << at
}

// unseat forgets the devices that are no members.
func (c *callers) unseat(log *circle.Log) {
	for at, device := range c.seats {
		if d, _ := log.Device(device); d.ID == device && d.State != circle.Member {
			c.seats[at] = circle.DeviceID{}
		}
	}
}

func (c *callers) hear(e *entry) {
	if last := c.notes[e.depositor]; e.note && (last == nil || last.time <= e.time) {
		c.notes[e.depositor] = e
	}
}

func (c *callers) called(device circle.DeviceID) worth {
	if note := c.notes[device]; note != nil {
		return min(max(worth(note.time), 0), yielding-1)
	}
	return 0
}

func (c *callers) worth(s standing) (w worth) {
	if s.sealed {
		return sealed
	} else if s.yielding {
		return yielding
	}
	for left := s.waiters; left != 0; left &= left - 1 {
		w = max(w, c.called(c.seats[bits.TrailingZeros64(left)]))
	}
	return w
}

func (c *callers) givesWay(s standing, to worth) bool {
	return c.worth(s) < to && (!s.kept || to >= yielding)
}

func (c *callers) standing(e *entry) (s standing) {
	if e.copies() < 2 {
		return standing{sealed: !e.yields(), yielding: e.yields()}
	}
	for i := range e.holders {
		if h := &e.holders[i]; e.awaits(h) {
			s.waiters |= c.seat(h.Device)
			s.kept = s.kept || slices.Contains(e.marks.KeptFor, h.Device)
		}
	}
	return s
}

// copies counts today's members that have the parcel.
func (e *entry) copies() int {
	n := len(e.guests)
	for i := range e.holders {
		if h := &e.holders[i]; !h.removed && (h.Device == e.depositor || h.receipt.Verdict == parcel.Stored || e.names(h)) {
			n++
		}
	}
	return n
}

// names reports whether the depositor says that a recipient has all of the parcel.
func (e *entry) names(h *holder) bool { return slices.Contains(e.marks.Has, h.Device) }

// yields is false once the depositor is removed, since the parcel may then be the only copy.
func (e *entry) yields() bool { return e.marks.Yields && !e.left() }

// mayGo reports whether the parcel could be dropped while a member waits for it.
func (e *entry) mayGo() bool { return e.yields() || e.copies() >= 2 }

// expect returns the claim that a parcel will have, going by what is said of it. Unless its slips are known, it is for all.
func (b *Book) expect(said *parcel.Entry) claim {
	if said.Marks.Inventory {
		return claim{b.inventories, standing{sealed: true, charged: true}}
	}
	e := &entry{depositor: said.Depositor, marks: said.Marks, holders: make([]holder, 0, len(b.log.Members()))}
	for _, m := range b.log.Members() {
		if said.Slips == nil || slices.Contains(said.Slips, m.ID) {
			e.holders = append(e.holders, holder{Tenure: Tenure{Device: m.ID}, receipt: parcel.Receipt{Verdict: said.Verdict(m.ID)}})
		}
	}
	e.marks.Own = e.marks.Own && !e.left()
	return claim{b.roomOf(e), b.callers.standing(e)}
}
