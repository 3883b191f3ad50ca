package folder

import (
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/rules/unit"
)

// A unit keeps its conflict copies when a directory above it becomes a unit too. Their versions all have its name.

// nameCopies is for the subdirectories of a directory in a unit. Of those that wanted one name and did not merge, it
// moves each conflict copy to the name that it showed under. The unit around them is copied, and goes back, by names.
func (t *Tree) nameCopies(dirs map[string][]Meta, stand func(*dir) Stand) {
	for _, name := range slices.Sorted(maps.Keys(dirs)) {
		var rivals []*unitDir
		for i := range dirs[name] {
			if u := t.stampedAt(dirs[name][i].Dir); u != nil {
				rivals = append(rivals, u)
			}
		}
		if rivals == nil || len(dirs[name]) == 1 {
			continue
		}
		named := slices.MinFunc(rivals, func(a, b *unitDir) int {
			return cmp.Or(cmp.Compare(stand(b.top).Time, stand(a.top).Time), byID(a.top, b.top)) // as nameRivals does
		})
		dirs[name] = slices.DeleteFunc(dirs[name], func(was Meta) bool {
			d := t.dirs[was.Dir]
			merged := func(u *unitDir) bool { return unit.Named(name) != unit.None || t.mayBeMadeOf(u, d) }
			if d == nil || d == named.top || d.isPlain() && slices.ContainsFunc(rivals, merged) {
				return false
			}
			alias := name
			for attempt := 1; dirs[alias] != nil; attempt++ {
				alias = t.copyName(stand(d), name, attempt, false)
			}
			was.Name = alias
			dirs[alias] = []Meta{was}
			return true
		})
	}
}

// nameMembers is nameCopies for the members of one directory.
func (t *Tree) nameMembers(members []member) []member {
	if !slices.ContainsFunc(members, func(m member) bool { return m.meta.Kind == Dir && t.stampedAt(m.meta.Dir) != nil }) {
		return members
	}
	dirs, byDir := map[string][]Meta{}, map[DirID]*member{}
	for i := range members {
		if m := &members[i]; m.meta.Kind == Dir {
			dirs[m.meta.Name], byDir[m.meta.Dir] = append(dirs[m.meta.Name], m.meta), m
		}
	}
	t.nameCopies(dirs, func(d *dir) (s Stand) {
		if v := byDir[d.id].from; v != nil {
			s = v.stand()
		}
		return s
	})
	for name, some := range dirs {
		byDir[some[0].Dir].meta.Name = name
	}
	return members
}
