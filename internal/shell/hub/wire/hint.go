package wire

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"lockbox/internal/rules/circle"
)

// hintMark starts a Hint, which is offered among the protocols and never chosen.
const hintMark = "lockbox-hint/"

// A Hint lets a hub pick a device out of a crowd before the handshake. It travels
// in the clear, and is new each time: without the device's Alias, no two can be
// told to come from one device.
type Hint struct{ nonce, tag [8]byte }

// An Alias is what a device's hints are made from.
type Alias [32]byte

// AliasOf returns the alias of a device in a circle.
func AliasOf(c circle.ID, device circle.DeviceID) Alias {
	return sha256.Sum256(slices.Concat([]byte("lockbox hint 1\x00"), c[:], device[:]))
}

func (a Alias) tag(nonce [8]byte) [8]byte {
	var input [len(a) + len(nonce)]byte
	copy(input[copy(input[:], a[:]):], nonce[:])
	sum := sha256.Sum256(input[:])
	return [8]byte(sum[:])
}

// hint returns a new hint, as it is sent.
func (a Alias) hint() string {
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // It never fails.
	tag := a.tag(nonce)
	return hintMark + hex.EncodeToString(slices.Concat(nonce[:], tag[:]))
}

// FindHint returns the hint in a client's first TLS record, if it has one.
func FindHint(record []byte) (Hint, bool) {
	var raw [16]byte
	_, text, _ := bytes.Cut(record, []byte(hintMark))
	n, _ := hex.Decode(raw[:], text[:min(len(text), 2*len(raw))]) // What is malformed is short.
	return Hint{[8]byte(raw[:8]), [8]byte(raw[8:])}, n == len(raw)
}

// From reports whether the hint was made from an alias.
func (h Hint) From(a Alias) bool { return a.tag(h.nonce) == h.tag }
