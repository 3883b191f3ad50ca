package circle

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/mlkem"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"lockbox/internal/rules/org"
)

const recordDomain = "lockbox record\x00"

// KEMSize is the length of an ML-KEM-768 with X25519 public key.
const KEMSize = mlkem.EncapsulationKeySize768 + 32

// RecordID is the hash of a record's body. It leaves the signatures out, so
// signing again cannot make a second record.
type RecordID [32]byte

func (id RecordID) String() string { return hex.EncodeToString(id[:]) }

// Kind says what a record does.
type Kind uint8

// The five kinds of record.
const (
	Found  Kind = 1 + iota // starts a circle: grants a device and an owner key
	Join                   // grants a device
	Leave                  // revokes its signer
	Evict                  // revokes a device
	Phrase                 // revokes the owner keys in its past and grants another
)

func (k Kind) String() string {
	if k < Found || k > Phrase {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"found", "join", "leave", "evict", "phrase"}[k-Found]
}

// Body is the signed part of a record. Fields that a kind does not use are zero.
type Body struct {
	Kind    Kind
	Circle  ID         // zero in a found record, whose hash it is
	Parents []RecordID // ascending
	Time    int64      // Unix seconds as the writer claims them, or 0; negated in a standby's join
	Subject DeviceID   // the device, or in a phrase record the new owner key
	Member  DeviceID   // the member who signs: a join's sponsor
	Owner   org.Key    // the owner key that signs
	Name    string     // of the device granted
	KEM     []byte     // of the device granted
	Cert    *org.Cert  // the signing admin's, or in a found record the enrolled user's
	// Rivals, ascending, sign a phrase record in place of an owner key when none is live.
	Rivals []org.Key
}

// A Record is a body with all its signatures. It is immutable.
type Record struct {
	Body
	ID RecordID

	raw []byte
}

// Marshal returns the record's bytes, which the caller must not change.
func (r *Record) Marshal() []byte { return r.raw }

// signers lists the keys that must sign, in the order of their signatures.
func (b *Body) signers() []org.Key {
	keys := make([]org.Key, 0, 3)
	if b.Kind != Evict && !b.revives() {
		keys = append(keys, org.Key(b.Subject))
	}
	if b.hasMember() {
		keys = append(keys, org.Key(b.Member))
	}
	if b.hasOwner() {
		keys = append(keys, b.Owner)
	}
	if b.Cert != nil {
		keys = append(keys, b.Cert.Key)
	}
	return append(keys, b.Rivals...)
}

func (b *Body) hasMember() bool { return b.Member != DeviceID{} }
func (b *Body) hasOwner() bool  { return b.Owner != org.Key{} }

func (b *Body) grantsDevice() bool { return b.Kind == Found || b.Kind == Join }

// isRequest reports whether b is a phrase record that no admin has approved yet.
func (b *Body) isRequest() bool {
	return b.Kind == Phrase && !b.hasOwner() && b.Cert == nil && b.Rivals == nil
}

// checkDraft is checkShape for a record that may yet gain an admin.
func (b *Body) checkDraft() error {
	if b.isRequest() {
		approved := *b
		approved.Cert = &org.Cert{Role: org.Admin}
		b = &approved
	}
	return b.checkShape()
}

// checkShape holds a body to the fields and signers that its kind calls for.
func (b *Body) checkShape() error {
	member, owner, cert := b.hasMember(), b.hasOwner(), b.Cert != nil
	by := func(role org.Role) bool { return cert && b.Cert.Role.Covers(role) }
	var signed bool
	switch b.Kind {
	case Found:
		signed = !member && owner && (!cert || b.Cert.Role == org.User)
	case Join:
		signed = member && owner && !cert && b.Member != b.Subject || !member && !owner && cert && b.Cert.Role.Covers(org.Admin) && b.ForStandby()
	case Leave:
		signed = !member && !owner && !cert
	case Evict:
		signed = member && owner && !cert || !member && !owner && by(org.Helpdesk)
	case Phrase:
		signed = member && (owner && !cert || !owner && by(org.Admin))
	}
	if b.Rivals != nil {
		signed = b.Kind == Phrase && member && !owner && !cert && len(b.Rivals) > 1 && len(b.Rivals) <= maxRivals
	}
	first := b.Kind == Found
	switch {
	case !signed:
		return fmt.Errorf("wrong signers for a %v record", b.Kind)
	case b.Subject == DeviceID{}:
		return errors.New("no subject")
	case first != (b.Circle == ID{}) || first != (len(b.Parents) == 0):
		return errors.New("every record but the first names its circle and parents")
	case len(b.Parents) > MaxParents || !ascending(b.Parents):
		return fmt.Errorf("parents must be at most %d, in ascending order", MaxParents)
	case !b.grantsDevice():
		if b.Name != "" || len(b.KEM) > 0 {
			return fmt.Errorf("a %v record has no name or encryption key", b.Kind)
		}
		return nil
	case len(b.KEM) != KEMSize:
		return errors.New("the device's encryption key has the wrong length")
	}
	return org.CheckName(b.Name)
}

func ascending(ids []RecordID) bool {
	for i := 1; i < len(ids); i++ {
		if Compare(ids[i-1], ids[i]) >= 0 {
			return false
		}
	}
	return true
}

func hashBody(body []byte) RecordID {
	h := sha256.New()
	h.Write([]byte(recordDomain))
	h.Write(body)
	return RecordID(h.Sum(nil))
}

// message returns what the signer of the given rank signs: the record's id.
// The exception is a forgotten phrase, which the new key and the member sign
// without the certificate, since they cannot know which admin will approve it.
func (b *Body) message(id RecordID, rank int) []byte {
	if b.Kind == Phrase && b.Cert != nil && rank < 2 {
		request := *b
		request.Cert = nil
		id = hashBody(request.encode())
	}
	return append([]byte(recordDomain), id[:]...)
}

// verify checks all that needs no other record and that decoding left out.
func (r *Record) verify() error {
	signers := r.signers()
	sigs := r.raw[len(r.raw)-len(signers)*ed25519.SignatureSize:]
	for i, key := range signers {
		if !ed25519.Verify(key[:], r.message(r.ID, i), sigs[i*ed25519.SignatureSize:][:ed25519.SignatureSize]) {
			return fmt.Errorf("the signature of %.8s is missing or wrong", key)
		}
	}
	if r.Cert != nil {
		if err := r.Cert.Verify(); err != nil {
			return err
		}
	}
	if r.grantsDevice() {
		if err := checkKEM(r.KEM); err != nil {
			return fmt.Errorf("the device's encryption key: %w", err)
		}
	}
	return nil
}

// checkKEM refuses a key that nothing can be wrapped for. One such member
// would stop every save in its circle.
func checkKEM(key []byte) error {
	if _, err := hpke.MLKEM768X25519().NewPublicKey(key); err != nil {
		return err
	}
	// A point of small order parses, and fails only when used.
	point, err := ecdh.X25519().NewPublicKey(key[mlkem.EncapsulationKeySize768:])
	if err != nil {
		return err
	}
	_, err = probeKey.ECDH(point)
	return err
}

// probeKey protects nothing. Any scalar shows up a point of small order.
var probeKey, _ = ecdh.X25519().NewPrivateKey(make([]byte, 32))
