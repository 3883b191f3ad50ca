package signer

import (
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/hex"
	"errors"
	"strings"

	"lockbox/internal/base/must"
)

// A sealed phrase is this prefix and then, in hex, its reader's key, a key for the answer and the ciphertext.
const (
	sealedPrefix = "sealed:"
	keySize      = 32
)

var (
	kem       = hpke.DHKEM(ecdh.X25519())
	errSealed = errors.New("the sealed phrase is malformed")
)

type sealed struct{ reader, answerTo, box []byte }

// IsSealed tells a sealed phrase from a plain one.
func IsSealed(phrase string) bool { return strings.HasPrefix(phrase, sealedPrefix) }

func newKey() hpke.PrivateKey { return must.Get(kem.GenerateKey()) }

func seal(phrase string, reader []byte, own hpke.PrivateKey) (string, error) {
	to, err := kem.NewPublicKey(reader)
	if err != nil {
		return "", err
	}
	answerTo := own.PublicKey().Bytes()
	box, err := hpke.Seal(to, hpke.HKDFSHA256(), hpke.AES256GCM(), answerTo, []byte(phrase))
	return sealedPrefix + hex.EncodeToString(reader) + hex.EncodeToString(answerTo) + hex.EncodeToString(box), err
}

func parseSealed(text string) (sealed, error) {
	b, err := hex.DecodeString(strings.TrimPrefix(text, sealedPrefix))
	if err != nil || len(b) < 2*keySize {
		return sealed{}, errSealed
	}
	return sealed{b[:keySize], b[keySize : 2*keySize], b[2*keySize:]}, nil
}

func open(text string, own hpke.PrivateKey) (phrase string, answerTo []byte, err error) {
	s, err := parseSealed(text)
	if err != nil {
		return "", nil, err
	}
	plain, err := hpke.Open(own, hpke.HKDFSHA256(), hpke.AES256GCM(), s.answerTo, s.box)
	if err != nil {
		return "", nil, errSealed
	}
	return string(plain), s.answerTo, nil
}

// Seal is the client's side. It seals a phrase to the key that Pool.Start has returned, and
// gives the function that opens a new phrase which comes back.
func Seal(phrase string, key []byte) (text string, openAnswer func(string) (string, error), err error) {
	own := newKey()
	text, err = seal(phrase, key, own)
	return text, func(answer string) (string, error) {
		phrase, _, err := open(answer, own)
		return phrase, err
	}, err
}
