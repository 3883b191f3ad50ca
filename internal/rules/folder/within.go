package folder

import "slices"

// Object names a file or directory, wherever it is moved. The zero Object is the root.
type Object [16]byte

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
			if slices.ContainsFunc(g, func(twin *dir) bool { return objects[Object(twin.id)] }) {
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

// Siblings returns the shown versions of m's file.
func (t *records) Siblings(m *Meta) []*Version { return t.headsOf(m.File) }
