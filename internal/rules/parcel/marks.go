package parcel

import (
	"bytes"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

// Marks are what a depositor tells the depot of a parcel's room and worth. Each is a tiny chunk with
// fixed bytes in the parcel's signed list, which a hub of 0.3.1 holds like any other.
// A lie can only lower the liar's own parcel.
type Marks struct {
	// Own puts it in its depositor's own room, and not in the shared one.
	Own bool
	// Yields lets it give way with one copy, while its depositor is a member.
	Yields bool
	// Has names the other members that have all of it. They count as copies, and it does not wait for them.
	Has []circle.DeviceID
	// KeptFor names members that have asked for it. While one waits, it gives way to no other copy.
	KeptFor []circle.DeviceID

	// Inventory makes it a part of one, for which only Yields counts: its depositor may withdraw it. A Listing has only the first of these.
	Inventory bool
	// Complete says that the series now has all the names. Fetching says that the depositor still needs
	// content from others' inventories, and Alone that it is the circle's only member.
	Complete, Fetching, Alone bool
}

const markLabel = "lockbox mark 1\x00"

// MaxMark is the size of the longest mark.
const MaxMark = uint32(len(markLabel) + 1 + len(circle.DeviceID{}))

const (
	markOwn = 1 + iota
	markYields
	markHas
	markKeptFor
	markShared
	markInventory
	markComplete
	markFetching
	markAlone
)

func markChunk(kind byte, device []byte) *Chunk {
	data := slices.Concat([]byte(markLabel), []byte{kind}, device)
	return &Chunk{ID: content.HashChunk(data), Data: data}
}

// Chunks returns the marks, of which the first names the room. They are sent unasked and in this order
// before a parcel's chunks, and hold for all that follow on that lane until the next marks.
func (m Marks) Chunks() []*Chunk {
	room := byte(markShared)
	if m.Inventory {
		room = markInventory
	} else if m.Own {
		room = markOwn
	}
	chunks := []*Chunk{markChunk(room, nil)}
	for _, kind := range [...]byte{markYields, markComplete, markFetching, markAlone} {
		if *m.flag(kind) {
			chunks = append(chunks, markChunk(kind, nil))
		}
	}
	for _, d := range m.Has {
		chunks = append(chunks, markChunk(markHas, d[:]))
	}
	for _, d := range m.KeptFor {
		chunks = append(chunks, markChunk(markKeptFor, d[:]))
	}
	return chunks
}

// Add reports whether a chunk's bytes are a mark, and if so adds that. One that names a room starts afresh.
func (m *Marks) Add(data []byte) bool {
	rest, ok := bytes.CutPrefix(data, []byte(markLabel))
	if !ok || len(rest) == 0 {
		return false
	}
	kind, device := rest[0], rest[1:]
	named := len(device) == len(circle.DeviceID{})
	switch {
	case len(device) == 0 && (kind == markOwn || kind == markShared || kind == markInventory):
		*m = Marks{Own: kind == markOwn, Inventory: kind == markInventory}
	case len(device) == 0 && m.flag(kind) != nil:
		*m.flag(kind) = true
	case named && kind == markHas:
		m.Has = withDevice(m.Has, circle.DeviceID(device))
	case named && kind == markKeptFor:
		m.KeptFor = withDevice(m.KeptFor, circle.DeviceID(device))
	default:
		return false
	}
	return true
}

// flag returns the field of a mark that names neither a room nor a device, or nil.
func (m *Marks) flag(kind byte) *bool {
	switch kind {
	case markYields:
		return &m.Yields
	case markComplete:
		return &m.Complete
	case markFetching:
		return &m.Fetching
	case markAlone:
		return &m.Alone
	}
	return nil
}

func withDevice(devices []circle.DeviceID, d circle.DeviceID) []circle.DeviceID {
	if len(devices) == MaxRecipients || slices.Contains(devices, d) {
		return devices
	}
	return append(slices.Clip(devices), d)
}

// Rooms are the bytes that a depot would take from one member, by what they are worth. They count
// a parcel's own bytes and its chunks, but not chunks that stay in that room anyway.
type Rooms struct {
	// Own and OwnYielding are for parcels with one copy in the member's own room.
	Own, OwnYielding int64
	// Sealed and Yielding are the same in the shared room.
	Sealed, Yielding int64
	// For has each other member.
	For []CopyRoom
	// Cramped says that the disk sets these, and not the quota, so another keeper may have more room.
	Cramped bool
}

// A CopyRoom is the room for copies that wait for one member.
type CopyRoom struct {
	Device     circle.DeviceID
	Bytes, Own int64 // in the shared room, and in the caller's own
	// Called is the time of the member's latest note, in Unix nanoseconds. It is zero if the depot knows of none.
	Called int64
}

// Of returns the room for a parcel with some marks and recipients.
func (r *Rooms) Of(m Marks, recipients []circle.DeviceID) (room int64) {
	pick := func(own, shared int64) int64 {
		if m.Own {
			return own
		}
		return shared
	}
	if len(m.Has) == 0 && m.Yields {
		return pick(r.OwnYielding, r.Yielding)
	} else if len(m.Has) == 0 {
		return pick(r.Own, r.Sealed)
	}
	for _, c := range r.For {
		if slices.Contains(recipients, c.Device) && !slices.Contains(m.Has, c.Device) {
			room = max(room, pick(c.Own, c.Bytes))
		}
	}
	return room
}
