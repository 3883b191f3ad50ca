package device

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/sidecar"
)

// Names in a home. docs/formats/identity.md lists the rest.
const (
	lockFile = "lock"
	hubsFile = "hubs"
	storeDir = "store"
)

var (
	// ErrInUse reports that another process has the home.
	ErrInUse = errors.New("another lockbox is running on this home: stop it first, or choose another --home")
	// ErrNoDevice reports a home that has never been in a circle.
	ErrNoDevice = errors.New("this home has no device yet: run `lockbox init` for your first device, or `lockbox join` for another")
)

// A home is a device's directory, locked against other processes. The system
// drops the lock however the process ends, so none is ever stale.
type home struct {
	Config
	lock *flock.Flock
	// blank says that the home is signing on, and has never had a file. It keeps its retraction until its first start.
	blank bool
}

// A child that a killed device was just starting has the lock too, until it has run its program.
const lockTries, lockPause = 50, 20 * time.Millisecond

func lockHome(cfg Config) (*home, error) {
	h := &home{Config: cfg.withDefaults(), lock: flock.New(filepath.Join(cfg.Home, lockFile))}
	locked, err := h.lock.TryLock()
	for tries := 0; tries < lockTries && !locked && err == nil; tries++ {
		time.Sleep(lockPause)
		locked, err = h.lock.TryLock()
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%s: %w", cfg.Home, ErrNoDevice)
	case err != nil:
		return nil, fmt.Errorf("lock the home: %w", err)
	case !locked:
		return nil, fmt.Errorf("%s: %w", cfg.Home, ErrInUse)
	}
	return h, nil
}

// InUse reports whether a process has a home.
func InUse(home string) bool {
	lock := flock.New(filepath.Join(home, lockFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	free, err := lock.TryRLock()
	return err == nil && !free
}

func makeHome(cfg Config) (*home, error) {
	if err := disk.MakePrivate(cfg.Home); err != nil {
		return nil, fmt.Errorf("make the home: %w", err)
	}
	return lockHome(cfg)
}

func (h *home) unlock() { _ = h.lock.Close() } // the file is empty, so closing it loses nothing

// keys returns the keys in the named file, or nil if there is no such file.
func (h *home) keys(name string) (*identity.Keys, error) {
	keys, err := identity.Load(h.Disk, name, h.Secret)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // an absent file is a usual state of a home
	}
	if guarded, ok := errors.AsType[*identity.Guarded](err); ok && name == identity.JoiningFile {
		return h.unguardJoining(guarded), nil
	} else if ok {
		return h.unguard(guarded)
	}
	return keys, err
}

func (h *home) replicaConfig(keys *identity.Keys) replica.Config {
	sign := keys.Sign
	if sign == nil {
		// The replica reads its id from the key's public half, and signs
		// nothing, since it is no member.
		sign = append(make(ed25519.PrivateKey, ed25519.SeedSize), keys.ID[:]...)
	}
	cfg := replica.Config{
		Disk: h.Disk, Circle: keys.Circle, Tenure: keys.Tenure, Sign: sign, KEM: keys.KEMs(), Former: keys.FormerIDs(),
		Now: h.Now, Rand: h.Rand, Retention: h.Retention, CacheSize: h.CacheSize, MayHaveDepot: true,
	}
	if keys.Own != nil {
		cfg.Inbox = keys.KEM
	}
	return cfg
}

// past returns the keys and log of the home's present or last membership. Both
// are nil for a new home.
func (h *home) past() (*identity.Keys, *circle.Log, error) {
	keys, err := h.keys(identity.KeysFile)
	if err != nil {
		return nil, nil, err
	}
	if keys != nil {
		log, err := sidecar.ReadLogs(h.Disk, keys.Tenure, keys.Circle)
		for _, spare := range h.adoptSpares(h.Disk, keys, h.Secret) {
			// That tenure's files must not reach a device that it knew to be evicted.
			if later, unread := sidecar.ReadLogs(h.Disk, spare.Tenure, keys.Circle); err == nil && unread == nil {
				log, err = log.Merge(later.Since(log.Heads()))
			}
		}
		return keys, log, err
	}
	// A store is only ever made after keys are. New keys could not open it.
	stored, _ := h.Disk.List(storeDir)
	unfinished, _ := identity.Load(h.Disk, identity.JoiningFile, h.Secret)
	if len(stored) > 0 && unfinished == nil && h.guardedKeys(identity.JoiningFile) == nil {
		return nil, nil, fmt.Errorf("%s has a store but no %s: restore that file, or choose another --home", h.Home, identity.KeysFile)
	}
	return nil, nil, nil
}

// Hubs returns the hub list in a home, or nil if it has none. It needs neither
// the home's lock nor its secret.
func Hubs(home disk.FS) (*org.HubList, error) {
	data, err := disk.ReadFile(home, hubsFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return org.ParseHubList(data)
}

// checkHubs compares a list, which may be nil, with the organisation that the
// log names. A device that has lost its log goes by the list alone.
func checkHubs(hubs *org.HubList, log *circle.Log) error {
	switch cert := log.Enrolment(); {
	case log.Len() == 0 || cert == nil && hubs == nil:
		return nil
	case hubs == nil:
		return errors.New("the list of hubs is missing")
	case cert == nil || cert.Root != hubs.Root:
		return errors.New("the list of hubs is another organisation's")
	}
	return nil
}

// heed returns a list from an enrolment or a sponsor, or else the home's own, if that has a
// rotation of the same organisation's root key which the other lacks.
func (h *home) heed(hubs *org.HubList) *org.HubList {
	if own, _ := Hubs(h.Disk); own != nil && hubs != nil && own.Root == hubs.Root && !hubs.Descends(own) { // A damaged one is replaced.
		return own
	}
	return hubs
}

func (h *home) saveHubs(hubs *org.HubList) error {
	if hubs == nil {
		return disk.Discard(h.Disk, hubsFile)
	}
	return disk.WriteFile(h.Disk, hubsFile, hubs.Marshal())
}

// presenceCheck returns a check that the lock file and the store are still the ones
// that this process opened. Open files outlive their names, so without it a
// device whose home was deleted or unplugged would go on claiming copies.
func (h *home) presenceCheck() (func() error, error) {
	names := []string{filepath.Join(h.Home, lockFile), filepath.Join(h.Home, storeDir)}
	opened := make([]fs.FileInfo, len(names))
	for i, name := range names {
		var err error
		if opened[i], err = os.Stat(name); err != nil {
			return nil, err
		}
	}
	return func() error {
		for i, name := range names {
			if now, err := os.Stat(name); err != nil || !os.SameFile(opened[i], now) {
				return fmt.Errorf("%s has vanished: reconnect its disk and run `lockbox up` again; other members will refill whatever is missing", name)
			}
		}
		return nil
	}, nil
}
