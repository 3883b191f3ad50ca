package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"lockbox/internal/circle"
	"lockbox/internal/content"
	"lockbox/internal/folder"
	"lockbox/internal/replica"
)

// doubt replaces "not found" with the reason, if any, why the device cannot be
// sure of that. It needs the replica's lock.
func (f *Folder) doubt(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		if why := f.r.Doubt(nil); why != nil {
			return why
		}
	}
	return err
}

func (f *Folder) lookup(t *folder.Tree, path string) (Entry, error) {
	e, err := t.At(f.dir).Lookup(path)
	if err != nil {
		return Entry{}, f.doubt(err)
	}
	if f.present(&e); e.Version != nil {
		err = f.r.Doubt(e.Version)
	}
	return e, err
}

func (f *Folder) list(t *folder.Tree, path string) ([]Entry, error) {
	if err := f.r.Doubt(nil); err != nil {
		return nil, err
	}
	entries, err := t.At(f.dir).List(path)
	for i := range entries {
		f.present(&entries[i])
	}
	return entries, f.doubt(err)
}

// Stat describes what is at path. It follows no links.
func (f *Folder) Stat(ctx context.Context, path string) (e Entry, err error) {
	f, done := f.holder(ctx, path)
	defer done()
	err = f.read(ctx, "stat", path, func(t *folder.Tree) (err error) {
		e, err = f.lookup(t, path)
		return err
	})
	return e, err
}

// List describes what is in a directory, sorted by name.
func (f *Folder) List(ctx context.Context, path string) ([]Entry, error) {
	if f.hasIgnored() {
		return f.overlay.list(ctx, f, path)
	}
	return f.listSide(ctx, path)
}

func (f *Folder) listSide(ctx context.Context, path string) (entries []Entry, err error) {
	err = f.read(ctx, "list", path, func(t *folder.Tree) (err error) {
		entries, err = f.list(t, path)
		return err
	})
	return entries, err
}

// Walk calls fn with what is under path, parents first, or with path itself if
// that is no directory. fn
// may use the folder, which may change from one directory to the next.
func (f *Folder) Walk(ctx context.Context, path string, recursive bool, fn func(Entry, Presence) error) error {
	top, err := f.Stat(ctx, path)
	if err != nil {
		return err
	}
	if top.IsDir() {
		return f.walk(ctx, &top, recursive, fn)
	}
	return f.visit(ctx, []Entry{top}, false, fn)
}

func (f *Folder) walk(ctx context.Context, dir *Entry, recursive bool, fn func(Entry, Presence) error) error {
	entries, err := f.In(dir.Dir).List(ctx, "") // by id, so that a rename meanwhile does no harm
	if err != nil {
		return pathError("list", dir.Path, errors.Unwrap(err))
	}
	for i := 0; i < len(entries) && dir.Path != ""; i++ {
		e := &entries[i]
		if e.Path = dir.Path + "/" + e.Path; e.ConflictOf != "" {
			e.ConflictOf = dir.Path + "/" + e.ConflictOf
		}
	}
	return f.visit(ctx, entries, recursive, fn)
}

func (f *Folder) visit(ctx context.Context, entries []Entry, recursive bool, fn func(Entry, Presence) error) error {
	const perLock = 1024
	for part := range slices.Chunk(entries, perLock) {
		where := make([]Presence, len(part))
		err := f.r.View(func(*folder.Tree) {
			for i := range part {
				where[i] = f.presence(&part[i])
			}
		})
		for i := 0; i < len(part) && err == nil; i++ {
			if err = fn(part[i], where[i]); err == nil && recursive && part[i].IsDir() {
				err = f.walk(ctx, &part[i], true, fn)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Conflicts returns every conflict copy in the whole folder, sorted by path.
func (f *Folder) Conflicts(ctx context.Context) (copies []Entry, err error) {
	err = f.read(ctx, "list conflicts in", "/", func(t *folder.Tree) error {
		copies = t.ConflictCopies()
		return f.r.Doubt(nil)
	})
	return copies, err
}

// Inspect reads path's stored envelope.
func (f *Folder) Inspect(ctx context.Context, path string) (Entry, replica.Inspection, error) {
	f, done := f.holder(ctx, path)
	defer done()
	e, err := f.Stat(ctx, path)
	if err != nil {
		return Entry{}, replica.Inspection{}, err
	}
	if e.Version == nil {
		return e, replica.Inspection{}, pathError("inspect", path, fmt.Errorf("it has no envelope of its own: %w", syscall.EISDIR))
	}
	in, err := f.r.Inspect(e.Version)
	if e.Ignored && err == nil { // The private replica's key is this device's alone.
		self := []circle.DeviceID{e.Author}
		in = replica.Inspection{Epoch: f.ignoredBy.Log().Epoch(), Recipients: self, Holders: self, Wraps: map[circle.DeviceID][]byte{e.Author: in.Wraps[f.r.Self()]}}
	}
	return e, in, pathError("inspect", path, err)
}

// File reads one version, whose content stays on this device until Close. It is
// safe for concurrent use.
type File struct {
	Entry
	*content.Reader
	// Local says that all of the content was on this disk as it was opened.
	Local bool
	lease *replica.Lease
}

// Lend has a lease read the file's content as the File does.
func (f *File) Lend(to *replica.Lease) { to.Inherit(f.lease) }

// Size is the number of bytes.
func (f *File) Size() int64 { return f.Content.Size }

// Lease returns what keeps the content, for PutOptions.From. It is nil for a nil File.
func (f *File) Lease() *replica.Lease {
	if f == nil {
		return nil
	}
	return f.lease
}

// Close releases the content. No read may be running.
func (f *File) Close() error {
	defer f.lease.Release()
	f.lease.Interrupt() // What is being read ahead may be waiting for a peer.
	return f.Reader.Close()
}

// Open opens the file at path. A link is syscall.ELOOP, as with O_NOFOLLOW. Reads
// of content that is not here wait for a peer, until ctx ends.
func (f *Folder) Open(ctx context.Context, path string) (*File, error) {
	f, done := f.holder(ctx, path)
	defer done()
	return f.open(ctx, path, func(t *folder.Tree) (Entry, error) { return f.lookup(t, path) })
}

// OpenVersion opens a version in path's history, by its id or the start of it.
func (f *Folder) OpenVersion(ctx context.Context, path, id string) (*File, error) {
	f, done := f.holder(ctx, path)
	defer done()
	return f.open(ctx, path, func(t *folder.Tree) (Entry, error) { return f.version(t, path, id) })
}

// OpenEntry opens the bytes that e describes, wherever the file has gone since.
// They must still be in the folder or its history.
func (f *Folder) OpenEntry(ctx context.Context, e *Entry) (*File, error) {
	if e.Ignored {
		f = f.overlay.layer(f, private, f.dir)
	}
	return f.open(ctx, e.Path, func(t *folder.Tree) (Entry, error) {
		if !t.Shown.Has(e.Dot) && !t.Past.Has(e.Dot) {
			return Entry{}, syscall.ENOENT
		}
		return *e, nil
	})
}

func (f *Folder) open(ctx context.Context, path string, find func(*folder.Tree) (Entry, error)) (*File, error) {
	file := &File{lease: f.Lease().Until(ctx)}
	err := f.read(ctx, "open", path, func(t *folder.Tree) (err error) {
		switch file.Entry, err = find(t); {
		case err != nil:
			return err
		case file.IsDir():
			return syscall.EISDIR
		case file.Kind == folder.Symlink:
			return syscall.ELOOP
		}
		file.lease.PinEntry(&file.Entry)
		file.Local = f.local(&file.Entry)
		return nil
	})
	if err != nil {
		file.lease.Release()
		return nil, err
	}
	file.Reader = content.NewReader(file.lease, file.Content)
	return file, nil
}
