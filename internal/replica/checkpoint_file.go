package replica

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/store"
)

func checkpointsName(dir string) string { return path.Join(dir, "checkpoints") }

// exceptions are the versions that checkpoints call dead, and that a replay must not drop
// or hold back. They are in the checkpoints' file, so that no crash parts the two.
type exceptions struct {
	// disputed has those that the checkpoints are wrong about, until what says them again
	// is durable.
	disputed causal.Set
	// doomed has those that were current when the last checkpoint came, and whose
	// successors had yet to.
	doomed causal.Set
	// unstaged has those that had taken effect by then, and so do not wait for it.
	unstaged causal.Set
}

func (e *exceptions) sets() map[store.Kind]*causal.Set {
	return map[store.Kind]*causal.Set{store.KindDisputed: &e.disputed, store.KindDoomed: &e.doomed, store.KindUnstaged: &e.unstaged}
}

// write replaces the file. The caller holds c.writing, and the lock, which it lets go of
// meanwhile.
func (c *checkpoints) write(list []*causal.Checkpoint, e exceptions) error {
	r := c.r
	err := unlocked(r, func() error {
		// A replay drops what the file calls dead, so it must find what replaced that.
		if err := r.store.Commit(lane.Urgent); err != nil {
			return err
		}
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
		return disk.WriteFile(r.cfg.Disk, checkpointsName(store.IndexDir(r.cfg.Tenure)), data)
	})
	if err == nil {
		c.exceptions = e
	}
	return err
}

// readCheckpoints skips any that is damaged in both its copies. Peers send it again.
func readCheckpoints(fsys disk.FS, dir string, id circle.ID) (list []*causal.Checkpoint, e exceptions, err error) {
	data, err := disk.ReadFile(fsys, checkpointsName(dir))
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

// closeDisputes forgets the exceptions once the disputed have been said again, and the doomed have gone.
// It lets go of the lock meanwhile.
func (c *checkpoints) closeDisputes() error {
	r := c.r
	over := func() bool {
		return len(c.disputed)+len(c.doomed) > 0 && len(c.disputed.Intersect(r.archive.stranded))+len(r.archive.doomed()) == 0
	}
	if !over() {
		return nil
	}
	unlocked(r, func() bool { c.writing.Lock(); return true })
	defer c.writing.Unlock()
	if !over() {
		return nil
	}
	err := unlocked(r, func() error { return r.store.Commit(lane.Bulk) })
	if err == nil {
		err = c.write(r.archive.log.Checkpoints(), exceptions{})
	}
	r.health.diskError(err)
	return err
}
