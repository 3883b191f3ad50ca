package causal

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
)

// maxLive bounds the memory of a checkpoint's sets, which can be many times their encoding.
const maxLive = 80 << 20

// Checkpoint says which versions are live at a frontier. It never changes once it
// has been given to a Log.
type Checkpoint struct {
	// ID covers the circle, the frontier and the two sets, but not the signatures.
	ID       ID
	Frontier Frontier
	Live     Set
	// Pending has the live versions that may never be whole.
	Pending Set
	Signers []Signer
}

// Signer is a device that computed a checkpoint.
type Signer struct {
	ID        circle.DeviceID
	Signature [ed25519.SignatureSize]byte
}

// NewCheckpoint returns a checkpoint that nobody has signed.
func NewCheckpoint(id circle.ID, f Frontier, live, pending Set) *Checkpoint {
	k := &Checkpoint{Frontier: f, Live: live, Pending: pending}
	k.ID = sha256.Sum256(k.appendBody(append([]byte("lockbox checkpoint 2\x00"), id[:]...)))
	return k
}

func (k *Checkpoint) appendBody(b []byte) []byte {
	return AppendSet(AppendSet(AppendFrontier(b, k.Frontier), k.Live), k.Pending)
}

func (k *Checkpoint) signed() []byte {
	return append([]byte("lockbox checkpoint signed 2\x00"), k.ID[:]...)
}

// Sign adds a signature.
func (k *Checkpoint) Sign(key ed25519.PrivateKey) {
	k.Signers = append(k.Signers, Signer{circle.IDOf(key), [ed25519.SignatureSize]byte(ed25519.Sign(key, k.signed()))})
}

// SignedBy reports whether a device has signed k.
func (k *Checkpoint) SignedBy(id circle.DeviceID) bool {
	return slices.ContainsFunc(k.Signers, func(s Signer) bool { return s.ID == id })
}

// Dead returns the dots that k covers and does not list.
func (k *Checkpoint) Dead() Set { return k.Frontier.Dots().Minus(k.Live) }

// Includes reports whether k says all that other does.
func (k *Checkpoint) Includes(other *Checkpoint) bool {
	return k.Frontier.Dots().Includes(other.Frontier.Dots()) && len(k.Live.Intersect(other.Dead())) == 0
}

// Append encodes k.
func (k *Checkpoint) Append(b []byte) []byte {
	return compact.AppendList(k.appendBody(b), k.Signers, func(b []byte, s Signer) []byte {
		return append(append(b, s.ID[:]...), s.Signature[:]...)
	})
}

// ParseCheckpoint decodes untrusted bytes, and checks that one device or two
// different ones have signed them.
func ParseCheckpoint(id circle.ID, b []byte) (*Checkpoint, error) {
	r := compact.NewReader(b)
	k := NewCheckpoint(id, ReadFrontier(r), readSet(r, maxLive), readSet(r, maxLive))
	k.Signers = compact.ReadList(r, func(r *compact.Reader) Signer {
		return Signer{circle.DeviceID(r.Fixed(len(circle.DeviceID{}))), [ed25519.SignatureSize]byte(r.Fixed(ed25519.SignatureSize))}
	})
	if n := len(k.Signers); r.Finish() != nil || n == 0 || n > 2 || n == 2 && k.Signers[0].ID == k.Signers[1].ID ||
		!k.Frontier.Dots().Includes(k.Live) || !k.Live.Includes(k.Pending) {
		return nil, errors.New("a checkpoint is malformed")
	}
	for _, s := range k.Signers {
		if !ed25519.Verify(s.ID[:], k.signed(), s.Signature[:]) {
			return nil, errors.New("a checkpoint has a false signature")
		}
	}
	return k, nil
}
