package disk

import (
	"errors"
	"io/fs"
)

// ErrUnnamed reports that an open file has been moved or replaced, so that a later start would not find its bytes.
var ErrUnnamed = errors.New("it has been moved or replaced while in use")

// CheckNamed fails if a name no longer leads to a file that has just grown to some size. A
// name that cannot be looked up, as when descriptors have run out, passes.
func CheckNamed(fsys FS, name string, size int64) error {
	f, err := fsys.Open(name)
	found := int64(0)
	if err == nil {
		found, err = f.Size()
		_ = f.Close() // Nothing was written through it.
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && found < size {
		return &fs.PathError{Op: "write", Path: name, Err: ErrUnnamed}
	}
	return nil
}
