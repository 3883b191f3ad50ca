package folder

import (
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

// home returns the member that new children go into.
func (g group) home() *dir {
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
