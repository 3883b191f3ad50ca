package parcel

import (
	"crypto/ed25519"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

// A Verdict is what a member has done with a parcel. A greater one replaces a lesser.
type Verdict uint8

const (
	// Skimmed says that it has the headers and does not mean to take all the content.
	// The parcel stays until two members have stored it.
	Skimmed Verdict = 1 + iota
	// Refused says that it will never take the parcel.
	Refused
	// Stored says that the headers and the content are durable with it.
	Stored
	// Discarded drops the parcel for all members. It counts if the depositor has been removed,
	// and from the depositor itself while the parcel yields or has two copies.
	Discarded
)

// A Receipt is a member's verdict on one parcel. It is signed, so that one
// keeper cannot make the others drop a parcel.
type Receipt struct {
	Device    circle.DeviceID
	Verdict   Verdict
	Signature [ed25519.SignatureSize]byte
}

// NewRelease returns the frame that gives the signer's verdict on a parcel.
func NewRelease(signer ed25519.PrivateKey, id ID, v Verdict) *Release {
	return &Release{ID: id, Receipt: Receipt{circle.IDOf(signer), v, [ed25519.SignatureSize]byte(ed25519.Sign(signer, v.on(id)))}}
}

// Covers reports whether r is its device's word on that parcel.
func (r Receipt) Covers(id ID) bool {
	return ed25519.Verify(r.Device[:], r.Verdict.on(id), r.Signature[:])
}

func (v Verdict) on(id ID) []byte {
	return append(appendID([]byte("lockbox parcel receipt 1\x00"), id), byte(v))
}

func appendReceipt(b []byte, r Receipt) []byte {
	return append(append(appendID(b, r.Device), byte(r.Verdict)), r.Signature[:]...)
}

func readReceipt(r *compact.Reader) Receipt {
	return Receipt{readID[circle.DeviceID](r), Verdict(r.UpTo(uint64(Discarded))), [ed25519.SignatureSize]byte(r.Fixed(ed25519.SignatureSize))}
}
