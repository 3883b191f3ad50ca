package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// readyFor is for an answer that rests on nothing but what is at path. toRead says that it needs the bytes.
func (f *Folder) readyFor(path string, toRead bool) readiness {
	return func(ctx context.Context) error { return f.shared.r.AwaitName(ctx, f.shared.dir, path, toRead) }
}

// Stat describes what is at path. It follows no links.
func (f *Folder) Stat(ctx context.Context, path string) (Entry, error) {
	return readingAtAfter(ctx, f, f.readyFor(path, false), "stat", path, func(l *layer) (Entry, error) { return l.stat(path) })
}

// StatToRead is Stat for a caller that goes on to read the version that it finds.
func (f *Folder) StatToRead(ctx context.Context, path string) (Entry, error) {
	return readingAtAfter(ctx, f, f.readyFor(path, true), "stat", path, func(l *layer) (Entry, error) { return l.stat(path) })
}

// List describes what is in a directory, sorted by name.
func (f *Folder) List(ctx context.Context, path string) ([]Entry, error) {
	return f.listAfter(ctx, f.readyAt(path, folder.Entries), path)
}

func (f *Folder) listAfter(ctx context.Context, ready readiness, path string) ([]Entry, error) {
	return readingAtAfter(ctx, f, ready, "list", path, func(l *layer) ([]Entry, error) {
		entries, err := l.list(path)
		if err != nil || l.ignoredBy != nil {
			return entries, err
		}
		mirror, ok := f.ignored.Mirror(l.dir, path)
		if !ok {
			return entries, nil
		}
		more, err := f.at(mirror).list(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		entries = append(entries, more...)
		slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
		return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Name == b.Name }), nil
	})
}

// NamesOf returns the names that a file or link has now, wherever it has moved.
func (f *Folder) NamesOf(ctx context.Context, id folder.FileID) ([]folder.Link, error) {
	return reading(ctx, f, "find the names of", "a file", func() ([]folder.Link, error) {
		find := func(t *folder.Tree) ([]folder.Link, error) { return t.NamesOf(id), nil }
		names, err := inTree(&f.shared, find)
		if err != nil || names != nil || f.ignored.Private() == nil {
			return names, err
		}
		names, err = inTree(f.at(ignored.Place{Side: ignored.Private}), find)
		for i := range names {
			names[i].Parent = f.ignored.ShownAs(names[i].Parent)
		}
		return names, err
	})
}

// HeirOf returns the file that a synced one has since been renamed over, or else zero.
func (f *Folder) HeirOf(ctx context.Context, id folder.FileID) (folder.FileID, error) {
	return reading(ctx, f, "find the names of", "a file", func() (folder.FileID, error) {
		return inTree(&f.shared, func(t *folder.Tree) (folder.FileID, error) { return t.HeirOf(id), nil })
	})
}

// Conflicts returns every conflict copy in the whole folder, sorted by path.
func (f *Folder) Conflicts(ctx context.Context) ([]Entry, error) {
	return reading(ctx, f, "list conflicts in", "/", func() ([]Entry, error) {
		copies, err := f.shared.entries(func(w folder.View, emit func(Entry)) error {
			w.EachConflictCopy(emit)
			return nil
		})
		return folder.SortEntries(copies), err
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
	return readingAtAfter(ctx, f, f.readyFor(path, true), "open", path, func(l *layer) (*File, error) { return l.openPath(ctx, path) })
}

// hasBody reports whether an entry's version is in the folder or its history, or is about to be.
func hasBody(t *folder.Tree, e *Entry) bool {
	return t.Shown.Has(e.Dot) || t.Past.Has(e.Dot) || t.Waiting.Has(e.Dot)
}

// OpenEntry opens the bytes that e describes, wherever the file has gone since.
// They must still be in the folder or its history.
func (f *Folder) OpenEntry(ctx context.Context, e *Entry) (*File, error) {
	return readingAfter(ctx, f, f.readyAt("", folder.OneName), "open", e.Path, func() (*File, error) {
		return f.at(ignored.Place{Side: ignored.Side(e.Ignored)}).open(ctx, func(t *folder.Tree) (Entry, error) {
			if !hasBody(t, e) {
				return Entry{}, syscall.ENOENT
			}
			return *e, nil
		})
	})
}
