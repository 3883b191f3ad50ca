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

func forfeitsName(dir string) string { return path.Join(dir, "forfeits") }

// ReadForfeits returns the versions that an index has recorded as lost with an earlier tenure.
func ReadForfeits(fsys disk.FS, dir string) (causal.Set, error) {
	data, err := disk.Salvage(fsys, forfeitsName(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if record, ok := store.ParseRecord(data); ok {
		return causal.ReadSet(compact.NewReader(record.Payload)), nil
	}
	return causal.SetOf(causal.Dot{Seq: 1}), nil // It is damaged, but had at least one.
}

// WriteForfeits replaces them.
func WriteForfeits(fsys disk.FS, dir string, dots causal.Set) error {
	return disk.WriteFile(fsys, forfeitsName(dir), store.AppendRecord(nil, store.KindMark, func(b []byte) []byte { return causal.AppendSet(b, dots) }))
}

// RemoveForfeits forgets them.
func RemoveForfeits(fsys disk.FS, dir string) error { return disk.Remove(fsys, forfeitsName(dir)) }
