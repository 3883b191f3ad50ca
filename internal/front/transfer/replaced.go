package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"

	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/files"
)

// A tree lists a file's version before it reads it. If the file is saved meanwhile and no
// history is kept, that version is gone, and the file's current one takes its place.

// Hold returns an item of the tree at top whose content stays readable until release is called.
func (s Source) Hold(ctx context.Context, top string, it *Item) (held *Item, release func(), err error) {
	if it.WriteData == nil || it.From != "" || files.IsUnfoldedID(it.Version) {
		return it, func() {}, nil
	}
	at := top
	if it.Path != "." {
		at = path.Join(top, it.Path)
	}
	file, err := s.Folder.History().Open(ctx, at, it.Version)
	if _, inUnit := s.Folder.Use(at); errors.Is(err, fs.ErrNotExist) && !inUnit {
		if current, gone := s.Folder.Open(ctx, at); gone == nil && current.Kind == folder.File {
			file, err, it = current, nil, s.describe(current.Entry, it.Path)
			it.Extents = storedExtents(ctx, file)
		} else if gone == nil {
			_ = current.Close() // It was only read.
		}
	}
	if err != nil {
		return nil, nil, err
	}
	it.WriteData = func(w io.Writer) (int64, error) { return s.write(w, it, file) }
	return it, func() { _ = file.Close() }, nil // as above
}

// newerTries bounds the versions of one file that an Extraction goes through.
const newerTries = 10

// withNewer runs write, and again with the file's current version while the one that it had is gone.
func withNewer(l leaf, write func(leaf) error) error {
	err := write(l)
	for try := 1; try < newerTries && errors.Is(err, fs.ErrNotExist) && l.item.Newer != nil; try++ {
		if l.item = l.item.Newer(); l.item == nil {
			break
		}
		err = write(l)
	}
	return err
}
