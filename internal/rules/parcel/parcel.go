// Package parcel seals what a member leaves at a depot, and encodes the frames
// that the two exchange. It does no I/O. docs/formats/depot.md has the bytes.
//
//	head   who left it and for whom, the hashes of all below, a sealed label → the parcel's id
//	body   sealed under the same fresh key as the label
//	list   the chunks that the depot must hold with it; no member is sent this
//	slips  the key, wrapped for one member each
//
// A head is signed, and can be checked and its label read without the rest.
package parcel

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

// Limits on one parcel. Its list of chunks is bounded only by the depot's quota.
const (
	MaxLabel      = 256 << 10
	MaxBody       = 3 << 20
	MaxBases      = 1024
	MaxRecipients = circle.MaxHeard

	maxHeads  = circle.MaxStanding
	format    = 1
	headLabel = "lockbox parcel 1\x00"
)

// ErrTooLarge reports a parcel that passes one of the limits.
var ErrTooLarge = errors.New("the parcel is too large")

// ID is the hash of a head without its signature. It differs each time that the
// same contents are sealed, even with the same source of randomness.
type ID [32]byte

func (id ID) String() string { return hex.EncodeToString(id[:8]) }

// A Recipient is a member for which the depositor made a slip.
type Recipient struct {
	Device circle.DeviceID
	KEM    KEMSum
	slip   [16]byte
}

// A KEMSum tells the keys of a device's tenures apart.
type KEMSum [8]byte

// SumKEM returns the KEMSum of a device's public key.
func SumKEM(kem []byte) KEMSum {
	sum := sha256.Sum256(kem)
	return KEMSum(sum[:])
}

// A Parcel is a head that its depositor has signed, and perhaps the body.
type Parcel struct {
	ID         ID
	Circle     circle.ID
	Depositor  circle.DeviceID
	Heads      []circle.RecordID // of the depositor's log
	Recipients []Recipient       // ascending, and the depositor is one
	Bases      []ID              // earlier parcels whose chunks must stay while this one does

	listSum, bodySum [32]byte
	label, body      []byte
}

// Parse decodes a parcel or a head alone. It checks the signature, and any body
// against the head, but not that the signer is a member. The result aliases b.
func Parse(b []byte) (*Parcel, error) {
	outer := compact.NewReader(b)
	head, signature := outer.Bytes(), outer.Fixed(ed25519.SignatureSize)
	r := compact.NewReader(head)
	if version := r.Byte(); r.OK() && version != format {
		return nil, fmt.Errorf("the parcel has format %d, and this Lockbox reads %d: upgrade it", version, format)
	}
	p := &Parcel{
		ID: idOf(head), Circle: readID[circle.ID](r), Depositor: readID[circle.DeviceID](r),
		Heads:      readIDs[circle.RecordID](r, maxHeads),
		Recipients: readUpTo(r, MaxRecipients, readRecipient),
		Bases:      readIDs[ID](r, MaxBases),
		listSum:    readID[[32]byte](r), bodySum: readID[[32]byte](r),
		label: r.BytesUpTo(MaxLabel + tagSize), body: outer.Rest(),
	}
	switch {
	case r.Finish() != nil || !outer.OK() || !p.wellAddressed():
		return nil, fmt.Errorf("parcel: %w", compact.ErrMalformed)
	case len(p.body) > MaxBody+tagSize:
		return nil, ErrTooLarge
	case len(p.body) > 0 && sha256.Sum256(p.body) != p.bodySum:
		return nil, errors.New("the parcel's body does not match its head")
	case !ed25519.Verify(p.Depositor[:], signed(p.ID), signature):
		return nil, errors.New("the parcel is not signed by its depositor")
	}
	return p, nil
}

func (p *Parcel) wellAddressed() bool {
	for i := 1; i < len(p.Recipients); i++ {
		if circle.Compare(p.Recipients[i-1].Device, p.Recipients[i].Device) >= 0 {
			return false
		}
	}
	return slices.ContainsFunc(p.Recipients, func(r Recipient) bool { return r.Device == p.Depositor })
}

func (p *Parcel) appendHead(b []byte) []byte {
	b = appendID(appendID(append(b, format), p.Circle), p.Depositor)
	b = appendIDs(b, p.Heads)
	b = compact.AppendList(b, p.Recipients, func(b []byte, r Recipient) []byte {
		return append(append(appendID(b, r.Device), r.KEM[:]...), r.slip[:]...)
	})
	b = appendID(appendID(appendIDs(b, p.Bases), p.listSum), p.bodySum)
	return compact.AppendBytes(b, p.label)
}

func readRecipient(r *compact.Reader) Recipient {
	return Recipient{readID[circle.DeviceID](r), KEMSum(r.Fixed(8)), [16]byte(r.Fixed(16))}
}

func idOf(head []byte) ID { return sha256.Sum256(append([]byte(headLabel), head...)) }

func signed(id ID) []byte { return append([]byte(headLabel), id[:]...) }

// Head returns the part of a parcel's bytes that is its signed head.
func Head(b []byte) []byte {
	r := compact.NewReader(b)
	r.Bytes()
	r.Fixed(ed25519.SignatureSize)
	return b[:len(b)-r.Len()]
}

// Whole reports whether p has its body, or never had one.
func (p *Parcel) Whole() bool { return len(p.body) > 0 || p.bodySum == [32]byte{} }

// IsNote reports whether p is only a label. For each of its recipients, a note
// replaces the earlier notes of the same depositor.
func (p *Parcel) IsNote() bool { return p.bodySum == [32]byte{} && len(p.Bases) == 0 && p.Lists(nil) }

// Lists reports whether chunks is p's list.
func (p *Parcel) Lists(chunks []content.ChunkID) bool { return sumList(chunks) == p.listSum }

func sumList(chunks []content.ChunkID) [32]byte {
	h := sha256.New()
	for i := range chunks {
		h.Write(chunks[i][:])
	}
	return [32]byte(h.Sum(nil))
}

// Issued reports whether s is a slip that the depositor made for p.
func (p *Parcel) Issued(s Slip) bool {
	return slices.ContainsFunc(p.Recipients, func(r Recipient) bool { return r.Device == s.To && r.slip == s.sum() })
}
