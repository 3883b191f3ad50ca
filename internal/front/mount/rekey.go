//go:build linux || darwin

package mount

import (
	"errors"
	"io/fs"
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/drafts"
)

// Rekey moves the record of what programs have opened from one Options.Key to another.
// What the first key does not open stays as it is, so it may be run again.
func Rekey(home disk.FS, from, to []byte) error {
	data, err := disk.ReadFile(home, openedName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	before, after, changed := drafts.NewSealer(from), drafts.NewSealer(to), false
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
