package store

import (
	"slices"

	"lockbox/internal/base/disk"
)

// WasFormat2 reports whether a program of format 2 may have used the store. No upgrade removes its marker.
func WasFormat2(fsys disk.FS) bool {
	names, err := fsys.List(root)
	return err != nil || slices.Contains(names, formatPrefix+"2")
}
