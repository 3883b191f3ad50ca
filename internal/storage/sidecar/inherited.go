package sidecar

import (
	"errors"
	"io/fs"
	"path"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// InheritedName is the file that lists what an index had from releases up to 0.2.0.
func InheritedName(dir string) string { return path.Join(dir, "inherited") }

// NoteInherited writes it, unless it is there.
func NoteInherited(fsys disk.FS, dir string, dots causal.Set) error {
	if _, err := disk.Salvage(fsys, InheritedName(dir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return disk.WriteFile(fsys, InheritedName(dir), store.AppendRecord(nil, store.KindMark, func(b []byte) []byte { return causal.AppendSet(b, dots) }))
}

// Inherited returns those of some versions that it lists. If it cannot be read, that may be all.
func Inherited(fsys disk.FS, dir string, among causal.Set) causal.Set {
	data, err := disk.Salvage(fsys, InheritedName(dir))
	if record, ok := store.ParseRecord(data); ok && err == nil {
		return among.Intersect(causal.ReadSet(compact.NewReader(record.Payload)))
	}
	return among
}
