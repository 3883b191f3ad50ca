package device

import (
	"errors"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/store"
)

// tendSpares keeps a spare key with the index of a home that has had other keys.
func (h *home) tendSpares(keys *identity.Keys) error {
	if err := h.dropSpares(keys); err != nil || !needsSpare(keys) {
		return err
	}
	return keys.KeepSpare(h.Disk, store.IndexDir(keys.Tenure), h.Secret)
}

func needsSpare(keys *identity.Keys) bool {
	return len(keys.Lasting) > 0 || len(keys.OldKEM) > 0 && keys.Ticket == nil // Guarded ones may only be renewing.
}

// dropSpares removes, under the hub policy, those that the local secret alone opens, and those of the keys' own past.
func (h *home) dropSpares(keys *identity.Keys) error {
	if keys.Ticket == nil {
		return nil
	}
	dirs, err := store.IndexDirs(h.Disk)
	for _, dir := range dirs {
		if !identity.HasSpare(h.Disk, dir) {
			continue
		} else if g := identity.GuardedSpare(h.Disk, dir, h.Secret); g == nil || dir != store.IndexDir(keys.Tenure) && isFormer(keys, g) {
			err = errors.Join(err, identity.RemoveSpare(h.Disk, dir))
		}
	}
	return err
}

func isFormer(keys *identity.Keys, spare *identity.Guarded) bool {
	return slices.Contains(keys.FormerIDs(), spare.Home().Device)
}

func removeSpares(fsys disk.FS, except string) error {
	dirs, err := store.IndexDirs(fsys)
	for _, dir := range dirs {
		if dir != except && identity.HasSpare(fsys, dir) {
			err = errors.Join(err, identity.RemoveSpare(fsys, dir))
		}
	}
	return err
}

// hasSpares reports whether there may be one that needs no share.
func (h *home) hasSpares() bool {
	dirs, err := store.IndexDirs(h.Disk)
	return err != nil || slices.ContainsFunc(dirs, func(dir string) bool {
		return identity.HasSpare(h.Disk, dir) && identity.GuardedSpare(h.Disk, dir, h.Secret) == nil
	})
}

// adoptSpares has keys open the other indexes of their home or of its ignored files, and returns the
// spares of those. It is for export, init and join. A start with the keys of a backup must not do it, or
// it would give the files of a new circle to the one that its user had left behind.
func (h *home) adoptSpares(fsys disk.FS, keys *identity.Keys, secrets ...identity.Secret) (spares []*identity.Keys) {
	unguard := func(g *identity.Guarded) (*identity.Keys, error) {
		if isFormer(keys, g) {
			return nil, g // The keys have it already, and asking could use up a release.
		}
		spare, err := h.unguardOther(g)
		if err != nil {
			h.Logger.Warn("this home has the files of a later membership, which do not open without its share", "error", err)
		} else {
			h.laterGuarded = true
		}
		return spare, err
	}
	dirs, _ := store.IndexDirs(fsys) // Opening the store fails likewise.
	for _, dir := range dirs {
		if dir == store.IndexDir(keys.Tenure) {
			continue
		}
		var spare *identity.Keys
		err := identity.ErrLocked
		for i := 0; i < len(secrets) && errors.Is(err, identity.ErrLocked); i++ {
			spare, err = keys.AdoptSpare(fsys, dir, secrets[i], unguard)
		}
		if err != nil { // The index is kept in any case.
			h.Logger.Debug("cannot use a spare key", "error", err)
		} else if spare != nil {
			spares = append(spares, spare)
		}
	}
	return spares
}
