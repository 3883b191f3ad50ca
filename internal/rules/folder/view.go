package folder

import (
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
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
	Dot    causal.Dot
	// Version is nil for the root, and for a directory that only its children keep.
	Version *Version
	// Ignored says that it stays on this device. A Tree never sets it.
	Ignored bool
	// Links is set if it has hard links on this device. A Tree leaves that to LinksOf.
	Links *Links
}

// IsDir reports whether e is a directory.
func (e *Entry) IsDir() bool { return e.Kind == Dir }

// Size is the length of a file, or of a link's target.
func (e *Entry) Size() int64 { return e.Content.Size + int64(len(e.Target())) }

// NewEntry describes v, with the given Meta, as standing at path.
func NewEntry(v *Version, m Meta, path string) Entry {
	e := Entry{Meta: m, Path: path, Dot: v.Dot, Version: v}
	e.ID, e.Author, e.Time = v.Byline()
	return e
}

func (f file) entry(dirPath string) Entry {
	p := &f.parts[0]
	e := NewEntry(p.face, p.meta, joinPath(dirPath, f.name))
	if f.copy {
		e.Name, e.ConflictOf = f.name, joinPath(dirPath, p.at.Name)
		if o := p.face.extra().Origin; o != nil && o.Stand != nil {
			e.Author, e.Time = o.Stand.Author, o.Stand.Time
		}
	}
	return e
}

func (g group) entry(path string) Entry {
	d := g.home()
	e := Entry{Path: path}
	if _, face := d.own(); face != nil {
		e = NewEntry(face, Meta{}, path)
	}
	e.Meta = d.meta()
	e.Dir = g[0].id
	if d.unit != nil && (d.unit.alias != "" || d.unit.incomplete) {
		own, _ := d.own()
		e.ConflictOf = strings.TrimSuffix(path, d.name) + strings.TrimSuffix(own.Name, IncompleteMark)
		e.Author = d.unit.stand().Author // as in its name: whoever has made the copy is no matter
	}
	return e
}

// meta describes d as a directory that stands where it is shown.
func (d *dir) meta() Meta {
	m, _ := d.own()
	if d.parent != nil && m.link() != (Link{d.parent.id, d.name}) {
		m.Parent, m.Name, m.Moves = d.parent.id, d.name, m.Moves+1
	}
	return m
}

// View is the folder as seen from one directory. Its paths are separated by
// slashes, and its errors are the system's: syscall.ENOENT and the like.
type View struct {
	t     *Tree
	dir   DirID
	pacer func() // set in a Job
}

// At returns the view from a directory, wherever that has moved, and even if it
// has been deleted.
func (t *Tree) At(dir DirID) View { return View{t: t, dir: t.forwarded(dir)} }

// At returns the view of the same tree from another directory.
func (w View) At(dir DirID) View { return w.t.At(dir) }

// Lookup is View.Lookup from the root.
func (t *Tree) Lookup(path string) (Entry, error) { return View{t: t}.Lookup(path) }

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

// A node is what a path leads to: a directory, a file or nothing.
type node struct {
	in      group // nil for the view's own directory
	dirPath string
	name    string
	sub     group
	file    file
	slot    slot // all that claims the name itself
}

func (n *node) path() string { return joinPath(n.dirPath, n.name) }
func (n *node) isFile() bool { return n.file.parts != nil }
func (n *node) found() bool  { return n.sub != nil || n.isFile() }

func (t *naming) child(g group, name string) node {
	n := node{in: g, name: name, sub: g.sub(name), slot: t.slot(g, name)}
	if n.sub != nil {
		return n
	}
	if files := n.slot.files; files != nil {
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

func (t *naming) enterDir(g group, name string) (group, error) {
	if sub := g.sub(name); sub != nil {
		return sub, nil
	}
	if n := t.child(g, name); n.isFile() {
		return nil, ErrNotDir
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

// Path returns where v is shown, or where it was or would be.
func (t *naming) Path(v *Version) string {
	at := v.link()
	if d := t.dirs[v.Dir]; v.Kind == Dir && t.Shown.Has(v.Dot) {
		path, _ := t.dirPath(d)
		return path
	} else if t.Past.Has(v.Dot) && v.at != (Link{}) {
		at = v.at
	} else if names := t.headsOf(v.File).names(); t.Shown.Has(v.Dot) && names != nil {
		at = names[0]
		g := t.handy(t.dirs[at.Parent])
		if g == nil || t.crowdedIn(g, at.Name) {
			return t.linkPath(at) // Naming the copies for each of a crowd would take too long.
		}
		for _, f := range t.named(g, at.Name) {
			if slices.ContainsFunc(f.parts, func(p part) bool { return p.bodies[0].File == v.File && p.meta.body() == v.body() }) {
				at.Name = f.name
			}
		}
	}
	return t.linkPath(at)
}

func (t *records) headsOf(id FileID) heads { return t.claimed(t.claims(key(fileRows, id[:]))) }

func (t *naming) linkPath(l Link) (path string) {
	if d := t.dirs[l.Parent]; d != nil {
		path, _ = t.dirPath(d)
	}
	return joinPath(path, l.Name)
}

// dirPath returns d's path, and whether that starts at the root. Of an absurd one
// it gives only the end, so that a report on a thief's directories stays linear.
func (t *naming) dirPath(d *dir) (path string, rooted bool) {
	var parts []string
	var size pathSize
	for ; d.parent != nil && !size.absurd(); d = d.parent {
		parts, size = append(parts, d.name), size.plus(d.name)
	}
	if d.parent != nil {
		parts = append(parts[:namesKept], "…")
	}
	slices.Reverse(parts)
	return strings.Join(parts, "/"), d == t.root
}

// NamesOf returns the names that a file or link has now, conflict copies aside.
func (t *records) NamesOf(id FileID) []Link { return t.headsOf(id).names() }
