// Package org holds what an organisation's root key signs: certificates for
// admins and users, the list of hubs, and notices. Nothing here does I/O or
// reads a clock.
//
// Parsing checks a statement's signatures against the root key that the
// statement itself names. The caller must compare that root with the one it
// trusts.
package org

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"
)

const formatVersion = 1

// MaxName is the longest name, in bytes, of a device, person, hub or organisation.
const MaxName = 255

// ErrNewer means that a later version of Lockbox wrote the data.
var ErrNewer = errors.New("written by a newer version of Lockbox: upgrade to read it")

var errMalformed = errors.New("malformed")

// Key is an Ed25519 public key.
type Key [ed25519.PublicKeySize]byte

// NewKey returns a private key from the system's randomness.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // The system's source never fails.
	return key
}

// KeyOf returns the public half of a key.
func KeyOf(private ed25519.PrivateKey) Key { return Key(private[ed25519.SeedSize:]) }

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// CheckName refuses a name that is empty, too long or unfit to print.
func CheckName(name string) error {
	switch {
	case name == "" || len(name) > MaxName:
		return fmt.Errorf("a name must have 1 to %d bytes", MaxName)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the name %q must be UTF-8 text with no control characters", name)
	}
	return nil
}

// sign appends a signature to body. The domain keeps one kind of statement
// from passing as another.
func sign(key ed25519.PrivateKey, domain string, body []byte) []byte {
	return slices.Concat(body, ed25519.Sign(key, append([]byte(domain), body...)))
}

// verify checks the output of sign, which must be long enough to be one.
func verify(key Key, domain string, signed []byte) error {
	cut := len(signed) - ed25519.SignatureSize
	if !ed25519.Verify(key[:], append([]byte(domain), signed[:cut]...), signed[cut:]) {
		return errors.New("bad signature")
	}
	return nil
}

func readVersion(s *cryptobyte.String) error {
	var v uint8
	switch {
	case !s.ReadUint8(&v) || v == 0:
		return errMalformed
	case v > formatVersion:
		return ErrNewer
	}
	return nil
}

func addName(b *cryptobyte.Builder, name string) {
	b.AddUint8(uint8(len(name)))
	b.AddBytes([]byte(name))
}

func readName(s *cryptobyte.String, name *string) bool {
	var text cryptobyte.String
	ok := s.ReadUint8LengthPrefixed(&text)
	*name = string(text)
	return ok && CheckName(*name) == nil
}

func addNested(b *cryptobyte.Builder, data []byte) {
	b.AddUint16LengthPrefixed(func(b *cryptobyte.Builder) { b.AddBytes(data) })
}
