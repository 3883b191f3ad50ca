package folder

import "slices"

// Object names a file or directory, wherever it is moved. The zero Object is the root.
type Object = [16]byte

// Object returns the id of m's file or directory.
func (m *Meta) Object() Object { return m.object().id }

// Within reports whether the file or directory that m describes is one of some
// objects, or lies under one by any name that it now has. One that is in no handy
// directory lies under the root alone.
func (t *naming) Within(m *Meta, objects map[Object]bool) bool {
	if len(objects) == 0 {
		return false
	} else if objects[m.Object()] {
		return true
	}
	under := func(id DirID) bool {
		g := t.handy(t.dirs[id])
		if g == nil {
			return t.dirs[id] != nil && objects[Object{}]
		}
		line := []*dir{g[0]}
		for d := g[0].parent; d != nil; d = d.parent {
			line = append(line, d)
		}
		for _, d := range slices.Backward(line) {
			if !d.listed {
				g = d.self[:]
			} else {
				g = g.sub(d.name)
			}
			if slices.ContainsFunc(g, func(twin *dir) bool { return objects[twin.id] }) {
				return true
			}
		}
		return false
	}
	if m.Kind == Dir {
		return under(m.Dir)
	}
	names := m.Names()
	if !t.isCrowded(key(fileRows, m.File[:])) {
		names = t.NamesOf(m.File)
	}
	return slices.ContainsFunc(names, func(l Link) bool { return under(l.Parent) })
}

// MarkAbove adds to dirs the directories under which v's file has a name, as entries name them.
func (t *naming) MarkAbove(v *Version, dirs map[DirID]bool) {
	for _, l := range t.NamesOf(v.File) {
		for g := t.handy(t.dirs[l.Parent]); g != nil && !dirs[g[0].id]; g = t.handy(g[0].parent) {
			dirs[g[0].id] = true
		}
	}
}

// Siblings returns the shown versions of m's file.
func (t *records) Siblings(m *Meta) []*Version { return t.headsOf(m.File) }

// HeadsOf returns the shown versions of v's file or directory.
func (t *Tree) HeadsOf(v *Version) []*Version { return t.headsLike(v) }

// ObjectAt returns the id of what stands at a path.
func (t *Tree) ObjectAt(path string) (Object, bool) {
	e, err := t.Lookup(path)
	return e.Object(), err == nil
}

// PathOf returns where a file or directory now is, unless it has been deleted.
func (t *naming) PathOf(o Object) (string, bool) {
	if d := t.dirs[DirID(o)]; d != nil {
		path, rooted := t.dirPath(d)
		return path, rooted && (d.visible() || d == t.root)
	} else if names := t.NamesOf(FileID(o)); len(names) > 0 {
		return t.linkPath(names[0]), true
	}
	return "", false
}

// LastPathOf returns where a file or directory was as it was deleted, under its directory's present path.
func (t *naming) LastPathOf(o Object) (string, bool) {
	if d := t.dirs[DirID(o)]; d != nil {
		return t.dirPath(d)
	} else if past := t.pastOf(object{id: FileID(o)}); len(past) > 0 {
		return t.linkPath(t.lastGone(past).at), true
	}
	return "", false
}

// isUnder reports whether a name is in one of top's directories, or below.
func (t *naming) isUnder(l Link, top group) bool {
	d := t.dirs[l.Parent]
	return d != nil && slices.ContainsFunc(top, func(up *dir) bool { return d.depth() >= up.depth() && d.ancestor(up.depth()) == up })
}
