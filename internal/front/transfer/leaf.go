package transfer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// tempName matches the name that a file or a unit has until it is whole. One that a killed get leaves is never put.
var tempName = regexp.MustCompile(`^\.lockbox-[A-Z2-7]{26}$|\.tmp-10cb0c5-[0-9a-f]{24}$`)

var errNoLinks = errors.New("symbolic links cannot be made here")

// symlink is replaced by tests, whose disks all have links.
var symlink = (*os.Root).Symlink

// refusesLinks reports whether an error from making a link says that no later try would make it either.
func refusesLinks(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || slices.ContainsFunc(linkRefusals, func(refusal error) bool { return errors.Is(err, refusal) })
}

// tempFor returns a name that a mount takes for a working copy of another, and so ignores if it would ignore that.
func tempFor(name string) string {
	const longest = 143 // as on eCryptfs
	random := rand.Text()
	if temp := fmt.Sprintf(".%s.tmp-10cb0c5-%x", name, random[:12]); len(temp) <= longest {
		return temp
	}
	return ".lockbox-" + random[:26]
}

// writeLeaf writes a file or link in dir. It is whole and durable before it has its name.
func (x *Extraction) writeLeaf(dir *os.Root, l leaf) (err error) {
	temp := tempFor(l.name)
	switch {
	case l.item.Err != nil:
		return l.item.Err
	case l.item.Mode.IsRegular():
		err = x.writeFile(dir, temp, l.item)
	default:
		if err = symlink(dir, l.item.Target, temp); err == nil {
			err = setLinkTime(dir, temp, l.item.MTime)
		} else if refusesLinks(err) {
			err = fmt.Errorf("%w: %w", errNoLinks, errors.Unwrap(err))
		}
	}
	if err == nil {
		err = x.makeRoomForFile(dir, l)
	}
	if err == nil {
		err = x.keepEdits(dir, l, temp)
	}
	if err == nil {
		err = makeWay(dir, l, temp)
	}
	if err == nil && l.dir.had(l.name) {
		err = dir.Rename(temp, l.name)
	} else if err == nil {
		l.name, err = x.claim(l, func(name string) error { return renameIfFree(dir, temp, name) })
	}
	if err != nil {
		_ = dir.Remove(temp) // It may never have been made.
		return err
	}
	x.Files.Add(1)
	x.placed(l)
	return nil
}

func renameIfFree(dir *os.Root, from, to string) error {
	if _, err := dir.Lstat(to); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fs.ErrExist)
	}
	return dir.Rename(from, to)
}

func (x *Extraction) writeFile(dir *os.Root, name string, it *Item) error {
	x.filling <- struct{}{}
	filled := sync.OnceFunc(func() { <-x.filling })
	defer filled()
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
	filled()
	if err == nil {
		err = f.Sync()
	}
	return cmp.Or(err, f.Close())
}

// finish gives an open file or directory its attributes, and notes if the disk does not keep them.
func (x *Extraction) finish(dir *os.Root, name string, f *os.File, it *Item) error {
	for attr, value := range it.Xattrs {
		if !strings.HasPrefix(attr, userXattr) {
			continue
		}
		if err := setXattr(f, attr, value); err != nil {
			it.OtherAttrs = true
			x.Warn(fmt.Sprintf("%s lacks its attribute %s: %v", it.Path, attr, err))
		}
	}
	if err := cmp.Or(dir.Chtimes(name, time.Time{}, it.MTime), dir.Chmod(name, it.Mode.Perm())); err != nil {
		x.Warn(fmt.Sprintf("%s lacks its time or mode: %v", it.Path, pathless(err)))
	}
	info, err := f.Stat()
	it.OtherAttrs = it.OtherAttrs || err != nil || info.Mode().Perm() != it.Mode.Perm()
	return err
}
