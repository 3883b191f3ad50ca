package transfer

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"
)

// writeLeaf writes a file or link in dir, whole or not at all.
func (x *Extraction) writeLeaf(dir *os.Root, l leaf) (err error) {
	if l.item.Err != nil {
		return l.item.Err
	}
	create := func(name string) error {
		if l.item.Mode.IsRegular() {
			return x.writeFile(dir, name, l.item)
		}
		return dir.Symlink(l.item.Target, name)
	}
	if l.dir.before[l.name] {
		temp := ".lockbox-" + rand.Text()
		if err = create(temp); err == nil {
			if err = dir.Rename(temp, l.name); err != nil {
				err = errors.Join(err, dir.Remove(temp))
			}
		}
	} else {
		err = x.claim(l, create)
	}
	if err == nil {
		x.Files.Add(1)
		x.wrote(l.item)
	}
	return err
}

// claim calls create, which must not replace anything, with the leaf's name and
// then with numbered ones until it finds one that is free.
func (x *Extraction) claim(l leaf, create func(name string) error) error {
	err := create(l.name)
	for n := 2; errors.Is(err, fs.ErrExist); n++ {
		name := numbered(l.name, n)
		if err = create(name); err == nil {
			x.Warn(fmt.Sprintf("this disk takes %s for another name, so it was written as %s",
				filepath.Join(l.dir.path, l.name), name))
		}
	}
	return err
}

// numbered returns a name such as "notes (2).txt" that is no longer than disks
// allow.
func numbered(name string, n int) string {
	const maxName, maxExtension = 255, 32
	extension := path.Ext(name)
	if len(extension) > maxExtension {
		extension = ""
	}
	stem, tail := strings.TrimSuffix(name, extension), fmt.Sprintf(" (%d)%s", n, extension)
	for len(stem)+len(tail) > maxName {
		_, size := utf8.DecodeLastRuneInString(stem)
		stem = stem[:len(stem)-size]
	}
	return stem + tail
}

func (x *Extraction) writeFile(dir *os.Root, name string, it *Item) error {
	f, err := dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL|neverBlock, 0o600)
	if err != nil {
		return err
	}
	out := placer{file: f, extents: it.dataExtents()}
	n, err := it.copyTo(io.MultiWriter(&out, &x.Progress))
	if err == nil {
		x.Bytes.Add(max(0, it.Size-n))
		err = out.finish(it.Size)
	}
	if err == nil {
		err = x.finish(dir, name, f, it)
	}
	if err != nil {
		_, _ = f.Close(), dir.Remove(name) // The first error is the one to report.
	}
	return err
}

// finish gives an open file or directory its attributes, and closes it.
func (x *Extraction) finish(dir *os.Root, name string, f *os.File, it *Item) error {
	for attr, value := range it.Xattrs {
		if !strings.HasPrefix(attr, userXattr) {
			continue
		}
		if err := setXattr(f, attr, value); err != nil {
			x.Warn(fmt.Sprintf("%s lacks its attribute %s: %v", it.Path, attr, err))
		}
	}
	if err := f.Close(); err != nil {
		return err
	}
	if err := dir.Chtimes(name, time.Time{}, it.MTime); err != nil {
		return err
	}
	return dir.Chmod(name, it.Mode.Perm())
}
