package sidecar

import (
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/storage/store"
)

// An empty file says that a home which was put back from a backup has yet to hear from anyone.
func unmetName(dir string) string { return path.Join(dir, "unmet") }

// IsUnmet reports whether that file may be there.
func IsUnmet(fsys disk.FS, dir string) bool {
	_, err := disk.Salvage(fsys, unmetName(dir))
	return !errors.Is(err, fs.ErrNotExist)
}

// SetUnmet makes or removes it. It may use the reserve.
func SetUnmet(fsys disk.FS, dir string, reserve *store.Reserve, unmet bool) error {
	if !unmet {
		return disk.Remove(fsys, unmetName(dir))
	}
	return reserve.ForReplacement(0, func() error { return disk.WriteFile(fsys, unmetName(dir), nil) })
}
