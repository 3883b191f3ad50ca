package sidecar

import (
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
)

// InheritedName is the file that lists what an index had from releases up to 0.2.0.
func InheritedName(dir string) string { return path.Join(dir, "inherited") }

// NoteInherited writes it, unless it is there.
func NoteInherited(fsys disk.FS, dir string, dots causal.Set) error {
	if _, err := disk.Salvage(fsys, InheritedName(dir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writeDots(fsys, InheritedName(dir), dots)
}

// Inherited returns those of some versions that it lists. If it cannot be read, that may be all.
func Inherited(fsys disk.FS, dir string, among causal.Set) causal.Set {
	if dots, sound, _ := readDots(fsys, InheritedName(dir)); sound {
		return among.Intersect(dots)
	}
	return among
}
