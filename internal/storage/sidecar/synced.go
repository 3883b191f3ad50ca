package sidecar

import (
	"bytes"
	"errors"
	"io/fs"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// syncedName is outside the store, since it is what shows that the store has lost something.
const syncedName = "synced"

// ReadSynced returns the headers that a tenure's store has shared with another member. A file
// that is missing, damaged or of another tenure names none.
func ReadSynced(home disk.FS, tenure [8]byte) (causal.Set, error) {
	data, err := disk.Salvage(home, syncedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	record, _ := store.ParseRecord(data)
	if set, ok := bytes.CutPrefix(record.Payload, tenure[:]); ok {
		return causal.ReadSet(compact.NewReader(set)), err
	}
	return nil, err
}

// WriteSynced replaces them.
func WriteSynced(home disk.FS, tenure [8]byte, dots causal.Set) error {
	return disk.WriteFile(home, syncedName, store.AppendRecord(nil, store.KindMark, func(b []byte) []byte {
		return causal.AppendSet(append(b, tenure[:]...), dots)
	}))
}
