package sidecar

import (
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
)

func beforeName(dir string) string { return path.Join(dir, "before") }

// ReadBefore returns the versions that a home had before its store was found to be old, and has not regained.
// A file that cannot be read says nothing.
func ReadBefore(fsys disk.FS, dir string) causal.Set {
	dots, _, _ := readDots(fsys, beforeName(dir))
	return dots
}

// WriteBefore replaces them.
func WriteBefore(fsys disk.FS, dir string, dots causal.Set) error {
	return writeDots(fsys, beforeName(dir), dots)
}
