package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/disk"
)

const (
	oldFormatName = root + "/" + formatPrefix + "1"
	// migratingName is an empty file. It stands in an index of format 1 for as long as
	// that of format 2 holds nothing but what was made from it.
	migratingName = "migrating"
)

// OldIndexDir is where format 1 kept a tenure's envelopes.
func OldIndexDir(tenure [8]byte) string { return fmt.Sprintf("%s/%s%x", root, indexPrefix, tenure) }

// IsOldIndex reports whether an index directory is in format 1.
func IsOldIndex(dir string) bool { return !strings.HasSuffix(dir, "-2") }

// HasOldIndex reports whether a tenure has envelopes in format 1.
func HasOldIndex(fsys disk.FS, tenure [8]byte) bool {
	_, err := fsys.List(OldIndexDir(tenure))
	return err == nil
}

func beginMigration(fsys disk.FS, tenure [8]byte) error {
	partly, err := PartlyRemoved(fsys, IndexDir(tenure))
	if errors.Is(err, fs.ErrNotExist) {
		return Touch(fsys, path.Join(OldIndexDir(tenure), migratingName))
	} else if partly { // by Revert
		return RemoveIndex(fsys, IndexDir(tenure))
	}
	return err
}

// ForgoRevert is called before a tenure's index takes anything that is not in its
// index of format 1.
func ForgoRevert(fsys disk.FS, tenure [8]byte) error {
	return disk.Remove(fsys, path.Join(OldIndexDir(tenure), migratingName))
}

// Revert takes back a migration, so that a program which knows only format 1 opens the
// store again. It does nothing, and reports false, if there is none to take back. The
// store must be closed.
func Revert(fsys disk.FS, tenure [8]byte) (bool, error) {
	if names, _ := fsys.List(OldIndexDir(tenure)); !slices.Contains(names, migratingName) {
		return false, nil
	}
	err := removeChunkTable(fsys)
	if err == nil {
		err = RemoveIndex(fsys, IndexDir(tenure))
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = fsys.Rename(formatName, oldFormatName)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(fsys.SyncDir(root), ForgoRevert(fsys, tenure))
	}
	return err == nil, err
}

// FinishMigration durably deletes a tenure's index of format 1.
func FinishMigration(fsys disk.FS, tenure [8]byte) error {
	if err := ForgoRevert(fsys, tenure); err != nil {
		return err
	}
	return RemoveIndex(fsys, OldIndexDir(tenure))
}

// removeChunkTable is needed since the table would not follow what the older program
// does to the packs.
func removeChunkTable(fsys disk.FS) error {
	names, err := fsys.List(chunkDir)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "table") {
			err = fsys.Remove(path.Join(chunkDir, name))
		}
	}
	if err != nil {
		return err
	}
	return fsys.SyncDir(chunkDir)
}
