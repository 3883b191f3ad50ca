package transfer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lockbox/internal/rules/sqlite"
)

// makeRoomForDirectory puts an empty directory in the place of an earlier copy of a file or link.
// A link that the user has made stays, since it may say where the files are meant to go.
func (x *Extraction) makeRoomForDirectory(l leaf) error {
	info := x.copyOfOtherKind(l)
	if info == nil {
		return nil
	}
	dir, err := x.root.OpenRoot(l.dir.path)
	if err != nil {
		return err
	}
	defer dir.Close()
	if info.Mode().IsRegular() {
		err = x.keepEdits(dir, l, "")
	} else if edited, _ := x.askEdited(l, info); edited {
		return nil
	}
	if err == nil {
		if err = dir.Remove(l.name); err == nil || errors.Is(err, fs.ErrNotExist) {
			return dir.Mkdir(l.name, 0o700)
		}
	}
	return fmt.Errorf("%s: %w", l.dir.shownPath(l.name), pathless(err))
}

// makeRoomForFile moves an earlier copy of a directory out of the way, since nothing replaces the files in it.
// The rules may cover some of those only under its old name, so it gets one that any rules cover.
func (x *Extraction) makeRoomForFile(dir *os.Root, l leaf) error {
	if x.copyOfOtherKind(l) == nil {
		return nil
	}
	local, aside := x.localPath(l), asideFor(l.name, true)
	if err := renameIfFree(dir, l.name, aside); err != nil {
		return err
	}
	x.Warn(fmt.Sprintf("%s is no directory in the folder, and what it held is now in %s", local, filepath.Join(filepath.Dir(local), aside)))
	return nil
}

// copyOfOtherKind describes what has a leaf's name, if that has been got or put, and just one of the two is a directory.
func (x *Extraction) copyOfOtherKind(l leaf) fs.FileInfo {
	if x.Edited == nil || x.Origin == nil || l.item.Path == "." || !l.dir.had(l.name) {
		return nil
	}
	info, err := x.root.Lstat(filepath.Join(l.dir.path, l.name))
	if err != nil || info.IsDir() == l.item.Mode.IsDir() || info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return nil
	} else if had, _ := x.Origin.Had(l.item.Path); !had { // It is then reported as in the way.
		return nil
	}
	return info
}

func (x *Extraction) localPath(l leaf) string {
	return filepath.Join(x.root.Name(), l.dir.path, l.name)
}

// askEdited calls Edited for the file or link that has a leaf's name.
func (x *Extraction) askEdited(l leaf, info fs.FileInfo) (edited, ignored bool) {
	return x.Edited(x.localPath(l), l.item.Path, func(yield func(*Item, error) bool) {
		it := scanLeaf(x.localPath(l), l.item.Path, info.Mode().Type())
		yield(it, it.Err)
	})
}

// HoldsNothing reports whether a local file is empty and has no SQLite log, like one that mktemp has made.
func HoldsNothing(local string) bool {
	info, err := os.Lstat(local)
	return err == nil && info.Mode().IsRegular() && info.Size() == 0 &&
		!slices.ContainsFunc(sqlite.Logs[:], func(suffix string) bool { return HasLog(local, suffix) })
}

// keepEdits moves out of the way a local file that temp is to replace, with its logs, if it has edits that the folder lacks.
// temp is not looked at if the item is no file.
func (x *Extraction) keepEdits(dir *os.Root, l leaf, temp string) error {
	if x.Edited == nil || l.dir.unit != nil || !l.dir.had(l.name) {
		return nil
	}
	info, err := dir.Lstat(l.name)
	if err != nil || !info.Mode().IsRegular() && info.Mode().Type() != fs.ModeSymlink {
		return nil //nolint:nilerr // The rename reports what matters.
	}
	local := x.localPath(l)
	logs := logsOf(local)
	if len(logs) == 0 && info.Mode().IsRegular() && l.item.Mode.IsRegular() && info.Size() == l.item.Size && sameBytes(dir, l.name, temp) {
		return nil
	} else if isInUse(dir, l.name) {
		return errInUse
	}
	l.item.Over = true
	edited, ignored := x.askEdited(l, info)
	if !edited {
		return nil
	}
	aside := asideFor(l.name, ignored || l.item.Ignored)
	if err := renameWithLogs(dir, l.name, aside, logs); err != nil {
		return err
	}
	x.Warn(fmt.Sprintf("%s had changes that the folder lacks, and is now %s", local, filepath.Join(filepath.Dir(local), aside)))
	return nil
}

// logsOf returns the suffixes of the SQLite logs that a local file has.
func logsOf(local string) []string {
	return slices.DeleteFunc(slices.Clone(sqlite.Logs[:]), func(suffix string) bool { return !HasLog(local, suffix) })
}

func renameWithLogs(dir *os.Root, from, to string, logs []string) error {
	for i, suffix := range append([]string{""}, logs...) {
		if err := renameIfFree(dir, from+suffix, to+suffix); err != nil && i > 0 {
			return errors.Join(err, dir.Rename(to, from))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// sameBytes reports false if it cannot read both files.
func sameBytes(dir *os.Root, one, other string) bool {
	var sums [2][]byte
	for i, name := range [...]string{one, other} {
		f, err := dir.OpenFile(name, os.O_RDONLY|neverBlock, 0)
		if err != nil {
			return false
		}
		sum := sha256.New()
		_, err = io.Copy(sum, f)
		if sums[i] = sum.Sum(nil); errors.Join(err, f.Close()) != nil {
			return false
		}
	}
	return bytes.Equal(sums[0], sums[1])
}
