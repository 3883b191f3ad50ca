// Package share is the cryptography of the hub unlock policy, with no I/O.
// docs/formats/locking.md specifies it.
//
// A home's keys are sealed under its Share as well as under its local secret.
// Each of the circle's keepers holds a Piece, and two pieces give the share. A
// Ticket says who may ask for them, and carries the share sealed to the root
// key. A keeper's Account says when it gave its piece out.
package share

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"

	"github.com/cloudflare/circl/group"
	"github.com/cloudflare/circl/math/polynomial"
	"github.com/cloudflare/circl/secretsharing"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

// A Share is a scalar of ristretto255.
type Share [32]byte

func hashToScalar(use string, data []byte) group.Scalar {
	return group.Ristretto255.HashToScalar(data, []byte("lockbox/1 share "+use))
}

func encodeScalar(s group.Scalar) [32]byte { return [32]byte(must.Get(s.MarshalBinary())) }

func decodeScalar(b [32]byte) group.Scalar {
	s := group.Ristretto255.NewScalar()
	_ = s.UnmarshalBinary(b[:]) // Bad bytes give a wrong share, which opens nothing.
	return s
}

// Derive returns the share that a secret stands for.
func Derive(secret []byte) Share { return encodeScalar(hashToScalar("secret", secret)) }

// A Piece is what one hub holds of a share.
type Piece struct {
	_     struct{} `cbor:",toarray"`
	Whole bool     // Value is the share itself
	Value [32]byte
}

// Unsplit reports whether a list is too short for shares to be split. Every
// hub then has each accepted eviction, and so any one may give the share.
func Unsplit(list *org.HubList) bool { return len(list.Hubs) < keepers.Count }

// Needed returns how many hubs an unlock takes.
func Needed(list *org.HubList) int {
	if Unsplit(list) {
		return 1
	}
	return 2
}

// Piece returns a hub's piece. It is the same whenever it is made, and by
// whom, so pieces can be put back and moved one at a time.
func (s Share) Piece(list *org.HubList, hub org.Key) Piece {
	if Unsplit(list) {
		return Piece{Whole: true, Value: s}
	}
	line := polynomial.New([]group.Scalar{decodeScalar(s), hashToScalar("slope", s[:])})
	return Piece{Value: encodeScalar(line.Evaluate(hashToScalar("hub", hub[:])))}
}

// Combine returns the share that some pieces give and that fits. It tries every
// pair, so one lying hub spoils nothing.
func Combine(pieces map[org.Key]Piece, fits func(Share) bool) (Share, bool) {
	var points []secretsharing.Share
	for hub, p := range pieces {
		if p.Whole {
			if fits(p.Value) {
				return p.Value, true
			}
			continue
		}
		point := secretsharing.Share{ID: hashToScalar("hub", hub[:]), Value: decodeScalar(p.Value)}
		for _, other := range points {
			if s, err := secretsharing.Recover(1, []secretsharing.Share{point, other}); err == nil && fits(encodeScalar(s)) {
				return encodeScalar(s), true
			}
		}
		points = append(points, point)
	}
	return Share{}, false
}

// ErrWrongKey reports that a box does not open.
var ErrWrongKey = errors.New("the share does not open this home")

func box(secret []byte, use string) cipher.AEAD {
	key := must.Get(hkdf.Key(sha256.New, secret, nil, "lockbox/1 share "+use, 32))
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key))))
}

// Seal encrypts a home's keys.
func (s Share) Seal(plain []byte) []byte { return box(s[:], "keys").Seal(nil, nil, plain, nil) }

// Open reverses Seal.
func (s Share) Open(sealed []byte) ([]byte, error) {
	plain, err := box(s[:], "keys").Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, ErrWrongKey
	}
	return plain, nil
}

// Wrap encrypts the share itself under a secret, and binds it to a header,
// with which the result begins.
func (s Share) Wrap(secret, header []byte) []byte {
	return box(secret, "allowance").Seal(bytes.Clone(header), nil, s[:], header)
}

// Unwrap reverses Wrap.
func Unwrap(secret, header, rest []byte) (Share, error) {
	plain, err := box(secret, "allowance").Open(nil, nil, rest, header)
	if err != nil || len(plain) != len(Share{}) {
		return Share{}, ErrWrongKey
	}
	return Share(plain), nil
}
