// Package identity holds a device's private keys, and seals the keys of any
// home (a device's, a hub's or an admin's) under the secret that unlocks it.
package identity

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/crypto/argon2"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

// A sealed file is the magic, a version, a method, a salt, and then the nonce
// and ciphertext of AES-256-GCM, which authenticates all that precedes them.
const (
	sealMagic   = "LBXSEAL"
	sealVersion = 1
	saltSize    = 16
	keySize     = 32
	headerSize  = len(sealMagic) + 2 + saltSize
)

// Argon2id's costs, the second recommendation of RFC 9106. They belong to the
// format version, so a damaged file cannot ask for more memory.
const (
	argonPasses  = 3
	argonKiB     = 64 << 10
	argonThreads = 4
)

// A method says where the sealing key comes from.
type method byte

const (
	byRawKey method = 1 + iota
	byPassphrase
	byKeyring
)

// ErrLocked reports that a secret does not open a sealed file.
var ErrLocked = errors.New("the secret does not unlock this home: check the passphrase or " + UnlockFileVar)

// A Secret unlocks one home. It remembers the last key that worked, so a user
// is asked once and a file is resealed the way it was found. It is safe for
// concurrent use.
type Secret interface {
	state() *secret
}

type secret struct {
	source source

	mu     sync.Mutex
	header []byte // of the last file opened or sealed
	key    []byte
	// recovered says that a recovery key has stood in for the source's own material.
	recovered bool
}

func (s *secret) state() *secret { return s }

// A source supplies the material that sealing keys derive from.
type source interface {
	// choose returns the method and material for a new file.
	choose(salt []byte) (method, []byte, error)
	// recall returns the material of an existing file.
	recall(m method, salt []byte) ([]byte, error)
}

// fixed is a source that has one answer.
type fixed struct {
	method   method
	material []byte
}

func (f fixed) choose([]byte) (method, []byte, error) { return f.method, f.material, nil }

func (f fixed) recall(m method, _ []byte) ([]byte, error) {
	if m != f.method {
		return nil, ErrLocked
	}
	return f.material, nil
}

// Passphrase returns a secret that a person chose. It is stretched.
func Passphrase(p []byte) Secret { return &secret{source: fixed{byPassphrase, bytes.Clone(p)}} }

// RawKey returns a secret that is random already, and so costs nothing to use.
func RawKey(k [32]byte) Secret { return &secret{source: fixed{byRawKey, k[:]}} }

// Seal encrypts plain so that only Open with the same secret recovers it.
func Seal(with Secret, plain []byte) ([]byte, error) {
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.key == nil {
		salt := make([]byte, saltSize)
		if _, err := rand.Read(salt); err != nil {
			return nil, err
		}
		m, material, err := s.source.choose(salt)
		if err != nil {
			return nil, err
		}
		if s.key, err = derive(m, material, salt); err != nil {
			return nil, err
		}
		s.header = append(append([]byte(sealMagic), sealVersion, byte(m)), salt...)
	}
	return newAEAD(s.key).Seal(bytes.Clone(s.header), nil, plain, s.header), nil
}

// Open reverses Seal. A wrong secret gives ErrLocked, and so does damage past
// the header, which cannot be told from one.
func Open(with Secret, sealed []byte) ([]byte, error) { return openIn(nil, with, sealed) }

// openIn is Open for a file of a home, where a recovery key may lead to another key.
func openIn(home disk.FS, with Secret, sealed []byte) ([]byte, error) {
	m, salt, err := parseHeader(sealed)
	if err != nil {
		return nil, err
	}
	header := sealed[:headerSize]
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	open := func(key []byte) ([]byte, error) {
		plain, err := newAEAD(key).Open(nil, nil, sealed[headerSize:], header)
		if err != nil {
			return nil, ErrLocked
		}
		s.header, s.key = bytes.Clone(header), key
		return plain, nil
	}
	if bytes.Equal(header, s.header) {
		return open(s.key)
	}
	material, err := s.source.recall(m, salt)
	if err != nil {
		return nil, err
	}
	recovery, _, mistyped := parseRecovery(material)
	for _, key := range followRecovery(home, recovery) {
		if plain, err := open(key[:]); err == nil {
			s.recovered = true
			return plain, nil
		}
	}
	forms := [][]byte{material} // Even a recovery key may have been chosen as another home's passphrase.
	if m == byPassphrase {
		forms = spellings(material)
	}
	for _, form := range forms {
		key, err := derive(m, form, salt)
		if err != nil {
			return nil, err
		}
		if plain, err := open(key); err == nil {
			return plain, nil
		}
	}
	return nil, cmp.Or(mistyped, ErrLocked)
}

// Recovered reports whether a recovery key was given in place of the secret.
func Recovered(with Secret) bool {
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recovered
}

// InKeyring reports whether some machine's keyring has the secret of the file that was last opened or sealed.
func InKeyring(with Secret) bool {
	s := with.state()
	s.mu.Lock()
	defer s.mu.Unlock()
	m, _, _ := parseHeader(s.header)
	return m == byKeyring
}

// KeysInKeyring reports whether some machine's keyring has the secret of a home's keys. It opens nothing.
func KeysInKeyring(home disk.FS) (bool, error) {
	sealed, err := disk.ReadFile(home, KeysFile)
	if err != nil {
		return false, err
	}
	m, _, err := parseHeader(sealed)
	return m == byKeyring, err
}

func parseHeader(sealed []byte) (method, []byte, error) {
	rest, ok := bytes.CutPrefix(sealed, []byte(sealMagic))
	if ok && len(rest) > 0 && rest[0] > sealVersion {
		return 0, nil, fmt.Errorf("the keys are in format %d, from a newer Lockbox: upgrade this one", rest[0])
	}
	if !ok || len(sealed) < headerSize || rest[0] != sealVersion || rest[1] < byte(byRawKey) || rest[1] > byte(byKeyring) {
		return 0, nil, errors.New("the key file is damaged: restore it from a backup, or join again with a new home")
	}
	return method(rest[1]), rest[2 : 2+saltSize], nil
}

func derive(m method, material, salt []byte) ([]byte, error) {
	if m == byPassphrase {
		material = stretch(material, salt)
	}
	return hkdf.Key(sha256.New, material, salt, "lockbox/1 seal", keySize)
}

func newAEAD(key []byte) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(key))))
}

// stretch is Argon2id in half the usual time. The library reads each fresh page
// before it writes it, which costs two faults and a TLB shootdown. So the pages
// are written first, and freed for the library to allocate.
func stretch(passphrase, salt []byte) []byte {
	var wg sync.WaitGroup
	for part := range slices.Chunk(make([]byte, argonKiB<<10), argonKiB<<10/argonThreads) {
		wg.Go(func() {
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	wg.Wait()
	runtime.GC()
	return argon2.IDKey(passphrase, salt, argonPasses, argonKiB, argonThreads, 32)
}
