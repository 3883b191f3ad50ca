package files

import (
	"context"

	"lockbox/internal/folder"
)

// NamesOf returns the names that a file or link has now, wherever it has moved.
func (f *Folder) NamesOf(ctx context.Context, id folder.FileID) (names []folder.Link, err error) {
	find := func(t *folder.Tree) error {
		names = t.NamesOf(id)
		return nil
	}
	if err = f.read(ctx, "find the names of", "a file", find); err != nil || names != nil || !f.hasIgnored() {
		return names, err
	}
	err = f.overlay.root(private).view(find)
	for i := range names {
		names[i].Parent = f.overlay.mender.shownAs(names[i].Parent)
	}
	return names, err
}
