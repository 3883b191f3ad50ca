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

func skippedName(dir string) string { return path.Join(dir, "skipped") }

// ReadSkipped returns the past versions that were still to be fetched when WriteSkipped was last called.
func ReadSkipped(fsys disk.FS, dir string) (dots causal.Set, err error) {
	data, err := disk.Salvage(fsys, skippedName(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for record := range store.Records(data) {
		dots = causal.ReadSet(compact.NewReader(record.Payload))
	}
	return dots, err
}

// WriteSkipped writes its record twice, or with no dots removes the file.
func WriteSkipped(fsys disk.FS, dir string, dots causal.Set) error {
	if len(dots) == 0 {
		return disk.Remove(fsys, skippedName(dir))
	}
	record := store.AppendRecord(nil, store.KindDoomed, func(b []byte) []byte { return causal.AppendSet(b, dots) })
	return disk.WriteFile(fsys, skippedName(dir), append(record, record...))
}
