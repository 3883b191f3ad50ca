package device

import (
	"errors"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/store"
)

// tendSpares keeps a spare key with the index of a home that has had other keys. Under the hub
// policy there may be none, since the local secret alone opens it.
func (h *home) tendSpares(keys *identity.Keys) error {
	if keys.Ticket != nil {
		return removeSpares(h.Disk, "")
	} else if len(keys.Lasting)+len(keys.OldKEM) == 0 {
		return nil
	}
	return keys.KeepSpare(h.Disk, store.IndexDir(keys.Tenure), h.Secret)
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

func (h *home) hasSpares() bool {
	dirs, err := store.IndexDirs(h.Disk)
	return err != nil || slices.ContainsFunc(dirs, func(dir string) bool { return identity.HasSpare(h.Disk, dir) })
}

// adoptSpares has keys open the other indexes of their home or of its ignored files, and returns the
// spares of those. It is for export, init and join. A start with the keys of a backup must not do it, or
// it would give the files of a new circle to the one that its user had left behind.
func (h *home) adoptSpares(fsys disk.FS, keys *identity.Keys, secrets ...identity.Secret) (spares []*identity.Keys) {
	dirs, _ := store.IndexDirs(fsys) // Opening the store fails likewise.
	for _, dir := range dirs {
		if dir == store.IndexDir(keys.Tenure) {
			continue
		}
		var spare *identity.Keys
		err := identity.ErrLocked
		for i := 0; i < len(secrets) && errors.Is(err, identity.ErrLocked); i++ {
			spare, err = keys.AdoptSpare(fsys, dir, secrets[i])
		}
		if err != nil { // The index is kept in any case.
			h.Logger.Debug("cannot use a spare key", "error", err)
		} else if spare != nil {
			spares = append(spares, spare)
		}
	}
	return spares
}
