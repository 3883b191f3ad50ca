package sidecar

import (
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
)

func forfeitsName(dir string) string { return path.Join(dir, "forfeits") }

// ReadForfeits returns the versions that an index has recorded as lost with an earlier tenure.
func ReadForfeits(fsys disk.FS, dir string) (causal.Set, error) {
	dots, sound, err := readDots(fsys, forfeitsName(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if sound || err != nil {
		return dots, err
	}
	return causal.SetOf(causal.Dot{Seq: 1}), nil // It is damaged, but had at least one.
}

// WriteForfeits replaces them.
func WriteForfeits(fsys disk.FS, dir string, dots causal.Set) error {
	return writeDots(fsys, forfeitsName(dir), dots)
}

// RemoveForfeits forgets them.
func RemoveForfeits(fsys disk.FS, dir string) error { return disk.Remove(fsys, forfeitsName(dir)) }
