// Package blob is where a depot keeps its full packs: a directory, or a bucket.
package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"

	"lockbox/internal/base/disk"
)

// ErrLost means that the store has answered, and lacks the object. Any other error may pass.
var ErrLost = errors.New("the store has lost the object")

// A Store holds objects that never change. It is safe for concurrent use, but not for two Puts of one name.
type Store interface {
	// Put returns once the object would outlive a power cut, and shows in Read and List.
	// No part of one shows without the rest.
	Put(ctx context.Context, name string, data *io.SectionReader) error
	// Read fills b from an offset, with zeros for what lies past the end or cannot be read any more. See WithProgress.
	Read(ctx context.Context, name string, b []byte, offset int64) error
	// Delete takes an absent object for deleted.
	Delete(ctx context.Context, name string) error
	// List returns each object's size.
	List(ctx context.Context) (map[string]int64, error)
}

type progressKey struct{}

// WithProgress has a Read say, as it goes, how much of its buffer is filled for good.
func WithProgress(ctx context.Context, filled func(n int)) context.Context {
	return context.WithValue(ctx, progressKey{}, filled)
}

// Progress is how a Store's Read says so.
func Progress(ctx context.Context, n int) {
	if filled, ok := ctx.Value(progressKey{}).(func(int)); ok {
		filled(n)
	}
}

// Dir returns the store in one directory of a file system, which it makes when it needs it.
// While the file system's own root is absent, as when a disk is not mounted, nothing counts as lost.
func Dir(fsys disk.FS, dir string) Store { return directory{fsys, dir} }

type directory struct {
	fsys disk.FS
	dir  string
}

// writeStep is how much is written before the disk is told to start on it.
const writeStep = 1 << 20

// readStep is how much is read between reports of progress.
const readStep = 128 << 10

func (d directory) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if err := errors.Join(d.fsys.Mkdir(d.dir), d.fsys.SyncDir(".")); err != nil {
		return err
	}
	name = path.Join(d.dir, name)
	f, err := d.fsys.Create(name + disk.TempSuffix)
	if err != nil {
		return err
	}
	for at := int64(0); at < data.Size() && err == nil; at += writeStep {
		_, err = io.CopyN(io.NewOffsetWriter(f, at), data, min(writeStep, data.Size()-at))
		f.WriteBack(at, writeStep)
		err = errors.Join(err, ctx.Err())
	}
	if err = errors.Join(err, d.fsys.Sync(f), f.Close()); err == nil {
		err = d.fsys.Rename(name+disk.TempSuffix, name)
	}
	if err != nil {
		return errors.Join(err, disk.Discard(d.fsys, name+disk.TempSuffix))
	}
	return d.fsys.SyncDir(d.dir)
}

func (d directory) Read(ctx context.Context, name string, b []byte, offset int64) error {
	f, err := d.fsys.Open(path.Join(d.dir, name))
	if d.absent(err) {
		return fmt.Errorf("%w: %s", ErrLost, name)
	} else if err != nil {
		return err
	}
	defer f.Close()
	for at := 0; at < len(b); at += readStep {
		step := b[at:min(at+readStep, len(b))]
		n, _, err := disk.SalvageAt(f, step, offset+int64(at))
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		} else if n < len(step) {
			clear(b[at+n:])
			return nil
		}
		Progress(ctx, at+n)
	}
	return nil
}

func (d directory) absent(err error) bool {
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	_, err = d.fsys.List(".")
	return err == nil
}

func (d directory) Delete(_ context.Context, name string) error {
	name = path.Join(d.dir, name)
	return errors.Join(disk.Discard(d.fsys, name), disk.Discard(d.fsys, name+disk.TempSuffix))
}

func (d directory) List(context.Context) (map[string]int64, error) {
	names, err := d.fsys.List(d.dir)
	if err != nil && !d.absent(err) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, name := range names {
		if strings.HasSuffix(name, disk.TempSuffix) {
			continue
		}
		f, err := d.fsys.Open(path.Join(d.dir, name))
		if err == nil {
			sizes[name], err = f.Size()
			err = errors.Join(err, f.Close())
		}
		if err != nil && !d.absent(err) {
			return nil, err
		}
	}
	return sizes, nil
}
