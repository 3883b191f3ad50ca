package depot

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// Slips are stored apart from all else, in cells of one size that each name their
// device and carry their own check. So any cell can be blanked where it lies,
// which takes no room, and a cell that is torn harms no other.
//
//	device · KEM sum · part · payload · CRC-32C
//
// Part 0 is a slip: a capsule's id, a parcel's id and a wrap. The next are a capsule's id and a piece of it. See also guestPart.
const (
	tenureSize  = 32 + len(parcel.KEMSum{})
	payloadSize = len(parcel.ID{}) + len(capsuleID{}) + parcel.WrapSize
	pieceSize   = payloadSize - len(capsuleID{})
	cellSize    = tenureSize + 1 + payloadSize + crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type capsuleID [16]byte

type capsule struct {
	id    capsuleID
	data  *parcel.Capsule
	users int
}

// idOf covers the tenure, so that no two devices' slips share a capsule's cells.
func idOf(t Tenure, c *parcel.Capsule) capsuleID {
	h := sha256.New()
	h.Write(t.Device[:])
	h.Write(t.KEM[:])
	h.Write(c[:])
	return capsuleID(h.Sum(nil))
}

func (b *Book) addSlip(e *entry, h *holder, s parcel.Slip) {
	fresh := b.holdSlip(h, idOf(h.Tenure, s.Capsule), s)
	b.changes.Slips = appendSlip(b.changes.Slips, e, h, fresh)
}

// holdSlip reports whether the slip's capsule is new to the book.
func (b *Book) holdSlip(h *holder, id capsuleID, s parcel.Slip) (fresh bool) {
	if fresh = b.capsules[id] == nil; fresh {
		b.capsules[id] = &capsule{id: id, data: s.Capsule}
		b.weight += capsuleWeight
	}
	h.capsule, h.wrap = b.capsules[id], s.Wrap
	h.capsule.users++
	return fresh
}

func (b *Book) dropSlip(h *holder) {
	if h.capsule == nil {
		return
	}
	if h.capsule.users--; h.capsule.users == 0 {
		delete(b.capsules, h.capsule.id)
		b.weight -= capsuleWeight
	}
	h.capsule, h.wrap = nil, [parcel.WrapSize]byte{}
}

func (h *holder) slip() parcel.Slip {
	return parcel.Slip{To: h.Device, Capsule: h.capsule.data, Wrap: h.wrap}
}

func appendSlip(b []byte, e *entry, h *holder, withCapsule bool) []byte {
	for at := 0; withCapsule && at < parcel.CapsuleSize; at += pieceSize {
		var piece [pieceSize]byte
		copy(piece[:], h.capsule.data[at:])
		b = appendCell(b, h.Tenure, byte(1+at/pieceSize), h.capsule.id[:], piece[:])
	}
	return appendCell(b, h.Tenure, 0, h.capsule.id[:], e.id[:], h.wrap[:])
}

func appendCell(b []byte, t Tenure, part byte, payload ...[]byte) []byte {
	start := len(b)
	b = append(append(append(b, t.Device[:]...), t.KEM[:]...), part)
	for _, field := range payload {
		b = append(b, field...)
	}
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

type cell []byte

func (c cell) tenure() Tenure { return Tenure{circle.DeviceID(c), parcel.KEMSum(c[32:])} }

func (c cell) sound() bool {
	return len(c) == cellSize && binary.BigEndian.Uint32(c[cellSize-crc32.Size:]) == crc32.Checksum(c[:cellSize-crc32.Size], castagnoli)
}

func (c cell) blank() bool { return !slices.ContainsFunc(c, func(b byte) bool { return b != 0 }) }

// Erase blanks, in some Changes.Slips, all that belongs to the ended tenures or may do.
// It changes no other byte, and reports whether it changed any.
func Erase(slips []byte, ended []Tenure) (changed bool) {
	for c := range slices.Chunk(cell(slips), cellSize) {
		if c.sound() && slices.Contains(ended, c.tenure()) || !c.sound() && !c.blank() {
			clear(c)
			changed = true
		}
	}
	return changed
}

// Mend takes, for each unsound cell of some Changes.Slips, that of an equally long copy if it is sound there.
func Mend(slips, twin []byte) {
	for at := 0; at+cellSize <= len(slips); at += cellSize {
		if ours, theirs := cell(slips[at:][:cellSize]), cell(twin[at:][:cellSize]); !ours.sound() && theirs.sound() {
			copy(ours, theirs)
		}
	}
}

// Holders returns the tenures of which some Changes.Slips has anything.
func Holders(slips []byte) (tenures []Tenure) {
	for c := range slices.Chunk(cell(slips), cellSize) {
		if len(c) >= tenureSize && !c.blank() && !slices.Contains(tenures, c.tenure()) {
			tenures = append(tenures, c.tenure())
		}
	}
	return tenures
}

// loadSlips gives the entries those of their slips that are whole.
func (b *Book) loadSlips(slips []byte) {
	const payload = tenureSize + 1 + len(capsuleID{})
	pieced := map[capsuleID]*parcel.Capsule{}
	for c := range slices.Chunk(cell(slips), cellSize) {
		if !c.sound() {
			continue
		} else if c[tenureSize] == guestPart {
			b.loadGuest(c)
			continue
		}
		part, id := int(c[tenureSize]), capsuleID(c[tenureSize+1:])
		if pieced[id] == nil {
			pieced[id] = new(parcel.Capsule)
		}
		if part > 0 {
			copy(pieced[id][min((part-1)*pieceSize, parcel.CapsuleSize):], c[payload:][:pieceSize])
		} else if e := b.parcels[parcel.ID(c[payload:])]; e != nil && !e.gone {
			h := e.holder(c.tenure().Device)
			if h != nil && h.capsule == nil && !e.excuses(h) && (b.capsules[id] != nil || idOf(h.Tenure, pieced[id]) == id) {
				b.holdSlip(h, id, parcel.Slip{Capsule: pieced[id], Wrap: [parcel.WrapSize]byte(c[payload+len(e.id):])})
			}
		}
	}
}
