package sidecar

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/store"
)

// A backup that is copied over a home takes both copies of the log back, and leaves the later
// segments, since it has no files of their names. So a log that removes anyone has a third
// copy, which is named after its removals and stays for the same reason.
const removalsPrefix = "log-"

// removalsName returns "" for a log that has never revoked a key.
func removalsName(tenure [8]byte, log *circle.Log) string {
	var ids [][]byte
	for _, r := range log.Records() {
		if r.Kind != circle.Found && r.Kind != circle.Join {
			ids = append(ids, r.ID[:])
		}
	}
	if ids == nil {
		return ""
	}
	slices.SortFunc(ids, bytes.Compare)
	sum := sha256.Sum256(slices.Concat(ids...))
	return path.Join(store.IndexDir(tenure), fmt.Sprintf("%s%x", removalsPrefix, sum[:8]))
}

func listRemovals(fsys disk.FS, tenure [8]byte) (names []string, _ error) {
	dir := store.IndexDir(tenure)
	all, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range all {
		if strings.HasPrefix(name, removalsPrefix) && !strings.HasSuffix(name, disk.TempSuffix) {
			names = append(names, path.Join(dir, name))
		}
	}
	return names, err
}

// AdoptRemovals gives a home the third copy, which an earlier release did not keep. The log is
// the current one, and must not change meanwhile. It leaves the reserve to new evictions.
func AdoptRemovals(fsys disk.FS, tenure [8]byte, log *circle.Log) error {
	if store.HasOldIndex(fsys, tenure) { // A backup in format 1 leaves the second copy alone.
		return nil
	}
	return keepRemovals(fsys, tenure, log, func(third ...string) error {
		if len(third) == 0 {
			return nil
		} else if err := disk.WriteFile(fsys, third[0], log.Marshal()); err != nil {
			return fmt.Errorf("write the membership log: %w", err)
		}
		return nil
	})
}

// keepRemovals makes sure of a sound third copy for the log's removals, and deletes
// those that it replaces. It calls write once, with that copy's name if it is lacking.
func keepRemovals(fsys disk.FS, tenure [8]byte, log *circle.Log, write func(third ...string) error) error {
	name := removalsName(tenure, log)
	if name == "" {
		return write()
	}
	var lacking []string
	if kept, err := readLog(fsys, name, log.ID(), log); err != nil || kept.Len() == 0 {
		lacking = append(lacking, name)
	}
	if err := write(lacking...); err != nil {
		return err
	}
	others, _ := listRemovals(fsys, tenure) // One that stays only takes room.
	for _, other := range others {
		if other != name {
			_ = fsys.Remove(other)
		}
	}
	return nil
}

// withRemovals adds the third copies to log. One that is damaged adds nothing.
func withRemovals(fsys disk.FS, tenure [8]byte, log *circle.Log) (*circle.Log, error) {
	names, err := listRemovals(fsys, tenure)
	for i := 0; i < len(names) && err == nil; i++ {
		if kept, damage := readLog(fsys, names[i], log.ID(), log); damage == nil && kept.Len() > 0 {
			log, err = log.Merge(kept.Since(log.Heads()))
		}
	}
	return log, err
}
