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

// keepEdits moves out of the way a local file that temp is to replace, with its logs, if it has edits that the folder lacks.
func (x *Extraction) keepEdits(dir *os.Root, l leaf, temp string) error {
	if x.Edited == nil || l.dir.unit != nil || !l.dir.before[l.name] {
		return nil
	}
	info, err := dir.Lstat(l.name)
	if err != nil || !info.Mode().IsRegular() && info.Mode().Type() != fs.ModeSymlink {
		return nil //nolint:nilerr // The rename reports what matters.
	}
	local := filepath.Join(x.root.Name(), l.dir.path, l.name)
	logs := slices.DeleteFunc(slices.Clone(sqlite.Logs[:]), func(suffix string) bool { return !HasLog(local, suffix) })
	if len(logs) == 0 && info.Mode().IsRegular() && l.item.Mode.IsRegular() && info.Size() == l.item.Size && sameBytes(dir, l.name, temp) {
		return nil
	} else if isInUse(dir, l.name) {
		return errInUse
	}
	l.item.Over = true
	edited, ignored := x.Edited(local, l.item.Path, func(yield func(*Item, error) bool) {
		it := scanLeaf(local, l.item.Path, info.Mode().Type())
		yield(it, it.Err)
	})
	if !edited {
		return nil
	}
	aside := asideFor(l.name, ignored || l.item.Ignored)
	for i, suffix := range append([]string{""}, logs...) {
		if err := renameIfFree(dir, l.name+suffix, aside+suffix); err != nil && i > 0 {
			return errors.Join(err, dir.Rename(aside, l.name))
		} else if err != nil {
			return err
		}
	}
	x.Warn(fmt.Sprintf("%s had changes that the folder lacks, and is now %s", local, filepath.Join(filepath.Dir(local), aside)))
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
