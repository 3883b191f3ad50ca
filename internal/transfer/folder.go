package transfer

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"time"

	"lockbox/internal/files"
	"lockbox/internal/folder"
)

// FromFolder returns the file or tree at a path in the folder. A small file that
// cannot be read ahead is left to Open, which then says why.
func FromFolder(ctx context.Context, f *files.Folder, top string) Tree {
	return readAhead(func(now func(*Item) error, later func(func() *Item) error) error {
		root, err := f.Stat(ctx, top)
		if err != nil {
			return err
		}
		if !root.IsDir() {
			return now(loadEntry(ctx, f, root, "."))
		}
		it := describeEntry(root, ".")
		if root.Version == nil {
			it.Mode, it.MTime = fs.ModeDir|0o700, time.Now()
		}
		if err := now(it); err != nil {
			return err
		}
		return f.Walk(ctx, top, true, func(e files.Entry, _ int) error {
			name := strings.TrimPrefix(e.Path[len(root.Path):], "/")
			if e.IsDir() {
				return now(describeEntry(e, name))
			}
			return later(func() *Item { return loadEntry(ctx, f, e, name) })
		})
	})
}

func describeEntry(e files.Entry, name string) *Item {
	it := &Item{Path: name, Mode: fs.FileMode(e.Mode).Perm(), MTime: time.Unix(0, e.MTime), Xattrs: e.Xattrs()}
	switch e.Kind {
	case folder.File:
		it.Size, it.Version = e.Size(), e.ID.String()
	case folder.Symlink:
		it.Mode, it.Target = it.Mode|fs.ModeSymlink, e.Target()
	default:
		it.Mode |= fs.ModeDir
	}
	return it
}

func loadEntry(ctx context.Context, f *files.Folder, e files.Entry, name string) *Item {
	it := describeEntry(e, name)
	if it.Size == 0 {
		return it
	}
	open := func() (io.ReadCloser, error) {
		file, err := f.OpenVersion(ctx, e.Path, it.Version)
		if err != nil {
			return nil, err
		}
		return folderFile{io.NewSectionReader(file, 0, it.Size), file}, nil
	}
	if it.Size <= smallFile {
		if content, err := open(); err == nil {
			defer content.Close()
			data := make([]byte, it.Size)
			if _, err := io.ReadFull(content, data); err == nil {
				it.Data = data
				return it
			}
		}
	}
	it.Open = open
	return it
}

// folderFile adds Read to a file, whose WriteTo is the faster way to copy it.
type folderFile struct {
	io.Reader
	*files.File
}

// IntoFolder saves a tar stream as top.
func IntoFolder(ctx context.Context, f *files.Folder, top string, stream io.Reader) (files.Result, error) {
	r := tar.NewReader(stream)
	next := func() (files.Item, error) {
		it, err := ReadItem(r)
		if err != nil {
			return files.Item{}, err
		}
		if it.Version != "" {
			return files.Item{}, fmt.Errorf("%w: %s is a stub, with no content", ErrBadStream, it.Path)
		}
		return it.forImport(top, r), nil
	}
	first, err := next()
	if err != nil && !errors.Is(err, io.EOF) {
		return files.Result{}, err
	}
	if err == nil && first.Kind == folder.File && first.Path == path.Join(top, ".") {
		// A lone file is a save that someone waits for, not an import.
		return f.Put(ctx, first.Path, r, files.PutOptions{Attrs: first.Attrs})
	}
	return f.Import(ctx, func(yield func(files.Item, error) bool) {
		for it := first; !errors.Is(err, io.EOF); it, err = next() {
			if !yield(it, err) || err != nil {
				return
			}
		}
	})
}

func (it *Item) forImport(top string, body io.Reader) files.Item {
	attrs := files.Attrs{Mode: new(uint32(it.Mode.Perm())), MTime: new(it.MTime.UnixNano()), Xattrs: it.Xattrs}
	if attrs.Xattrs == nil {
		attrs.Xattrs = map[string][]byte{} // Nil would keep those of the file replaced.
	}
	item := files.Item{Path: path.Join(top, it.Path), Attrs: attrs, Target: it.Target}
	if item.Path == "." {
		item.Path = ""
	}
	switch it.Mode.Type() {
	case fs.ModeDir:
		item.Kind = folder.Dir
	case fs.ModeSymlink:
		item.Kind = folder.Symlink
	default:
		item.Kind, item.Body = folder.File, body
	}
	return item
}
