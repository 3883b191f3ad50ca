package admin

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/tuple"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/identity"
)

const (
	keysFile    = "admin-keys"
	hubsFile    = "hubs"
	lockFile    = "admin-lock"
	keysVersion = 1
	// rotatedVersion has release 0.2.1 ask for an upgrade, where it would call the keys damaged.
	rotatedVersion = 2
)

// keys is the sealed part of a home. Only the first admin's has more than the first two.
type keys struct {
	Admin     ed25519.PrivateKey
	Cert      []byte
	First     ed25519.PrivateKey // the first root key, which signs certificates; lists and notices take all the roots
	Hubs      []ed25519.PrivateKey
	Certified [][]byte             // every admin's certificate
	Later     []ed25519.PrivateKey // the root keys that rotations have made
	Rotation  [][]byte             // the notices of the last, until a hub has them
}

// releasedFields is how many fields the keys have until a rotation, as in release 0.2.1.
const releasedFields = 5

// roots returns every root key, the first first.
func (k *keys) roots() []ed25519.PrivateKey { return append([]ed25519.PrivateKey{k.First}, k.Later...) }

// current returns the newest root key.
func (k *keys) current() ed25519.PrivateKey { return k.roots()[len(k.Later)] }

func (k *keys) marshal() []byte {
	body, _ := tuple.Marshal(k, releasedFields) // Byte strings always encode.
	if k.Later != nil {
		return append([]byte{rotatedVersion}, body...)
	}
	return append([]byte{keysVersion}, body...)
}

func parseKeys(data []byte) (*keys, error) {
	if len(data) > 0 && data[0] > rotatedVersion {
		return nil, fmt.Errorf("admin keys: %w", org.ErrNewer)
	}
	k := &keys{}
	malformed := func(key ed25519.PrivateKey) bool { return len(key) != ed25519.PrivateKeySize }
	if len(data) == 0 || data[0] < keysVersion || tuple.Unmarshal(data[1:], k, releasedFields) != nil ||
		malformed(k.Admin) || len(k.First) > 0 && malformed(k.First) || slices.ContainsFunc(slices.Concat(k.Hubs, k.Later), malformed) {
		return nil, errors.New("these are not an admin's keys")
	}
	return k, nil
}

type home struct {
	dir    disk.Dir
	secret identity.Secret
}

func newHome(cfg Config) home { return home{disk.Dir(cfg.Home), cfg.Secret} }

// locked runs f while nobody else, in any process, changes the keys or the list.
func (h home) locked(f func() error) error {
	lock := flock.New(filepath.Join(string(h.dir), lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(f(), lock.Unlock())
}

// create writes the keys last: a home without them can be made again.
func (h home) create(k *keys, list *org.HubList) error {
	if err := disk.MakePrivate(string(h.dir)); err != nil {
		return err
	}
	return h.locked(func() error {
		names, err := h.dir.List(".")
		switch {
		case err != nil:
			return err
		case slices.Contains(names, keysFile):
			return fmt.Errorf("%s is an admin's home already: choose another with --home", h.dir)
		case slices.Contains(names, "identity") || slices.Contains(names, "logs"):
			return fmt.Errorf("%s is a device's or a hub's home: choose another with --home", h.dir)
		}
		if err := errors.Join(h.dir.Mkdir(ledgerDir), disk.WriteFile(h.dir, hubsFile, list.Marshal())); err != nil {
			return err
		}
		if k.First != nil {
			if err := disk.WriteFile(h.dir, firstMetFile, nil); err != nil {
				return err
			}
		}
		return h.saveKeys(k)
	})
}

func notAHome(dir string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not an admin's home: run `lockbox admin init` or `lockbox admin accept`, or name one with --home", dir)
	}
	return err
}

func (h home) keys() (*keys, error) {
	sealed, err := disk.ReadFile(h.dir, keysFile)
	if err != nil {
		return nil, notAHome(string(h.dir), err)
	}
	plain, err := identity.Open(h.secret, sealed)
	if err != nil {
		return nil, err
	}
	return parseKeys(plain)
}

func (h home) saveKeys(k *keys) error {
	sealed, err := identity.Seal(h.secret, k.marshal())
	if err != nil {
		return err
	}
	return disk.WriteFile(h.dir, keysFile, sealed)
}

// ReadHubs returns the hub list of an admin's home, which need not be unlocked.
func ReadHubs(dir string) (*org.HubList, error) {
	data, err := disk.ReadFile(disk.Dir(dir), hubsFile)
	if err != nil {
		return nil, notAHome(dir, err)
	}
	return org.ParseHubList(data)
}

// saveHubs keeps a list, unless another process has saved a newer one.
func (h home) saveHubs(list *org.HubList) error {
	return h.locked(func() error {
		if saved, err := ReadHubs(string(h.dir)); err != nil || !list.Replaces(saved) {
			return err
		}
		return disk.WriteFile(h.dir, hubsFile, list.Marshal())
	})
}
