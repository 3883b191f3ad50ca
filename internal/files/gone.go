package files

import (
	"context"

	"lockbox/internal/folder"
)

// Gone lists what has been deleted from one directory and is still in history.
// The directory may itself be deleted. Each entry describes what would come back,
// with the Time and Author of its deletion.
func (f *Folder) Gone(ctx context.Context, path string) (entries []Entry, err error) {
	err = f.read(ctx, "list deletions in", path, func(t *folder.Tree) (err error) {
		if err = f.r.Doubt(nil); err == nil {
			entries, err = t.At(f.dir).Gone(path)
		}
		return err
	})
	return entries, err
}
