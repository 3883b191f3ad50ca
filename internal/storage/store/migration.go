package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
)

const (
	oldFormatName = root + "/" + formatPrefix + "1"
	// upgradeSlack is room for the files that any conversion makes, however small the home.
	upgradeSlack = 256 << 10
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

// FinishMigration durably deletes a tenure's index of format 1.
func FinishMigration(fsys disk.FS, tenure [8]byte) error {
	return RemoveIndex(fsys, OldIndexDir(tenure))
}

// CheckRoom fails, with syscall.ENOSPC, unless the disk has room for so many times an
// index directory. Call it before an upgrade writes anything. The reserve counts as
// room, since a conversion may give it up.
func CheckRoom(fsys disk.FS, dir string, times int64) error {
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	need := int64(upgradeSlack)
	for _, name := range names {
		size, err := sizeOf(fsys, path.Join(dir, name))
		if err != nil {
			return err
		}
		need += times * size
	}
	reserve, reserveErr := sizeOf(fsys, reserveName)
	free, _, err := fsys.Space()
	if err = errors.Join(err, reserveErr); err != nil || free+reserve >= need {
		return err
	}
	return fmt.Errorf("upgrading this home needs %s of free space, and the disk has %s. Nothing has been changed: free %s more, and start again: %w",
		text.Bytes(need-reserve), text.Bytes(free), text.Bytes(need-reserve-free), syscall.ENOSPC)
}

// sizeOf returns 0 for a file that is absent.
func sizeOf(fsys disk.FS, name string) (int64, error) {
	f, err := fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}
