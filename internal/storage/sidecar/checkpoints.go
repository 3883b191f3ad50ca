package sidecar

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/store"
)

func checkpointsName(dir string) string { return path.Join(dir, "checkpoints") }

// Exceptions are the versions that checkpoints call dead, and that a replay must not drop
// or hold back. They are in the checkpoints' file, so that no crash parts the two.
type Exceptions struct {
	// Disputed has those that the checkpoints are wrong about, until what says them again
	// is durable.
	Disputed causal.Set
	// Doomed has those that were current when the last checkpoint came, and whose
	// successors had yet to.
	Doomed causal.Set
	// Unstaged has those that had taken effect by then, and so do not wait for it.
	Unstaged causal.Set
	// Kept has those that units may still show, since what replaces them is parked.
	Kept causal.Set
}

func (e *Exceptions) sets() map[store.Kind]*causal.Set {
	return map[store.Kind]*causal.Set{
		store.KindDisputed: &e.Disputed, store.KindDoomed: &e.Doomed, store.KindUnstaged: &e.Unstaged, store.KindKept: &e.Kept,
	}
}

// ReadCheckpoints skips any that is damaged in both its copies. Peers send it again.
func ReadCheckpoints(fsys disk.FS, dir string, id circle.ID) (list []*causal.Checkpoint, e Exceptions, err error) {
	data, err := disk.Salvage(fsys, checkpointsName(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, e, nil
	}
	var last []byte
	for record := range store.Records(data) {
		if set := e.sets()[record.Kind]; set != nil {
			*set = causal.ReadSet(compact.NewReader(record.Payload))
		} else if slices.Equal(record.Payload, last) {
			continue
		} else if k, err := causal.ParseCheckpoint(id, record.Payload); err == nil {
			list, last = append(list, k), record.Payload
		}
	}
	return list, e, err
}

// WriteCheckpoints replaces an index's checkpoints. It writes each record twice.
func WriteCheckpoints(fsys disk.FS, dir string, list []*causal.Checkpoint, e Exceptions) error {
	var data []byte
	twice := func(record []byte) { data = append(append(data, record...), record...) }
	for _, k := range list {
		twice(store.AppendRecord(nil, store.KindCheckpoint, k.Append))
	}
	for _, kind := range slices.Sorted(maps.Keys(e.sets())) {
		if set := *e.sets()[kind]; len(set) > 0 {
			twice(store.AppendRecord(nil, kind, func(b []byte) []byte { return causal.AppendSet(b, set) }))
		}
	}
	return disk.WriteFile(fsys, checkpointsName(dir), data)
}
