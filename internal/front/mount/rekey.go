package mount

import (
	"crypto/cipher"
	"errors"
	"io/fs"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/drafts"
)

// Rekey moves what the mount keeps in a home from one Options.Key to another.
// What the first key does not open stays as it is, so it may be run again.
func Rekey(home disk.FS, from, to []byte) error {
	before, after := drafts.NewSealer(from), drafts.NewSealer(to)
	rekeyDirTimes(home, before, after)
	return rekeyOpened(home, before, after)
}

// rekeyDirTimes cannot fail the renewal. Without the record, directories get the time of the next start.
func rekeyDirTimes(home disk.FS, before, after cipher.AEAD) {
	if plain, err := readDirTimes(home, before); err == nil {
		_ = writeDirTimes(home, after, plain)
	}
}

func rekeyOpened(home disk.FS, before, after cipher.AEAD) error {
	data, err := disk.ReadFile(home, openedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	changed := false
	for record := range slices.Chunk(data, recordSize) {
		if plain, err := before.Open(nil, nil, record, nil); err == nil {
			copy(record, after.Seal(nil, nil, plain, nil))
			changed = true
		}
	}
	if !changed {
		return nil
	}
	return disk.WriteFile(home, openedName, data)
}
