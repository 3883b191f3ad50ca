package sidecar

import (
	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// readDots reads a file that is one record of a set of dots, and reports whether that is sound.
func readDots(fsys disk.FS, name string) (dots causal.Set, sound bool, err error) {
	data, err := disk.Salvage(fsys, name)
	if record, ok := store.ParseRecord(data); ok && err == nil {
		return causal.ReadSet(compact.NewReader(record.Payload)), true, nil
	}
	return nil, false, err
}

func writeDots(fsys disk.FS, name string, dots causal.Set) error {
	return disk.WriteFile(fsys, name, store.AppendRecord(nil, store.KindMark, func(b []byte) []byte { return causal.AppendSet(b, dots) }))
}
