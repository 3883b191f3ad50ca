package transfer

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/unit"
)

// A stagedUnit is written under a temporary name, and takes its place only once all of it is on the disk.
type stagedUnit struct {
	top *Item
	// at is its place, and temp where it is meanwhile, below the root. If at is the root, which may be a
	// mount point or someone's working directory, temp is inside it and their entries change places.
	at     leaf
	temp   string
	failed atomic.Bool
	// written is for Wrote, once it is in place.
	written []*Item
}

func (u *stagedUnit) place() string { return filepath.Join(u.at.dir.path, u.at.name) }

// stage returns the directory in which to write a unit.
func (x *Extraction) stage(l leaf) (*directory, error) {
	u := &stagedUnit{top: l.item, at: l, temp: filepath.Join(l.dir.path, tempFor(l.name))}
	if l.dir.had(l.name) {
		if _, err := x.existingDirectory(u.place()); err != nil {
			return nil, err
		}
	}
	if err := x.root.Mkdir(u.temp, 0o700); err != nil {
		return nil, err
	}
	x.units = append(x.units, u)
	return &directory{path: u.temp, own: l.item.Path, unit: u}, nil
}

// checkTarget refuses a root that has other entries, and no sign of being a copy of the unit that is to replace them all.
func (x *Extraction) checkTarget(u *stagedUnit, local string, old []LocalEntry, untouched bool) error {
	entries, err := os.ReadDir(local)
	foreign := slices.ContainsFunc(entries, func(e fs.DirEntry) bool {
		_, err := x.root.Lstat(filepath.Join(u.temp, e.Name()))
		return err != nil && !tempName.MatchString(e.Name())
	})
	known := untouched && slices.ContainsFunc(old, func(e LocalEntry) bool { return !e.IsDir() })
	if err != nil || !foreign || known || kindOf(local, entries) == u.top.Unit {
		return err
	}
	if x.Origin != nil {
		if had, err := x.Origin.Had("."); had || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s has other files, and a repository, bundle or other unit is written as a whole: name a new directory for it", local)
}

// failIn notes a failure in a directory, which may be nil. A unit without its links is as whole as a disk with none can hold it.
func (x *Extraction) failIn(dir *directory, err error) {
	if x.failures.Add(err); dir != nil && dir.unit != nil && !errors.Is(err, errNoLinks) {
		dir.unit.failed.Store(true)
	}
}

// shownPath returns the path below the root that an entry of a directory is to have in the end.
func (d *directory) shownPath(name string) string {
	if d.unit == nil {
		return filepath.Join(d.path, name)
	}
	return filepath.Join(d.unit.place(), d.path[len(d.unit.temp):], name)
}

// finishUnit puts a unit in the place of what was there. If that had changes of its own, it stays beside it.
func (x *Extraction) finishUnit(u *stagedUnit) error {
	local := filepath.Join(x.root.Name(), u.place())
	part := partFor(u)
	needless := x.hasAllOf(u.temp, part)
	var old, scratch []LocalEntry
	var err error
	existed := u.at.name == "." || u.at.dir.had(u.at.name)
	if existed {
		old, scratch, err = listUnit(x.Origin, local, u.top.Path, u.top.Unit)
	}
	switch {
	case err != nil:
		return errors.Join(err, x.removeAll(u.temp))
	case u.failed.Load() && old != nil:
		return errors.Join(fmt.Errorf("%s is left as it was, since its files make sense only together", local), x.removeAll(u.temp))
	case u.failed.Load(): // It may be all that can be saved of a damaged home.
		return cmp.Or(x.keepPart(u, part, needless), fmt.Errorf("%s is not whole, so what there is of it is in %s", local, filepath.Join(x.root.Name(), part)))
	case existed:
		err = x.replaceUnit(u, local, old, scratch)
	default:
		u.at.name, err = x.claim(u.at, func(name string) error {
			return renameIfFree(x.root, u.temp, filepath.Join(u.at.dir.path, name))
		})
	}
	if err = errors.Join(err, x.removeAll(u.temp)); err != nil {
		return err
	}
	if !needless {
		x.warnOfPart(u, part)
	} else if err = x.removeAll(part); err != nil {
		x.failures.Add(err) // The new one is in place even so.
	}
	if u.at.name != "." {
		x.finishDirectories([]*directory{{path: u.place(), item: u.top}})
		x.placed(u.at)
	}
	if x.Wrote != nil {
		u.at.dir.placed = append(u.at.dir.placed, u.written...)
	}
	return nil
}

// replaceUnit leaves the old unit whole at every moment, under one name or the other, unless it is the root.
func (x *Extraction) replaceUnit(u *stagedUnit, local string, old, scratch []LocalEntry) (err error) {
	if local, err = filepath.Abs(local); err != nil {
		return err
	}
	for _, e := range old {
		if isInUse(x.root, filepath.Join(u.place(), e.within)) {
			return fmt.Errorf("%s is left as it was: %s: %w", local, e.within, errInUse)
		}
	}
	untouched := old == nil || x.Untouched != nil && u.written != nil && x.Untouched(scanUnit(x.Origin, local, u.top),
		!slices.ContainsFunc(u.written, func(it *Item) bool { return it.OtherAttrs }))
	aside := asideFor(local, u.top.Ignored || slices.ContainsFunc(u.written, func(it *Item) bool { return it.Ignored }))
	staged, move := filepath.Join(filepath.Dir(local), filepath.Base(u.temp)), os.Rename
	spent := filepath.Join(u.at.dir.path, tempFor(u.at.name))
	if u.at.name == "." {
		if err = x.checkTarget(u, local, old, untouched); err != nil {
			return err
		}
		if staged, move = filepath.Join(local, u.temp), moveEntries; untouched {
			aside = filepath.Join(local, spent)
		}
	}
	if err = move(local, aside); err != nil {
		return fmt.Errorf("%s cannot be moved out of the way: %w", local, err)
	} else if err = move(staged, local); err != nil {
		return errors.Join(err, move(aside, local))
	}
	for i := 0; i < len(old) && x.Removed != nil; i++ {
		x.Removed(old[i].Path)
	}
	if !untouched {
		x.Warn(fmt.Sprintf("%s had changes that the folder lacks, and is now %s", local, aside))
		return nil
	}
	for _, e := range scratch {
		_ = os.Rename(filepath.Join(aside, e.within), filepath.Join(local, e.within)) // Its directory may have gone.
	}
	if u.at.name != "." {
		err = os.Rename(aside, filepath.Join(x.root.Name(), spent))
	}
	if err = cmp.Or(err, x.removeAll(spent)); err != nil {
		x.failures.Add(err) // The new one is in place even so.
	}
	return nil
}

// asideFor returns where a local unit makes way to. A long name is cut, so that any disk takes the result.
// If any of it is ignored, the rules may say so only under its old name, so it gets one that any rules cover.
func asideFor(local string, ignored bool) string {
	const longest = 100
	dir, name := filepath.Split(local)
	if len(name) > longest {
		name = strings.ToValidUTF8(name[:longest], "")
	}
	if ignored {
		name = ignore.AsideName(name, rand.Text())
	}
	return dir + name + asideMark + time.Now().Format("2006-01-02 150405.000") + ")"
}

const asideMark = " (conflict from get "

// isAsideOf reports whether asideFor may have given one name for another.
func isAsideOf(aside, name string) bool {
	was, _, ok := strings.Cut(aside, asideMark)
	return ok && ignore.BeforeAside(was) == name
}

// moveEntries moves all of a directory's entries but temporary ones into another, which it makes if need be, or else none.
func moveEntries(from, to string) error {
	entries, err := os.ReadDir(from)
	if err = cmp.Or(err, os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	names := slices.DeleteFunc(namesOf(entries), tempName.MatchString)
	for i, name := range names {
		if err = moveEntry(from, to, name); err != nil {
			for _, moved := range names[:i] {
				err = errors.Join(err, moveEntry(to, from, moved))
			}
			return err
		}
	}
	return nil
}

// moveEntry opens up a read-only directory meanwhile, since moving one to another parent writes to it.
func moveEntry(from, to, name string) error {
	from, to = filepath.Join(from, name), filepath.Join(to, name)
	info, err := os.Lstat(from)
	if err != nil || !info.IsDir() || info.Mode()&0o200 != 0 {
		return os.Rename(from, to)
	}
	return cmp.Or(os.Chmod(from, info.Mode()|0o200), os.Rename(from, to), os.Chmod(to, info.Mode()))
}

// removeAll also removes read-only directories.
func (x *Extraction) removeAll(name string) error {
	if x.root.RemoveAll(name) == nil {
		return nil
	}
	_ = fs.WalkDir(x.root.FS(), filepath.ToSlash(name), func(at string, e fs.DirEntry, err error) error { // The removal reports a failure.
		if err == nil && e.IsDir() {
			err = x.root.Chmod(at, 0o700)
		}
		return err
	})
	return x.root.RemoveAll(name)
}

// scanUnit returns what a put would find of a local unit, under the paths that it has in its tree.
func scanUnit(origin Origin, local string, top *Item) Tree {
	return func(yield func(*Item, error) bool) {
		for it, err := range ScanExcept(local, unitOrigin{origin, top}, func(string) error { return nil }) {
			if err == nil && (errors.Is(it.Err, errUnsupported) || errors.Is(it.Err, errPart)) {
				continue
			} else if err == nil {
				it = new(*it) // The scan still uses that of the top.
				it.Path, err = path.Join(top.Path, it.Path), it.Err
			}
			if !yield(it, err) {
				return
			}
		}
	}
}

// A unitOrigin is the part of an Origin, which may be nil, that a unit comes from.
type unitOrigin struct {
	of  Origin
	top *Item
}

func (o unitOrigin) Kind() (unit.Kind, error) { return o.top.Unit, nil }

func (o unitOrigin) Names(dir string) ([]string, error) {
	if o.of == nil {
		return nil, nil
	}
	return o.of.Names(path.Join(o.top.Path, dir))
}

func (o unitOrigin) Had(name string) (bool, error) {
	if o.of == nil {
		return false, nil
	}
	return o.of.Had(path.Join(o.top.Path, name))
}
