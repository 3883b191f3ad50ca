package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// Presence says where an entry's content is.
type Presence struct {
	// Copies is the number of members that hold it.
	Copies int
	// Local says that it is all on this disk, as that of a directory is. Walk makes an
	// exception for a pinned one, until its files have come.
	Local bool
	// Pinned says that it is kept here, by its own pin or that of a directory above.
	Pinned bool
	// PinnedAbove says that the directory which it is in is pinned, so that Unpin would be refused.
	PinnedAbove bool
}

var (
	errPinnedAbove = fmt.Errorf("a directory above it, or above another of its names, is pinned, so unpin that: %w", syscall.EINVAL)
	errPinOfLink   = fmt.Errorf("it is a symbolic link, so pin what it leads to: %w", syscall.EINVAL)
)

// Presence says where an entry's content is. A removed device knows of none.
func (f *Folder) Presence(e *Entry) Presence { return f.shared.presenceNow(e) }

// StartPin has a file or tree kept on this device from now on.
func (f *Folder) StartPin(ctx context.Context, path string) error {
	top, err := f.Stat(ctx, path)
	if err != nil {
		return err
	} else if top.Kind == folder.Symlink {
		return pathError("pin", path, errPinOfLink)
	}
	// The pin of an ignored path holds its name, for when it is unignored.
	return pathError("pin", path, f.shared.r.Pins().Add(top.Path, top.Object()))
}

// Pin is StartPin that returns once the content is here. The pin stands even if some
// cannot be fetched now.
func (f *Folder) Pin(ctx context.Context, path string) (res Result, err error) {
	if err := f.StartPin(ctx, path); err != nil {
		return res, err
	}
	current := *f
	current.shared.noStandIns = true
	// A file may be replaced while it is on its way.
	for again := true; again; {
		var dots causal.Set
		res, again = Result{}, false
		err = current.Walk(ctx, path, true, func(e Entry, p Presence) error {
			if res.count(&e.Meta); e.Content.Stored() && !e.Ignored {
				dots.Add(e.Dot)
				again = again || !p.Local && p.Pinned
			}
			return nil
		})
		if err != nil {
			return res, err
		} else if err := f.shared.r.AwaitPinned(ctx, dots); err != nil {
			return res, pathError("fetch the pinned", path, err)
		}
	}
	return res, nil
}

// Unpin undoes Pin, even if the file has been deleted. Pins further down stay.
func (f *Folder) Unpin(ctx context.Context, path string) error {
	clean, err := folder.CleanPath(path)
	if err != nil {
		return pathError("unpin", path, err)
	}
	var object *folder.Object
	top, missing := f.Stat(ctx, path)
	if missing == nil {
		object = new(top.Object())
	} else if !errors.Is(missing, fs.ErrNotExist) {
		return missing
	}
	switch found, err := f.shared.r.Pins().Remove(clean, object); {
	case err != nil:
		return pathError("unpin", path, err)
	case missing != nil && !found:
		return missing
	case missing == nil && f.Presence(&top).Pinned:
		return pathError("unpin", path, errPinnedAbove)
	}
	return nil
}
