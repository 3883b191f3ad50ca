package transfer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/unit"
)

// kindOf returns the kind of unit that a local directory is.
func kindOf(local string, children []fs.DirEntry) unit.Kind {
	return unit.KindOf(filepath.Base(local), func(m unit.Marker) bool {
		return slices.ContainsFunc(children, func(e fs.DirEntry) bool { return m.Matches(e.Name(), e.IsDir()) })
	})
}

// IsUnder reports whether an item's path is inside one of some directories.
func IsUnder(name string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return dir == "." || strings.HasPrefix(name, dir+"/") })
}

// A LocalEntry is something in a unit on the local disk.
type LocalEntry struct {
	Path string // as in Item
	fs.FileInfo
	local string // the same, as the disk spells it
}

// listUnit returns what is in a local unit, which is top in its tree, apart from scratch.
func listUnit(origin Origin, local string, top LocalEntry, kind unit.Kind) (entries []LocalEntry, err error) {
	var visit func(dir, own string) error
	visit = func(dir, own string) error {
		local := filepath.Join(local, filepath.FromSlash(dir))
		children, err := os.ReadDir(local)
		if err != nil {
			return err
		}
		names, err := newNaming(origin, local, own, namesOf(children))
		for i := 0; i < len(children) && err == nil; i++ {
			within := path.Join(dir, children[i].Name())
			if kind.Use(within).Scratch || children[i].Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
				continue
			}
			name, _ := names.own(children[i].Name()) // One that is unknown counts as a change.
			e := LocalEntry{Path: path.Join(own, name), local: path.Join(top.local, within)}
			if e.FileInfo, err = children[i].Info(); err == nil {
				if entries = append(entries, e); e.IsDir() {
					err = visit(within, e.Path)
				}
			}
		}
		return err
	}
	err = visit("", top.Path)
	return entries, err
}

// watchUnit returns a function that fails if a local unit has changed since.
func watchUnit(local string, kind unit.Kind) (verify func() error) {
	describe := func() ([]byte, error) {
		entries, err := listUnit(nil, local, LocalEntry{}, kind)
		sum := sha256.New()
		for _, e := range entries {
			if fmt.Fprintf(sum, "%q", e.Path); !e.IsDir() && !kind.Use(e.Path).Look {
				fmt.Fprintln(sum, e.Size(), e.ModTime().UnixNano())
			}
		}
		return sum.Sum(nil), err
	}
	before, early := describe()
	return func() error {
		after, late := describe()
		err := errors.Join(early, late)
		if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.Equal(before, after) {
			return fmt.Errorf("%s: %w", local, errChanged)
		}
		return err
	}
}

// makeWayForUnit is called before a unit is written to a directory that is there. What is in that must
// not mix with it. If the folder has had it all, what is not written again is deleted at the end.
// Otherwise it is all moved to a new directory beside.
func (x *Extraction) makeWayForUnit(dir *directory, kind unit.Kind) error {
	if kind == unit.None || len(dir.before) == 0 {
		return nil
	}
	local, err := filepath.Abs(filepath.Join(x.root.Name(), dir.path))
	if err != nil {
		return err
	}
	old, err := listUnit(x.Origin, local, LocalEntry{Path: dir.own, local: filepath.ToSlash(dir.path)}, kind)
	if err != nil || old == nil {
		return err
	}
	if x.Untouched != nil && x.Untouched(slices.DeleteFunc(slices.Clone(old), LocalEntry.IsDir)) {
		x.stale = append(x.stale, old...)
		return nil
	}
	aside := local + " (conflict from get " + time.Now().Format("2006-01-02 150405.000") + ")"
	err = os.Mkdir(aside, 0o700)
	for name := range dir.before {
		if err == nil {
			err = os.Rename(filepath.Join(local, name), filepath.Join(aside, name))
		}
	}
	if err != nil {
		return fmt.Errorf("%s has changes that the folder lacks, and they cannot be moved aside: %w", local, err)
	}
	if dir.before, dir.called = nil, nil; x.Warn != nil {
		x.Warn(fmt.Sprintf("%s had changes that the folder lacks, and is now %s", local, aside))
	}
	for _, e := range old {
		x.noteRemoved(e.Path)
	}
	return nil
}

// removeStale deletes what the units had, and the tree has not.
func (x *Extraction) removeStale(listed map[string]bool) {
	for _, e := range slices.Backward(x.stale) {
		if listed[e.local] {
			continue
		}
		if err := x.root.RemoveAll(filepath.FromSlash(e.local)); err != nil {
			x.failures.Add(err)
		} else {
			x.noteRemoved(e.Path)
		}
	}
}

func (x *Extraction) noteRemoved(name string) {
	if x.Removed != nil {
		x.Removed(name)
	}
}
