package folder

import (
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/circle"
)

// Entry describes a file, link or directory. It is a copy, so it stays good
// when the Tree changes.
type Entry struct {
	// Meta has the name as shown. Dir is the same for as long as a directory
	// does not merge with another.
	Meta
	Path string // with no leading slash
	// ConflictOf is the path that a conflict copy was written to.
	ConflictOf string

	ID     VersionID
	Author circle.DeviceID
	Time   int64
	Place  Place
	// Version is nil for the root and for a placeholder. It is the Tree's, and
	// may be read only by whoever has the use of the Tree.
	Version *Version
}

// IsDir reports whether e is a directory.
func (e *Entry) IsDir() bool { return e.Kind == Dir }

// Size is the length of a file, or of a link's target.
func (e *Entry) Size() int64 { return e.Content.Size + int64(len(e.Target())) }

// NewEntry describes v, with the given Meta, as standing at path. It reads only
// v's header, which never changes.
func NewEntry(v *Version, m Meta, path string) Entry {
	return Entry{Meta: m, Path: path, ID: v.ID, Author: v.Author.Value(), Time: v.Time, Place: v.Place, Version: v}
}

func (f file) entry(dirPath string) Entry {
	v := f.heads[0]
	e := NewEntry(v, v.Meta, joinPath(dirPath, f.name))
	if f.copy {
		e.Name, e.ConflictOf = f.name, joinPath(dirPath, v.Name)
	}
	return e
}

func (g group) entry(path string) Entry {
	d := g.home()
	e := Entry{Path: path}
	if len(d.heads) > 0 {
		e = NewEntry(d.heads[0], Meta{}, path)
	}
	e.Meta = d.meta()
	e.Dir = g[0].id
	return e
}

// meta describes d as a directory that stands where it is shown.
func (d *dir) meta() Meta {
	m := Meta{Mode: defaultDirMode}
	if len(d.heads) > 0 {
		m = d.heads[0].Meta
	}
	m.Kind, m.Dir = Dir, d.id
	if d.parent != nil {
		m.Parent, m.Name = d.parent.id, d.name
	}
	return m
}

// View is the folder as seen from one directory. Its paths are separated by
// slashes, and its errors are the system's: syscall.ENOENT and the like.
type View struct {
	t   *Tree
	dir DirID
}

// At returns the view from a directory, wherever that has moved, and even if it
// has been deleted.
func (t *Tree) At(dir DirID) View { return View{t, dir} }

// Lookup is View.Lookup from the root.
func (t *Tree) Lookup(path string) (Entry, error) { return View{t: t}.Lookup(path) }

// List is View.List from the root.
func (t *Tree) List(path string) ([]Entry, error) { return View{t: t}.List(path) }

// Lookup describes what is at path. It follows no links.
func (w View) Lookup(path string) (Entry, error) {
	n, err := w.existing(path)
	switch {
	case err != nil:
		return Entry{}, err
	case n.sub != nil:
		return n.sub.entry(n.path()), nil
	}
	return n.file.entry(n.dirPath), nil
}

// List describes what is in a directory, sorted by name.
func (w View) List(path string) ([]Entry, error) {
	n, err := w.existing(path)
	if err != nil {
		return nil, err
	}
	g, path := n.sub, n.path()
	if g == nil {
		return nil, syscall.ENOTDIR
	}
	files, dirs := names(g, filesOf), names(g, subsOf)
	out := make([]Entry, 0, len(files)+len(dirs))
	addDirs := func(before string) {
		for ; len(dirs) > 0 && (before == "" || dirs[0] < before); dirs = dirs[1:] {
			out = append(out, g.sub(dirs[0]).entry(joinPath(path, dirs[0])))
		}
	}
	sorted := true
	for _, name := range files {
		addDirs(name)
		for _, f := range w.t.named(g, name) {
			out = append(out, f.entry(path))
			sorted = sorted && !f.copy
		}
	}
	addDirs("")
	if !sorted {
		slices.SortFunc(out, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	}
	return out, nil
}

// A node is what a path leads to: a directory, a file or nothing.
type node struct {
	in      group // nil for the view's own directory
	dirPath string
	name    string
	sub     group
	file    file
}

func (n *node) path() string { return joinPath(n.dirPath, n.name) }
func (n *node) isFile() bool { return n.file.heads != nil }
func (n *node) found() bool  { return n.sub != nil || n.isFile() }

func (t *Tree) child(g group, name string) node {
	n := node{in: g, name: name, sub: g.sub(name)}
	if n.sub != nil {
		return n
	}
	if files := g.files(name); files != nil {
		if !files[0].copy {
			n.file = files[0]
		}
		return n
	}
	for _, original := range t.originals(g, name) {
		for _, f := range t.named(g, original) {
			if f.name == name {
				n.file = f
				return n
			}
		}
	}
	return n
}

// A step finds a subdirectory on the way along a path.
type step func(g group, name string) (group, error)

func (t *Tree) enterDir(g group, name string) (group, error) {
	if sub := g.sub(name); sub != nil {
		return sub, nil
	}
	if n := t.child(g, name); n.isFile() {
		return nil, syscall.ENOTDIR
	}
	return nil, syscall.ENOENT
}

// resolve follows path. Only its last name may be missing.
func (w View) resolve(path string, enter step) (node, error) {
	path, err := CleanPath(path)
	if err != nil {
		return node{}, err
	}
	d := w.t.dirs[w.dir]
	if d == nil {
		return node{}, syscall.ENOENT
	}
	g := w.t.group(d)
	if path == "" {
		return node{sub: g}, nil
	}
	dirPath, name := "", path
	if i := strings.LastIndexByte(path, '/'); i >= 0 {
		dirPath, name = path[:i], path[i+1:]
		for part := range strings.SplitSeq(dirPath, "/") {
			if g, err = enter(g, part); err != nil {
				return node{}, err
			}
		}
	}
	n := w.t.child(g, name)
	n.dirPath = dirPath
	return n, nil
}

func (w View) existing(path string) (node, error) {
	n, err := w.resolve(path, w.t.enterDir)
	if err == nil && !n.found() {
		err = syscall.ENOENT
	}
	return n, err
}

// Path returns where v is shown, or where it would be.
func (t *Tree) Path(v *Version) string {
	if d := t.dirs[v.Dir]; v.Kind.ofDir() && v.head() {
		path, _ := t.dirPath(d)
		return path
	}
	d := t.dirs[v.Parent]
	if d == nil {
		return v.Name
	}
	dirPath, _ := t.dirPath(d)
	for _, f := range t.named(t.group(d), v.Name) {
		if slices.Contains(f.heads, v) {
			return joinPath(dirPath, f.name)
		}
	}
	return joinPath(dirPath, v.Name)
}

// dirPath returns d's path, and whether that starts at the root.
func (t *Tree) dirPath(d *dir) (path string, rooted bool) {
	var parts []string
	for ; d.parent != nil; d = d.parent {
		parts = append(parts, d.name)
	}
	slices.Reverse(parts)
	return strings.Join(parts, "/"), d == t.root
}
