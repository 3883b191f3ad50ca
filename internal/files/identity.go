package files

import (
	"context"

	"lockbox/internal/folder"
)

// NamesOf returns the names that a file or link has now, wherever it has moved.
func (f *Folder) NamesOf(ctx context.Context, id folder.FileID) (names []folder.Link, err error) {
	err = f.read(ctx, "find the names of", "a file", func(t *folder.Tree) error {
		names = t.NamesOf(id)
		return nil
	})
	return names, err
}
