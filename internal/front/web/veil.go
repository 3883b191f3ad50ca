package web

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"

	"lockbox/internal/base/must"
)

// A veil encrypts the paths, searches and invite codes in links, under a key that ends with the process.
// A browser writes the addresses it visits to disk, where no file name belongs.
type veil struct{ aead cipher.AEAD }

func newVeil() veil {
	var key [32]byte
	rand.Read(key[:])
	return veil{must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key[:]))))}
}

func (v veil) hide(path string) string {
	return base64.RawURLEncoding.EncodeToString(v.aead.Seal(nil, nil, []byte(path), nil))
}

// reveal undoes hide. The empty string stands for itself.
func (v veil) reveal(hidden string) (string, error) {
	if hidden == "" {
		return "", nil
	}
	path, err := base64.RawURLEncoding.DecodeString(hidden)
	if err == nil {
		path, err = v.aead.Open(nil, nil, path, nil)
	}
	if err != nil {
		return "", errors.New("this link is damaged; start again from the first page")
	}
	return string(path), nil
}
