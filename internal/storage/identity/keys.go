package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
)

// The sealed files of a device's home.
const (
	// KeysFile holds the keys in use.
	KeysFile = "identity/keys"
	// JoiningFile holds the keys offered in a join whose outcome is not known.
	JoiningFile = "identity/joining"
	// NextFile holds renewed keys, until the keepers have their share.
	NextFile = "identity/next"
)

// The versions of a file's content. guardedVersion lies between them.
const (
	keysVersion = 1
	// renewedVersion has a key for the disk, which an older program would not use.
	renewedVersion = 3
)

var errMalformed = errors.New("the key file does not hold a device's keys: check that this is a device's home")

// Keys is all that a device cannot get back from its peers.
type Keys struct {
	ID circle.DeviceID
	// Sign is nil once the device has left its circle.
	Sign ed25519.PrivateKey
	// KEM is the key in the membership log, which peers wrap for.
	KEM hpke.PrivateKey
	// Own, unless nil, takes KEM's place for all that the home stores. The log cannot
	// change a device's keys without its owner, but no peer needs to know this one.
	Own        hpke.PrivateKey
	Generation share.Generation // of Own
	// Renewing says that Own has replaced the first of OldKEM within this tenure.
	Renewing bool
	// OldKEM opens what has not yet been rewrapped.
	OldKEM []hpke.PrivateKey
	// Former has the ids under which the device wrote the indexes that OldKEM opens.
	Former []circle.DeviceID
	// Lasting has the results of LastingKey that the home has taken over from earlier keys.
	Lasting map[string][]byte
	Circle  circle.ID
	// Tenure tells one spell of membership from the next.
	Tenure [8]byte
	// ChunkSecret keys the chunker, so that chunk sizes say nothing about
	// content. A circle's members share it.
	ChunkSecret [32]byte
	Name        string
	// Ticket is set under the hub policy, and makes Save guard the keys.
	Ticket share.Signed[share.Ticket]
}

// Generate returns new keys with a new tenure and chunk secret, and no circle.
func Generate(rand io.Reader, name string) (*Keys, error) {
	var signSeed, kemSeed [32]byte
	k := &Keys{Name: name}
	for _, b := range [][]byte{signSeed[:], kemSeed[:], k.Tenure[:], k.ChunkSecret[:]} {
		if _, err := io.ReadFull(rand, b); err != nil {
			return nil, fmt.Errorf("make keys: %w", err)
		}
	}
	k.Sign = ed25519.NewKeyFromSeed(signSeed[:])
	k.ID = circle.IDOf(k.Sign)
	var err error
	k.KEM, err = hpke.MLKEM768X25519().NewPrivateKey(kemSeed[:])
	return k, err
}

// KEMs returns every key that may open what the home stores, the current one first.
func (k *Keys) KEMs() []hpke.PrivateKey {
	return append([]hpke.PrivateKey{cmp.Or(k.Own, k.KEM)}, k.OldKEM...)
}

// LocalKey returns 32 bytes that no other device can derive, for one use. They change with Own.
func (k *Keys) LocalKey(use string) []byte { return DeriveLocal(cmp.Or(k.Own, k.KEM), use) }

// LastingKey is a LocalKey that does not change with Own, nor for lastingUses with join or init.
// It must hide no content.
func (k *Keys) LastingKey(use string) []byte {
	if key, ok := k.Lasting[use]; ok {
		return key
	}
	return DeriveLocal(k.KEM, use)
}

// DeriveLocal returns the LocalKey of a device with the given key.
func DeriveLocal(from hpke.PrivateKey, use string) []byte {
	return must.Get(hkdf.Key(sha256.New, must.Get(from.Bytes()), nil, "lockbox/1 local "+use, 32))
}

// keysRecord follows a version byte inside the seal.
type keysRecord struct {
	ID          circle.DeviceID
	SignSeed    []byte
	KEMSeeds    [][]byte
	Circle      circle.ID
	Tenure      [8]byte
	ChunkSecret [32]byte
	Name        string
	OwnSeed     []byte
	Generation  share.Generation
	Renewing    bool
	Lasting     map[string][]byte
	Former      []circle.DeviceID
}

// keysFields is how many fields a keysRecord of keysVersion has.
const keysFields = 7

// Save seals the keys and durably replaces the named file with them.
func (k *Keys) Save(home disk.FS, name string, with Secret) error {
	return k.saveAs(k, home, name, with)
}

// saveAs is Save under the guard of other keys, if they have one.
func (k *Keys) saveAs(other *Keys, home disk.FS, name string, with Secret) error {
	plain, err := k.marshal()
	if err != nil {
		return err
	}
	defer clear(plain)
	if other.Ticket != nil {
		if plain, err = other.guard(plain); err != nil {
			return err
		}
	}
	sealed, err := Seal(with, plain)
	if err != nil {
		return err
	}
	if err = errors.Join(home.Mkdir(path.Dir(name)), home.SyncDir(".")); err == nil {
		err = disk.WriteFile(home, name, sealed)
	}
	if err != nil {
		return fmt.Errorf("save keys: %w", err)
	}
	return nil
}

// Load reads what Save wrote. The error matches fs.ErrNotExist only if the
// home has no such file, and is a *Guarded if the keys also need a share.
func Load(home disk.FS, name string, with Secret) (*Keys, error) {
	plain, err := openFile(home, name, with)
	if err != nil {
		return nil, err
	}
	defer clear(plain)
	return parseFile(plain)
}

func parseFile(plain []byte) (*Keys, error) {
	if len(plain) > 0 && plain[0] == guardedVersion {
		return nil, parseGuarded(plain[1:])
	}
	return parseKeys(plain)
}

func (k *Keys) marshal() ([]byte, error) {
	rec := keysRecord{ID: k.ID, Circle: k.Circle, Tenure: k.Tenure, ChunkSecret: k.ChunkSecret, Name: k.Name, Lasting: k.Lasting, Former: k.FormerIDs()}
	if k.Sign != nil {
		rec.SignSeed = k.Sign.Seed()
	}
	for _, kem := range append([]hpke.PrivateKey{k.KEM}, k.OldKEM...) {
		seed, err := kem.Bytes()
		if err != nil {
			return nil, err
		}
		rec.KEMSeeds = append(rec.KEMSeeds, seed)
	}
	version := byte(keysVersion)
	if k.Own != nil {
		version, rec.OwnSeed, rec.Generation, rec.Renewing = renewedVersion, must.Get(k.Own.Bytes()), k.Generation, k.Renewing
	}
	body, err := tuple.Marshal(&rec, keysFields)
	return append([]byte{version}, body...), err
}

func parseKeys(plain []byte) (*Keys, error) {
	if len(plain) > 0 && plain[0] > renewedVersion {
		return nil, fmt.Errorf("the keys are in format %d, from a newer Lockbox: upgrade this one", plain[0])
	}
	var rec keysRecord
	if len(plain) == 0 || plain[0] != keysVersion && plain[0] != renewedVersion || tuple.Unmarshal(plain[1:], &rec, keysFields) != nil || len(rec.KEMSeeds) == 0 {
		return nil, errMalformed
	}
	k := &Keys{ID: rec.ID, Circle: rec.Circle, Tenure: rec.Tenure, ChunkSecret: rec.ChunkSecret, Name: rec.Name, Lasting: rec.Lasting, Former: rec.Former}
	switch len(rec.SignSeed) {
	case 0:
	case ed25519.SeedSize:
		k.Sign = ed25519.NewKeyFromSeed(rec.SignSeed)
	default:
		return nil, errMalformed
	}
	for _, seed := range rec.KEMSeeds {
		kem, err := hpke.MLKEM768X25519().NewPrivateKey(seed)
		if err != nil {
			return nil, errMalformed
		}
		k.OldKEM = append(k.OldKEM, kem)
	}
	k.KEM, k.OldKEM = k.OldKEM[0], k.OldKEM[1:]
	if plain[0] == renewedVersion {
		own, err := hpke.MLKEM768X25519().NewPrivateKey(rec.OwnSeed)
		if err != nil {
			return nil, errMalformed
		}
		k.Own, k.Generation, k.Renewing = own, rec.Generation, rec.Renewing
	}
	return k, nil
}
