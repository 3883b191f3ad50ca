package device

import (
	"context"
	"errors"
	"fmt"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

// A Renewal is why a device stops when its home has been given a new key for its disk.
// Start it again With the Key: that start leaves nothing which the old key opens.
type Renewal struct{ Key *Key }

func (*Renewal) Error() string { return "this home has new keys, and must be started again" }

// renew gives the home a generation of keys that has never been on the disk without its
// share, and stops the device. Both generations are on the disk while the keepers change
// over, so whichever share they give opens one.
func (l *Latch) renew(ctx context.Context, hubs unlock.Hubs, policy *org.Notice) (err error) {
	d, h := l.d, l.d.home
	if l.next == nil {
		// After an attempt that was cut short, a third share could leave no two keepers alike.
		if keys := d.keys.Load(); keys.Ticket != nil && h.hasNextKeys() {
			if enough, err := hubs.Deposit(ctx, l.depositor(keys), unlock.Everyone); !enough {
				return err
			}
		}
		next := *d.keys.Load()
		next.OldKEM, next.Renewing = next.KEMs(), true
		if err := next.Guard(h.Rand, next.Generation.Next(h.Now()), policy); err != nil {
			return err
		}
		next.Ticket = committed(&next, hubs.List())
		if err := next.Save(h.Disk, identity.NextFile, h.Secret); err != nil {
			return err
		}
		l.next = &next
	}
	pending := l.depositor(l.next)
	pending.Seal, pending.TakingUp = share.Seal{}, d.keys.Load().Ticket == nil
	if enough, err := hubs.Deposit(ctx, pending, unlock.Everyone); !enough {
		return err
	}
	d.saving.Lock()
	defer d.saving.Unlock()
	d.superseded.Store(true)
	if err := h.adoptNextKeys(l.next); err != nil {
		d.stop(err) // Either generation may now be the home's.
		return err
	}
	h.Logger.Info("this home has new keys, which need the hubs to unlock: restarting")
	d.stop(&Renewal{&Key{Local: identity.Export(h.Secret), Share: &pending.Share, Spell: pending.Spell}})
	return nil
}

func (h *home) hasNextKeys() bool {
	f, err := h.Disk.Open(identity.NextFile)
	return err == nil && f.Close() == nil
}

// adoptNextKeys ends a renewal whose share the keepers have. An allowance that was
// taken meanwhile passes to the new share.
func (h *home) adoptNextKeys(next *identity.Keys) error {
	lock := h.allowanceLock()
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("take up new keys: %w", err)
	}
	defer lock.Close()
	var allowance *unlock.Allowance
	for _, step := range []func() error{
		h.discardJoining,
		func() (err error) {
			if allowance, err = unlock.Allowed(h.Disk, h.Now()); allowance == nil {
				return err
			}
			return unlock.Allow(h.Disk, next.Asker(), next.Share(), *allowance)
		},
		func() error { return h.Disk.Rename(identity.NextFile, identity.KeysFile) },
		func() error { return h.Disk.SyncDir(path.Dir(identity.KeysFile)) },
		func() error {
			if allowance != nil {
				return nil
			}
			return unlock.Forget(h.Disk)
		},
	} {
		if err := step(); err != nil {
			return fmt.Errorf("take up new keys: %w", err)
		}
	}
	return nil
}

// discardJoining removes what an unfinished join has left, which may hold the same keys unguarded.
func (h *home) discardJoining() error {
	return errors.Join(disk.Discard(h.Disk, identity.JoiningFile), disk.Discard(h.Disk, identity.JoiningFile+disk.TempSuffix))
}

// nextKeys returns the keys of a renewal that was cut short, or nil.
func (c Config) nextKeys() *identity.Guarded { return c.guardedKeys(identity.NextFile) }

// guardedKeys returns a file's keys if they need a share, or nil.
func (c Config) guardedKeys(file string) *identity.Guarded {
	_, err := identity.Load(c.Disk, file, c.Secret)
	guarded, _ := errors.AsType[*identity.Guarded](err)
	return guarded
}
