package files

import (
	"context"
	"fmt"
	"syscall"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// Stat describes what is at path. It follows no links.
func (f *Folder) Stat(ctx context.Context, path string) (Entry, error) {
	return readingAt(ctx, f, "stat", path, func(l *layer) (Entry, error) { return l.stat(path) })
}

// List describes what is in a directory, sorted by name.
func (f *Folder) List(ctx context.Context, path string) ([]Entry, error) {
	return readingAt(ctx, f, "list", path, func(l *layer) ([]Entry, error) { return f.overlay.list(l, path) })
}

// NamesOf returns the names that a file or link has now, wherever it has moved.
func (f *Folder) NamesOf(ctx context.Context, id folder.FileID) ([]folder.Link, error) {
	return reading(ctx, f, "find the names of", "a file", func() ([]folder.Link, error) { return f.overlay.namesOf(id) })
}

// Conflicts returns every conflict copy in the whole folder, sorted by path.
func (f *Folder) Conflicts(ctx context.Context) ([]Entry, error) {
	return reading(ctx, f, "list conflicts in", "/", func() ([]Entry, error) {
		return inTree(&f.shared, func(t *folder.Tree) ([]Entry, error) { return t.ConflictCopies(), f.shared.r.Doubt(nil) })
	})
}

// Inspect reads path's stored envelope.
func (f *Folder) Inspect(ctx context.Context, path string) (e Entry, in replica.Inspection, err error) {
	e, err = readingAt(ctx, f, "inspect", path, func(l *layer) (Entry, error) {
		e, err := l.stat(path)
		if err != nil {
			return e, err
		} else if e.Version == nil {
			return e, fmt.Errorf("it has no envelope of its own: %w", syscall.EISDIR)
		}
		if in, err = l.r.Inspect(e.Version); e.Ignored && err == nil { // The private replica's key is this device's alone.
			self := []circle.DeviceID{e.Author}
			in = replica.Inspection{Epoch: l.ignoredBy.Log().Epoch(), Recipients: self, Holders: self, Wraps: map[circle.DeviceID][]byte{e.Author: in.Wraps[l.r.Self()]}}
		}
		return e, err
	})
	return e, in, err
}

// Open opens the file at path. A link is syscall.ELOOP, as with O_NOFOLLOW. Reads
// of content that is not here wait for a peer, until ctx ends.
func (f *Folder) Open(ctx context.Context, path string) (*File, error) {
	return readingAt(ctx, f, "open", path, func(l *layer) (*File, error) { return l.openPath(ctx, path) })
}

// OpenEntry opens the bytes that e describes, wherever the file has gone since.
// They must still be in the folder or its history.
func (f *Folder) OpenEntry(ctx context.Context, e *Entry) (*File, error) {
	return reading(ctx, f, "open", e.Path, func() (*File, error) {
		return f.overlay.root(side(e.Ignored)).open(ctx, func(t *folder.Tree) (Entry, error) {
			if !t.Shown.Has(e.Dot) && !t.Past.Has(e.Dot) {
				return Entry{}, syscall.ENOENT
			}
			return *e, nil
		})
	})
}
