package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"

	"lockbox/internal/rules/ignore"
	"lockbox/internal/rules/localname"
)

// Marked gives a tree's ignored items names that any rules cover, and that a scan turns back. The topmost ignored
// directory keeps its name, and so does all that is inside a marked one. So whatever is picked from the former is marked too.
// top is the name in the folder of the tree's top.
func Marked(tree Tree, top string) Tree {
	type directory struct {
		path                     string
		ignored, marked, hasLong bool
	}
	return func(yield func(*Item, error) bool) {
		dirs := map[string]*directory{}
		for it, err := range tree {
			if err == nil {
				own, in := it.Path, cmp.Or(dirs[path.Dir(it.Path)], &directory{})
				name, isDir := path.Base(own), it.Mode.IsDir()
				marks := it.Ignored && own != "." && !in.marked && (in.ignored || !isDir) && !ignore.IsLitter(name)
				switch {
				case marks && ignore.TooLongToMark(name):
					long := &Item{Path: path.Join(in.path, ignore.LongNames), Mode: fs.ModeDir | 0o700, MTime: it.MTime, Ignored: true}
					it.Path, it.Unmarked = path.Join(long.Path, name), name
					if !in.hasLong && !yield(long, nil) {
						return
					}
					in.hasLong = true
				case marks:
					it.Path, it.Unmarked = path.Join(in.path, ignore.Exported(name)), name
				case in.marked:
					it.Path = path.Join(in.path, name)
				case own == "." && it.Ignored && !isDir:
					it.Unmarked = top
				}
				if isDir {
					dirs[own] = &directory{path: it.Path, ignored: it.Ignored, marked: in.marked || marks}
				}
			}
			if !yield(it, err) {
				return
			}
		}
	}
}

// takeOver gives a marked leaf's name to the copy that an earlier export has left in a directory under the leaf's own name, so that
// it is replaced like any other. Otherwise a put would restore that copy. If there is a marked one already, the other is set aside.
func (x *Extraction) takeOver(in *directory, l leaf) error {
	old, found := in.called[l.item.Unmarked]
	// A name that any rules cover may be the marked one of another leaf.
	if !found || l.item.Err != nil || (ignore.Rules{}).Cover(old, false) || in == l.dir && old == l.name {
		return nil
	}
	from, to := filepath.Join(in.path, old), filepath.Join(l.dir.path, l.name)
	local, taken := filepath.Join(x.root.Name(), from), l.dir.had(l.name)
	if _, err := x.root.Lstat(from); errors.Is(err, fs.ErrNotExist) { // It was a log, and has gone with its database.
		return nil
	} else if isInUse(x.root, from) {
		return fmt.Errorf("%s: %w", from, errInUse)
	} else if taken {
		to = asideFor(from, true)
	}
	logs := logsOf(local)
	if err := renameWithLogs(x.root, from, to, logs); err != nil {
		return fmt.Errorf("%s is an older copy, which a put would restore, and cannot be moved: %w", from, pathless(err))
	} else if taken {
		x.Warn(fmt.Sprintf("%s is ignored, so the copy under its own name is now %s", local, filepath.Join(x.root.Name(), to)))
		return nil
	}
	for _, suffix := range append(logs, "") {
		l.dir.takenOver.Store(l.name+suffix, true)
	}
	return nil
}

// Unmarked gives the items of a part of such a tree the paths that they have in the folder.
func Unmarked(tree Tree) Tree {
	return func(yield func(*Item, error) bool) {
		for it, err := range tree {
			if err == nil {
				it = new(*it) // A scan may still use it.
				it.Path, _ = unmarkedPath(it.Path)
			}
			if !yield(it, err) {
				return
			}
		}
	}
}

// unmarkedPath takes the marks out of a path, and reports whether it had any.
func unmarkedPath(at string) (_ string, marked bool) {
	names := strings.Split(filepath.ToSlash(at), "/")
	var own []string
	for i, name := range names {
		if name == ignore.LongNames {
			marked = true
		} else if unmarked, was := ignore.Unexported(name); was && (i == 0 || names[i-1] != ignore.LongNames) {
			own, marked = append(own, unmarked), true
		} else {
			own = append(own, name)
		}
	}
	return strings.Join(own, "/"), marked
}

// An entry is one of a local directory, as the folder would have it.
type entry struct {
	local, own string // its path below that directory, and its name in the folder
	kind       fs.FileMode
	marked     bool
	unnamed    error // why own is only a guess
}

// entries turns back the names of a directory's children. A marked one keeps its mark if another has its own name.
func (n *naming) entries(children []fs.DirEntry) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for _, child := range children {
			e := entry{local: child.Name(), kind: child.Type()}
			e.own, e.unnamed = n.own(e.local)
			if e.own == ignore.LongNames && child.IsDir() {
				if !n.longEntries(e, yield) {
					return
				}
				continue
			}
			if unmarked, ok := ignore.Unexported(e.own); ok && !n.has(unmarked) {
				e.own, e.marked = unmarked, true
			}
			if !yield(e) {
				return
			}
		}
	}
}

// has reports whether some entry goes into the folder under the name that it has on the disk.
func (n *naming) has(name string) bool {
	if !n.listed[name] || name == ignore.LongNames {
		return false
	}
	unmarked, ok := ignore.Unexported(name)
	return !ok || n.has(unmarked)
}

// longEntries yields those of an ignore.LongNames, and reports whether to go on.
func (n *naming) longEntries(dir entry, yield func(entry) bool) bool {
	children, err := os.ReadDir(filepath.Join(n.local, dir.local))
	if err != nil {
		dir.unnamed = pathless(err)
		return yield(dir)
	}
	for _, child := range children {
		e := entry{local: filepath.Join(dir.local, child.Name()), kind: child.Type(), marked: true}
		e.own, e.unnamed = localname.Original(child.Name())
		if n.has(e.own) {
			e.own = ignore.Exported(e.own)
		}
		if !yield(e) {
			return false
		}
	}
	return true
}
