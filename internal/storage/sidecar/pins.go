package sidecar

import (
	"crypto/cipher"
	"crypto/hpke"
	"errors"
	"io"
	"io/fs"

	"golang.org/x/crypto/chacha20poly1305"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/cache"
	"lockbox/internal/storage/identity"
)

const (
	// pinsName is outside the store, since no peer could refill it.
	pinsName = "pins"
	// format2Pins has only the pinned objects' ids, in the clear.
	format2Pins = "store/pins"
)

// ErrPinsUnreadable says that no key opens the stored pins.
var ErrPinsUnreadable = errors.New("the list of pins is damaged")

func pinsCipher(kem hpke.PrivateKey) cipher.AEAD {
	return must.Get(chacha20poly1305.NewX(identity.DeriveLocal(kem, "pins")))
}

// ReadPins takes a device's keys, newest first. The file is stale if it is of format 2,
// or sealed under an earlier key.
func ReadPins(home disk.FS, keys []hpke.PrivateKey) (pins cache.Pins, stale bool, err error) {
	const nonce = chacha20poly1305.NonceSizeX
	data, err := disk.Salvage(home, pinsName)
	if errors.Is(err, fs.ErrNotExist) {
		if data, err = disk.ReadFile(home, format2Pins); errors.Is(err, fs.ErrNotExist) {
			return nil, false, nil
		}
		for size := len(cache.Object{}); len(data) >= size; data = data[size:] {
			pins = append(pins, cache.Pin{{Object: cache.Object(data)}})
		}
		return pins, true, err
	} else if err != nil {
		return nil, false, err
	}
	for i := 0; i < len(keys) && len(data) >= nonce; i++ {
		if plain, err := pinsCipher(keys[i]).Open(nil, data[:nonce], data[nonce:], nil); err == nil {
			pins, err = cache.ParsePins(plain)
			return pins, i > 0, err
		}
	}
	return nil, false, ErrPinsUnreadable
}

// CheckPins is ReadPins from the medium, and reports whether there are any.
func CheckPins(home disk.FS, keys []hpke.PrivateKey) (stored bool, err error) {
	if f, err := home.Open(pinsName); err == nil {
		f.DropCache()
		_ = f.Close() // Nothing was written.
	}
	pins, _, err := ReadPins(home, keys)
	return len(pins) > 0, err
}

// SealPins returns what WritePins takes.
func SealPins(pins cache.Pins, key hpke.PrivateKey, rand io.Reader) ([]byte, error) {
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, err := io.ReadFull(rand, nonce)
	return pinsCipher(key).Seal(nonce, nonce, pins.Marshal(), nil), err
}

// WritePins replaces the stored pins, of whatever format.
func WritePins(home disk.FS, sealed []byte) error {
	if err := disk.WriteFile(home, pinsName, sealed); err != nil {
		return err
	}
	return disk.Discard(home, format2Pins)
}
