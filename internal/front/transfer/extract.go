package transfer

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/localname"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/rules/unit"
)

// An Extraction writes trees to a local disk, one at a time.
//
// Nothing is written outside the target, and no link is followed. An existing
// file is replaced only if it was there before under exactly the item's name,
// and only once its replacement is whole. So where a disk folds names, two
// items never share a file: the later one gets an alias, as does a name that the disk forbids.
// A unit is replaced as a whole, or not at all.
type Extraction struct {
	Progress
	// Warn is told, possibly concurrently, of what was written differently.
	Warn func(message string)
	// Wrote, if set, is told of each item once it is in place and would outlast a power cut.
	Wrote func(*Item)
	// Untouched, if set, reports whether the folder has had all the files of a local unit as they are. withAttrs says that
	// the disk keeps modes and attributes. Removed, if set, is told of each entry of a unit that is replaced, before Wrote.
	Untouched func(unit Tree, withAttrs bool) bool
	Removed   func(path string)
	// Edited, if set, is asked about a local file outside a unit that is to get other bytes, possibly concurrently.
	// If that has been edited it is kept, under a name that any rules cover if it was ignored.
	Edited func(local, path string, file Tree) (edited, ignored bool)
	// Origin, if set, helps to tell what the target's names stand for.
	Origin Origin

	units    []*stagedUnit
	root     *os.Root
	failures Failures
	filling  chan struct{}   // has one for each file whose bytes are being written
	disk     *localname.Disk // nil until a name makes that matter
}

// leafWriters mostly wait for the disk, which takes many fsyncs at once in the time of few.
const leafWriters = 64

// A directory is one that the extraction has made or checked.
type directory struct {
	path   string          // below the root
	own    string          // as in Item
	before map[string]bool // the names that it held already
	item   *Item           // nil if its attributes are not ours to set
	// called has those names by the folder's, for which they stand.
	called map[string]string
	unit   *stagedUnit // nil outside one
	// takenOver has the names that takeOver has added to those.
	takenOver sync.Map

	mu     sync.Mutex // held while a name is claimed, too
	placed []*Item    // for Wrote, once the directory is durable
	logs   []string   // the names of the databases' logs that this extraction writes
}

// had reports whether a name's entry is from before this extraction.
func (d *directory) had(name string) bool {
	_, takenOver := d.takenOver.Load(name)
	return d.before[name] || takenOver
}

// A leaf is a file or link, and where it goes.
type leaf struct {
	dir  *directory
	name string // on the disk
	own  string // in the folder
	item *Item
}

// Run writes the tree out as target. A file goes inside a target that is a
// directory, under fallbackName. What can be written is, whatever else fails.
func (x *Extraction) Run(tree Tree, target, fallbackName string) error {
	x.root, x.units, x.failures = nil, nil, Failures{}
	var (
		dirs    = map[string]*directory{}
		made    []*directory
		last    *directory // that which the tree has got to
		leaves  = make(chan leaf, 64)
		writers sync.WaitGroup
	)
	x.filling = make(chan struct{}, workers())
	for range leafWriters {
		writers.Go(func() { x.writeLeaves(leaves) })
	}
	for it, err := range tree {
		if err == nil && x.root == nil {
			var top leaf
			if top, err = x.openTarget(it, target, fallbackName); err == nil && it.Unit != unit.None {
				last, err = x.stage(leaf{top.dir, ".", ".", it})
			}
			if err == nil && it.Mode.IsDir() {
				dirs["."] = cmp.Or(last, top.dir)
				made = slices.Compact(append(made, top.dir, dirs["."]))
				it.OtherAttrs = top.dir.item != it
				x.placed(top)
				continue
			} else if err == nil {
				made = append(made, top.dir)
				if err := x.takeOver(top.dir, top); err != nil {
					x.failures.Add(err)
				} else {
					leaves <- top
				}
				continue
			}
		}
		if err != nil {
			x.failIn(last, err)
			break
		}
		parent, own := dirs[path.Dir(it.Path)], path.Base(it.Path)
		if parent == nil {
			x.failures.Add(fmt.Errorf("%s: its directory was not written", it.Path))
			continue
		}
		name := x.localName(parent, own)
		last = parent
		if own == "." || own == ".." || !filepath.IsLocal(name) || filepath.Base(name) != name {
			err = fmt.Errorf("%s: this system does not allow the name", it.Path)
		} else if path.Base(parent.own) == ignore.LongNames {
			err = x.takeOver(dirs[path.Dir(parent.own)], leaf{parent, name, own, it})
		} else {
			err = x.takeOver(parent, leaf{parent, name, own, it})
		}
		switch {
		case err != nil:
			x.failIn(parent, err)
		case !it.Mode.IsDir():
			leaves <- leaf{parent, name, own, it}
		default:
			dir, err := x.makeDirectory(leaf{parent, name, own, it})
			if err != nil {
				x.failIn(parent, err)
				continue
			}
			if dirs[it.Path], made, last = dir, append(made, dir), dir; dir.unit == parent.unit {
				x.placed(leaf{parent, filepath.Base(dir.path), own, it})
			}
		}
	}
	close(leaves)
	writers.Wait()
	if x.root != nil {
		x.finishDirectories(slices.DeleteFunc(slices.Clone(made), func(dir *directory) bool { return dir.unit == nil }))
		for _, u := range x.units {
			if err := x.finishUnit(u); err != nil {
				if x.failures.Add(err); u.at.name == "." {
					u.at.dir.placed = nil // The target has not become a copy.
				}
			}
		}
		x.finishDirectories(slices.DeleteFunc(made, func(dir *directory) bool { return dir.unit != nil }))
		_ = x.root.Close() // It was only a handle.
	}
	return x.failures.Err()
}

func (x *Extraction) placed(l leaf) {
	if x.Wrote == nil && l.dir.unit == nil {
		return
	}
	l.item.Data, l.item.WriteData, l.item.Newer = nil, nil, nil
	l.item.Local = filepath.Join(x.root.Name(), l.dir.shownPath(""))
	if l.item.Path != "." || !l.item.Mode.IsDir() {
		l.item.Local = filepath.Join(l.item.Local, l.name)
	}
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	l.dir.placed = append(l.dir.placed, l.item)
}

// openTarget opens the root below which everything is written, and says where
// the tree's top goes.
func (x *Extraction) openTarget(top *Item, target, fallbackName string) (leaf, error) {
	target, err := disk.Physical(target)
	if err != nil {
		return leaf{}, err
	}
	info, err := os.Stat(target)
	existed, isDir := err == nil, err == nil && info.IsDir()
	rootPath, name := target, fallbackName
	switch {
	case top.Path != ".":
		return leaf{}, fmt.Errorf("the tree starts at %s, not at its top", top.Path)
	case existed && !isDir && !info.Mode().IsRegular():
		return leaf{}, fmt.Errorf("%s is not a file or directory", target)
	case !top.Mode.IsDir() && !isDir && !os.IsPathSeparator(target[len(target)-1]):
		rootPath, name = filepath.Dir(target), filepath.Base(target)
	}
	mode := fs.FileMode(0o777)
	if top.Mode.IsDir() {
		mode = 0o700 // It gets its own last, like the directories below.
	}
	if err := os.MkdirAll(filepath.Dir(filepath.Clean(rootPath)), 0o777); err != nil {
		return leaf{}, err
	}
	if err := os.MkdirAll(rootPath, mode); err != nil {
		return leaf{}, err
	}
	if x.root, err = os.OpenRoot(rootPath); err != nil {
		return leaf{}, err
	}
	dir := &directory{path: ".", own: "."}
	switch {
	case rootPath != target:
		dir.before = map[string]bool{name: true} // The user chose this name.
		for _, suffix := range sqlite.Logs {
			dir.before[name+suffix] = true
		}
	case existed:
		// A directory that an earlier run made read-only is opened up meanwhile, like those below.
		if top.Mode.IsDir() && info.Mode()&0o700 != 0o700 && x.root.Chmod(".", info.Mode()|0o700) == nil {
			dir.item = &Item{Path: ".", Mode: info.Mode(), MTime: top.MTime}
		}
		err = x.list(dir)
	case top.Mode.IsDir():
		dir.item = top
	}
	if rootPath == target && !top.Mode.IsDir() {
		return leaf{dir, x.localName(dir, name), name, top}, err
	}
	return leaf{dir, name, name, top}, err
}

// list notes the names that a directory holds already.
func (x *Extraction) list(dir *directory) error {
	f, err := x.root.Open(dir.path)
	if err != nil {
		return err
	}
	defer f.Close()
	names, err := f.Readdirnames(-1)
	if err != nil {
		return err
	}
	n, err := newNaming(x.Origin, filepath.Join(x.root.Name(), dir.path), dir.own, names)
	dir.before, dir.called = n.listed, make(map[string]string, len(names))
	for _, name := range names {
		if own, unknown := n.own(name); unknown == nil { // Nothing replaces the others.
			dir.called[own] = name
		}
	}
	return err
}

func (x *Extraction) makeDirectory(l leaf) (*directory, error) {
	if err := x.makeRoomForDirectory(l); err != nil {
		return nil, err
	} else if l.item.Unit != unit.None && l.dir.unit == nil {
		return x.stage(l)
	}
	dir := &directory{path: filepath.Join(l.dir.path, l.name), own: l.item.Path, item: l.item, unit: l.dir.unit}
	if l.dir.had(l.name) {
		info, err := x.existingDirectory(dir.path)
		if err != nil {
			return nil, err
		}
		if err := x.root.Chmod(dir.path, info.Mode()|0o700); err != nil {
			return nil, err
		}
		return dir, x.list(dir)
	}
	_, err := x.claim(l, func(name string) error {
		dir.path = filepath.Join(l.dir.path, name)
		return x.root.Mkdir(dir.path, 0o700)
	})
	return dir, err
}

func (x *Extraction) existingDirectory(name string) (fs.FileInfo, error) {
	info, err := x.root.Lstat(name)
	if err == nil && !info.IsDir() {
		err = fmt.Errorf("%s is in the way of a directory: move it, or choose an empty target", name)
	}
	return info, err
}

// finishDirectories sets attributes last, and children's first, since writing
// in a directory changes its time and its mode may forbid writing. It makes their names durable.
func (x *Extraction) finishDirectories(dirs []*directory) {
	for _, dir := range slices.Backward(dirs) {
		f, err := x.root.OpenFile(dir.path, os.O_RDONLY|neverBlock, 0)
		if err != nil {
			x.failIn(dir, err)
			continue
		}
		if dir.item != nil {
			if err := x.finish(x.root, dir.path, f, dir.item); err != nil {
				dir.item.OtherAttrs = true
				x.failures.Add(err)
			}
		}
		if err := cmp.Or(syncDir(f), f.Close()); err != nil {
			x.failIn(dir, err)
			continue
		} else if dir.unit != nil {
			dir.unit.written = append(dir.unit.written, dir.placed...)
			continue
		}
		for _, it := range dir.placed {
			x.Wrote(it)
		}
	}
}

func (x *Extraction) writeLeaves(leaves <-chan leaf) {
	// Leaves come in runs from one directory, and opening it once spares the
	// root a walk down to it for each call.
	var current *directory
	var open *os.Root
	closeCurrent := func() {
		if open != nil {
			_ = open.Close() // It was only a handle.
		}
	}
	defer closeCurrent()
	for l := range leaves {
		var err error
		if l.dir != current || open == nil {
			closeCurrent()
			current = l.dir
			open, err = x.root.OpenRoot(l.dir.path)
		}
		if err == nil {
			err = withNewer(l, func(l leaf) error { return x.writeLeaf(open, l) })
		}
		if err != nil {
			x.failIn(l.dir, fmt.Errorf("%s: %w", l.dir.shownPath(l.name), pathless(err)))
		}
	}
}

// pathless drops the name from an error, which may be a temporary one.
func pathless(err error) error {
	if inner, ok := err.(*fs.PathError); ok { //nolint:errorlint // Only the outermost is meant.
		return inner.Err
	}
	return err
}
