package device

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// `unlock` writes an allowance while the device runs in another process. Without this lock, the
// device would take a half-written one for what a crash has left, and erase it or renew its keys.
const allowanceLockFile = "allowance-lock"

var errAllowing = errors.New("`lockbox unlock` is writing an offline allowance")

func (c Config) allowanceLock() *flock.Flock {
	return flock.New(filepath.Join(c.Home, allowanceLockFile))
}

func (c Config) allow(asker ed25519.PrivateKey, s share.Share, a unlock.Allowance) error {
	if !c.exporting {
		lock := c.allowanceLock()
		if err := lock.Lock(); err != nil {
			return err
		}
		defer lock.Close()
	}
	if now, next := c.guardedKeys(identity.KeysFile), c.nextKeys(); now != nil && !now.Fits(s) && (next == nil || !next.Fits(s)) {
		return errors.New("the device has just renewed its keys: run this again")
	}
	return unlock.Allow(c.Disk, asker, s, a)
}

// allowed is unlock.Allowed. It does not wait for a writer, which could delay a lock.
func (c Config) allowed() (*unlock.Allowance, error) {
	if c.exporting { // It erases nothing, and may be unable to make the lock's file.
		return unlock.Allowed(c.Disk, c.Now())
	}
	lock := c.allowanceLock()
	defer lock.Close()
	switch free, err := lock.TryRLock(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case !free:
		return nil, errAllowing
	}
	return unlock.Allowed(c.Disk, c.Now())
}

// EndRelease erases the share that a release has left in a home, once an export has had its files.
// It reports whether a release opened the home.
func (d *Device) EndRelease() (released bool, err error) {
	if h := d.home; h.Key == nil || !h.Key.Released {
		return false, nil
	}
	return true, unlock.Disallow(disk.Dir(d.home.Home)) // The export's own Disk keeps its changes in memory.
}
