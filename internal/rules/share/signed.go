package share

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"

	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/base/must"
)

const formatVersion = 1

// A Statement is one of the things that this package signs.
type Statement interface {
	Ticket | Locked | Account | Restoration | Mark | Consent | Pass | Word | Proof | Approval
	domain() string
	signer() [32]byte
}

// Signed is a statement's version, its CBOR and its signature.
type Signed[T Statement] []byte

// Sign signs a statement with the key that it names.
func Sign[T Statement](s T, key ed25519.PrivateKey) Signed[T] {
	body := append([]byte{formatVersion}, must.Get(cbor.Marshal(s))...)
	return append(body, ed25519.Sign(key, append([]byte(s.domain()), body...))...)
}

var errSignature = errors.New("its signature is bad")

// Open checks the statement against the key that it names. The caller must
// check that this key has the right to make it.
func (data Signed[T]) Open() (T, error) {
	s, err := data.Peek()
	if err != nil {
		return s, err
	}
	cut, key := len(data)-ed25519.SignatureSize, s.signer()
	if !ed25519.Verify(key[:], append([]byte(s.domain()), data[:cut]...), data[cut:]) {
		return *new(T), fmt.Errorf("%s: %w", reflect.TypeFor[T]().Name(), errSignature)
	}
	return s, nil
}

// Peek is Open for a statement that has been checked before.
func (data Signed[T]) Peek() (s T, err error) {
	if len(data) <= ed25519.SignatureSize || data[0] != formatVersion || cbor.Unmarshal(data[1:len(data)-ed25519.SignatureSize], &s) != nil {
		return *new(T), fmt.Errorf("%s: it is malformed, or from a newer Lockbox", reflect.TypeFor[T]().Name())
	}
	return s, nil
}
