//go:build linux || darwin

package mount

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"slices"

	"lockbox/internal/base/disk"
)

// Rekey moves what a mount keeps in a home from one Options.Key to another. Records
// that the first key does not open stay as they are, so it may be run again.
func Rekey(home disk.FS, from, to []byte) error {
	before, after := newSealer(from), newSealer(to)
	reseal := func(record, place []byte) {
		if plain, err := before.Open(nil, nil, record, place); err == nil {
			copy(record, after.Seal(nil, nil, plain, place))
		}
	}
	err := rewriteFile(home, openedName, func(data []byte) {
		for record := range slices.Chunk(data, recordSize) {
			reseal(record, nil)
		}
	})
	names, _ := home.List(draftsName) // There is no directory until the first draft.
	for _, name := range names {
		err = errors.Join(err, rewriteFile(home, path.Join(draftsName, name), func(data []byte) {
			for d := (draft{name: name}); len(data) >= 4; d.records++ {
				end := min(4+int(binary.BigEndian.Uint32(data)), len(data))
				reseal(data[4:end], d.place())
				data = data[end:]
			}
		}))
	}
	return err
}

// rewriteFile replaces a file, if there is one, with its bytes as change leaves them.
func rewriteFile(home disk.FS, name string, change func([]byte)) error {
	data, err := disk.ReadFile(home, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	change(data)
	return disk.WriteFile(home, name, data)
}
