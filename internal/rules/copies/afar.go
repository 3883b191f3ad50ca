package copies

import (
	"crypto/ed25519"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A Nonce ties a Statement to one Query. No clock or counter could, since a disk may be put back.
type Nonce [16]byte

// A Query asks the members that a device cannot reach which of some versions they hold.
type Query struct {
	Asker    circle.DeviceID
	Nonce    Nonce
	Versions causal.Set
}

// NewQuery asks for as many of some versions as fit a frame.
func NewQuery(asker circle.DeviceID, nonce Nonce, versions causal.Set) Query {
	return Query{asker, nonce, versions.Head(most)}
}

// Append encodes q.
func (q Query) Append(b []byte) []byte {
	return causal.AppendSet(append(append(b, q.Asker[:]...), q.Nonce[:]...), q.Versions)
}

// ReadQuery decodes a Query.
func ReadQuery(r *compact.Reader) Query {
	return Query{circle.DeviceID(r.Fixed(len(circle.DeviceID{}))), Nonce(r.Fixed(len(Nonce{}))), causal.ReadSet(r)}
}

// A Statement is a member's answer: the Query with only the versions that it holds. It is signed, so
// that whoever carries it cannot make up a copy.
type Statement struct {
	Held      Query
	Signer    circle.DeviceID
	Signature [ed25519.SignatureSize]byte
}

func (s Statement) signed(epoch circle.Epoch) []byte {
	return s.Held.Append(append([]byte("lockbox copies held 4\x00"), epoch[:]...))
}

// State answers a Query.
func (b *Book) State(q Query, epoch circle.Epoch, key ed25519.PrivateKey) Statement {
	held := q.Versions.Intersect(b.Content).Minus(b.Blocked)
	s := Statement{Held: NewQuery(q.Asker, q.Nonce, held), Signer: circle.IDOf(key)}
	s.Signature = [ed25519.SignatureSize]byte(ed25519.Sign(key, s.signed(epoch)))
	return s
}

// Answers reports whether the signer made s for that very Query.
func (s Statement) Answers(q Query, epoch circle.Epoch) bool {
	quotes := s.Held.Asker == q.Asker && s.Held.Nonce == q.Nonce && q.Versions.Includes(s.Held.Versions)
	return quotes && ed25519.Verify(s.Signer[:], s.signed(epoch), s.Signature[:])
}

// Append encodes s.
func (s Statement) Append(b []byte) []byte {
	return append(append(s.Held.Append(b), s.Signer[:]...), s.Signature[:]...)
}

// ReadStatement decodes a Statement.
func ReadStatement(r *compact.Reader) Statement {
	s := Statement{Held: ReadQuery(r), Signer: circle.DeviceID(r.Fixed(len(circle.DeviceID{})))}
	s.Signature = [ed25519.SignatureSize]byte(r.Fixed(ed25519.SignatureSize))
	return s
}
