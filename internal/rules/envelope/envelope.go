package envelope

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

const (
	format = 1 // of a table

	commitmentSize = 32
	nonceSize      = 12
	tagSize        = 16
	// Sealed Meta is padded to a multiple of this, to blur the length of names.
	metaPadding = 32
)

// ErrNewerFormat reports data written by a later release.
var ErrNewerFormat = errors.New("written by a newer Lockbox: upgrade this one")

var errWrongKey = errors.New("the version does not open with its key")

// Envelope is a version as it is stored and sent. Its fields alias the bytes
// that it was parsed from. A stub or a strike has no Body and no Wraps.
type Envelope struct {
	Header []byte
	Proof  []byte
	Body   []byte
	Wraps  []byte
}

// Append encodes e.
func (e Envelope) Append(b []byte) []byte {
	for _, field := range [...][]byte{e.Header, e.Proof, e.Body, e.Wraps} {
		b = compact.AppendBytes(b, field)
	}
	return b
}

// Parse splits an encoded envelope. It checks nothing inside the parts.
func Parse(b []byte) (Envelope, error) {
	r := compact.NewReader(b)
	e := Envelope{Header: r.Bytes(), Proof: r.Bytes(), Body: r.Bytes(), Wraps: r.Bytes()}
	if err := r.Finish(); err != nil {
		return Envelope{}, fmt.Errorf("envelope: %w", err)
	}
	return e, nil
}

// IsStub reports whether only the signed header is left of e.
func (e Envelope) IsStub() bool { return len(e.Body) == 0 }

// Stub returns e without its sealed part.
func (e Envelope) Stub() Envelope { return Envelope{Header: e.Header, Proof: e.Proof} }

// Seal makes the header and, unless h is a strike, the body of a version, and sets
// its ID. The caller goes on to Sign and Wrap the result, and encrypts nothing
// more under key.
func Seal(id circle.ID, h *causal.Signed, m *folder.Meta, key content.Key, rand io.Reader) (Envelope, error) {
	if len(h.Replaces) > causal.MaxRefs || len(h.Needs) > causal.MaxRefs {
		return Envelope{}, fmt.Errorf("a version may name at most %d others", causal.MaxRefs)
	} else if h.Strike {
		return Envelope{Header: h.Encode(id)}, nil
	}
	aead, commitment := bodyKeys(key)
	plain := append(folder.AppendMeta(make([]byte, 0, 256), m), 0x80)
	plain = append(plain, make([]byte, -len(plain)&(metaPadding-1))...)

	body := make([]byte, commitmentSize+nonceSize, commitmentSize+nonceSize+len(plain)+tagSize)
	copy(body, commitment[:])
	nonce := body[commitmentSize:]
	if _, err := io.ReadFull(rand, nonce); err != nil {
		return Envelope{}, fmt.Errorf("draw a nonce: %w", err)
	}
	body = aead.Seal(body, nonce, plain, nil)

	h.Body = sha256.Sum256(body)
	return Envelope{Header: h.Encode(id), Body: body}, nil
}

// ReadHeader fills h from e, and checks that any body is the one it names. It
// does not check the signature: see Verifier.
func (e Envelope) ReadHeader(id circle.ID, h *causal.Signed) error {
	if len(e.Header) > 0 && e.Header[0] > causal.Format {
		return ErrNewerFormat
	} else if err := h.Decode(id, e.Header); err != nil {
		return fmt.Errorf("version header: %w", err)
	} else if !e.IsStub() && (h.Strike || sha256.Sum256(e.Body) != h.Body) {
		return errors.New("the version's body does not match its header")
	}
	return nil
}

// Open unseals e's body into m, which is valid if there is no error.
func (e Envelope) Open(key content.Key, m *folder.Meta) error {
	plain, err := e.Unseal(key)
	if err != nil {
		return err
	}
	return folder.ParseMeta(plain, m)
}

// Unseal returns the plaintext of e's body.
func (e Envelope) Unseal(key content.Key) ([]byte, error) {
	aead, commitment := bodyKeys(key)
	if len(e.Body) < commitmentSize+nonceSize || subtle.ConstantTimeCompare(commitment[:], e.Body[:commitmentSize]) != 1 {
		return nil, errWrongKey
	}
	sealed := e.Body[commitmentSize:]
	plain, err := aead.Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil)
	if err != nil {
		return nil, errWrongKey
	}
	end := len(plain) - 1
	for end >= 0 && plain[end] == 0 {
		end--
	}
	// Spare padding would let an author fill an envelope to the limit, which it
	// would pass once it was wrapped for more members.
	if end < 0 || plain[end] != 0x80 || len(plain)-end > metaPadding {
		return nil, errors.New("the version's body is badly padded")
	}
	return plain[:end], nil
}

// bodyKeys derives the body's cipher, and a commitment that stops a hostile
// author from giving two recipients two keys that both open the body.
// The key is uniform and of fixed length, so one hash is a sound derivation.
func bodyKeys(key content.Key) (cipher.AEAD, [commitmentSize]byte) {
	keys := sha512.Sum512(append(append(make([]byte, 0, 64), "lockbox body 1\x00"...), key[:]...))
	return newAEAD(keys[:32]), [commitmentSize]byte(keys[32:])
}

func newAEAD(key []byte) cipher.AEAD { return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key)))) }
