package depot

// A guest is a member that has stored a parcel of which it is no recipient: a newcomer, to which another
// has given the key. It counts as a copy, and is never waited for.
//
// Its receipt lies in a cell among the slips. So it is erased with them, and 0.3.1 reads past it.

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// guestPart marks such a cell, whose payload is a parcel's id, a signature and a term.
const guestPart = 255

type guest struct {
	Tenure
	signature [ed25519.SignatureSize]byte
	term      uint32 // how often the device had been removed before, since it may join again with the same keys
}

func (g guest) receipt() parcel.Receipt {
	return parcel.Receipt{Device: g.Device, Verdict: parcel.Stored, Signature: g.signature}
}

func (b *Book) term(device circle.DeviceID) (term uint32) {
	for _, removed := range b.removals {
		if removed == device {
			term++
		}
	}
	return term
}

// hosts reports whether a device could be a guest. One that has been a recipient cannot, or a receipt from before its removal would count again.
func (e *entry) hosts(device circle.DeviceID) bool {
	return !e.note && !e.marks.Inventory && !slices.ContainsFunc(e.holders, func(h holder) bool { return h.Device == device })
}

func (e *entry) hasGuest(device circle.DeviceID) bool {
	return slices.ContainsFunc(e.guests, func(g guest) bool { return g.Device == device })
}

// takeGuest reports whether a receipt was a guest's, sound and new.
func (b *Book) takeGuest(e *entry, r parcel.Receipt) bool {
	d, _ := b.log.Device(r.Device)
	if r.Verdict != parcel.Stored || d.State != circle.Member || !e.hosts(r.Device) || e.hasGuest(r.Device) || !r.Covers(e.id) {
		return false
	}
	g := guest{Tenure{r.Device, parcel.SumKEM(d.KEM)}, r.Signature, b.term(r.Device)}
	e.guests, b.weight = append(e.guests, g), b.weight+holderWeight
	b.changes.Slips = appendGuest(b.changes.Slips, e, g)
	return true
}

// dismissGuests reports whether any has been removed.
func (b *Book) dismissGuests(e *entry) bool {
	had := len(e.guests)
	e.guests = slices.DeleteFunc(e.guests, func(g guest) bool { return slices.Contains(b.ended, g.Tenure) || b.term(g.Device) > g.term })
	b.weight -= holderWeight * int64(had-len(e.guests))
	return len(e.guests) < had
}

func appendGuest(slips []byte, e *entry, g guest) []byte {
	var rest [payloadSize - len(e.id) - len(g.signature)]byte
	binary.BigEndian.PutUint32(rest[:], g.term)
	return appendCell(slips, g.Tenure, guestPart, e.id[:], g.signature[:], rest[:])
}

func (b *Book) loadGuest(c cell) {
	payload := c[tenureSize+1:]
	e, rest := b.parcels[parcel.ID(payload)], payload[len(parcel.ID{}):]
	if e == nil {
		return
	}
	b.weight -= e.weight()
	g := guest{c.tenure(), [ed25519.SignatureSize]byte(rest), binary.BigEndian.Uint32(rest[ed25519.SignatureSize:])}
	e.guests = append(slices.DeleteFunc(e.guests, func(earlier guest) bool { return earlier.Device == g.Device }), g)
	b.weight += e.weight()
}
