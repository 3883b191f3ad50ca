package folder

import (
	"iter"
	"maps"
	"slices"
)

// A group is one directory of the view: all the dirs that have the same path,
// sorted by id. The first stands for the group.
type group []*dir

// group returns the dirs that d is merged with, itself included.
func (t *naming) group(d *dir) group {
	if t.twins == 0 || !d.listed {
		return d.self[:]
	}
	return t.group(d.parent).sub(d.name)
}

// maxTwins bounds a group that is handy.
const maxTwins = 64

// handy is group at a bounded cost. It returns nil for a directory that is absurdly
// deep, or is in one that has merged with a crowd.
func (t *naming) handy(d *dir) group {
	if d == nil || d.absurd() {
		return nil
	}
	return t.narrowGroup(d)
}

func (t *naming) narrowGroup(d *dir) group {
	if t.twins == 0 || !d.listed {
		return d.self[:]
	} else if g := t.narrowGroup(d.parent); g != nil && t.narrow(g, d.name) {
		return g.sub(d.name)
	}
	return nil
}

// narrow reports whether few enough of g's subdirectories have a name.
func (t *naming) narrow(g group, name string) bool {
	n := 0
	for _, d := range g {
		n += len(d.subs[name])
	}
	return n <= min(maxTwins, t.crowd)
}

// byName yields each name in g, in order, with the members that have something under it.
// The first member is always among them, since it stands for the group.
func (t *records) byName(g group) iter.Seq2[string, group] {
	return func(yield func(string, group) bool) {
		having := map[string]group{}
		for _, d := range g {
			for _, name := range slices.AppendSeq(t.fileNames(d.self[:]), maps.Keys(d.subs)) {
				if some := having[name]; some == nil && d != g[0] {
					having[name] = group{g[0], d}
				} else if some == nil {
					having[name] = g[:1:1]
				} else if some[len(some)-1] != d {
					having[name] = append(some, d)
				}
			}
		}
		for _, name := range slices.Sorted(maps.Keys(having)) {
			if !yield(name, having[name]) {
				return
			}
		}
	}
}

// sub returns the subdirectory called name, or nil. The result is good only
// until the Tree next changes.
func (g group) sub(name string) group {
	if len(g) == 1 && len(g[0].subs[name]) < 2 {
		return g[0].subs[name]
	}
	var out group
	for _, d := range g {
		out = append(out, d.subs[name]...)
	}
	slices.SortFunc(out, byID)
	return out
}

// everSub is sub with the deleted directories of that name as well.
func (g group) everSub(name string) group {
	var out group
	for _, d := range g {
		out = append(append(out, d.subs[name]...), d.gone[name]...)
	}
	slices.SortFunc(out, byID)
	return out
}

// home returns the member that new children go into. If one is a unit with a state, they get its stamp.
func (g group) home() *dir {
	if u := g.unit(); u != nil && u.stamped() && u.top.exists() {
		return u.top
	}
	return g[max(0, slices.IndexFunc(g, (*dir).exists))]
}

func (g group) empty() bool {
	return !slices.ContainsFunc(g, func(d *dir) bool { return !d.empty() })
}

func subsOf(d *dir) map[string][]*dir { return d.subs }
func goneOf(d *dir) map[string][]*dir { return d.gone }

// dirNames returns the sorted keys of one kind of map, across a group.
func (g group) dirNames(of func(*dir) map[string][]*dir) []string {
	var out []string
	for _, d := range g {
		out = slices.AppendSeq(slices.Grow(out, len(of(d))), maps.Keys(of(d)))
	}
	slices.Sort(out)
	return slices.Compact(out)
}

// fileNames returns the sorted names that files, links or deletions claim.
func (t *records) fileNames(g group) (out []string) {
	for _, d := range g {
		prefix := key(nameRows, d.id[:])
		for k := range t.rows.Scan(prefix, "") {
			out = append(out, k[len(prefix):])
		}
	}
	if len(g) > 1 {
		slices.Sort(out)
	}
	return slices.Compact(out)
}
