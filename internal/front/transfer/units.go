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
	within string // its path in the unit, as the disk spells it
	use    unit.Use
}

// A store is the innermost unit around some entries, whose program uses them.
type store struct {
	top  string
	kind unit.Kind
}

func (s store) use(name string) unit.Use { return s.kind.Use(strings.TrimPrefix(name, s.top+"/")) }

// listUnit returns what is in a local unit, whose path in its tree is top. apart has what stays on its machine.
func listUnit(origin Origin, local, top string, kind unit.Kind) (entries, apart []LocalEntry, err error) {
	var visit func(dir, own string, in store) error
	visit = func(dir, own string, in store) error {
		local := filepath.Join(local, filepath.FromSlash(dir))
		children, err := os.ReadDir(local)
		if err != nil {
			return err
		} else if inner := kindOf(local, children); inner != unit.None && dir != "." {
			in = store{dir, inner}
		}
		names, err := newNaming(origin, local, own, namesOf(children))
		for i := 0; i < len(children) && err == nil; i++ {
			name, _ := names.own(children[i].Name()) // One that is unknown counts as a change.
			e := LocalEntry{Path: path.Join(own, name), within: path.Join(dir, children[i].Name())}
			if e.use = in.use(e.within); tempName.MatchString(children[i].Name()) {
				continue
			} else if e.use.Scratch || children[i].Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
				apart = append(apart, e)
			} else if e.FileInfo, err = children[i].Info(); err == nil {
				if entries = append(entries, e); e.IsDir() {
					err = visit(e.within, e.Path, in)
				}
			}
		}
		return err
	}
	err = visit(".", top, store{".", kind})
	return entries, apart, err
}

// watchUnit returns a function that fails if a local unit has changed since.
func watchUnit(local string, kind unit.Kind) (verify func() error) {
	describe := func() ([]byte, error) {
		entries, _, err := listUnit(nil, local, ".", kind)
		sum := sha256.New()
		for _, e := range entries {
			if fmt.Fprintf(sum, "%q", e.Path); !e.IsDir() && !e.use.Look {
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
