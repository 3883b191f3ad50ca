package folder

import (
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
)

// Directories stay in memory, and are made among the garbage of their files. Go's collector
// moves nothing, so each small object of theirs would keep a whole span of the heap in use.
// They are therefore kept in slabs of their own.

const dirsPerSlab = 64

func (t *placing) newDir(id DirID) *dir {
	if len(t.spare) == 0 {
		t.spare = make([]dir, dirsPerSlab)
	}
	d := &t.spare[0]
	t.spare = t.spare[1:]
	return d.init(id)
}

// pack moves the heads and names of some directories into slabs.
func pack(dirs []*dir) {
	var count, needed, length int
	for _, d := range dirs {
		for _, v := range d.heads {
			count, needed, length = count+1, needed+len(v.Needs), length+len(v.Name)
		}
	}
	versions, pointers, needs := make([]Version, 0, count), make(heads, 0, count), make([]causal.Dot, 0, needed)
	var names strings.Builder
	names.Grow(length)
	for _, d := range dirs {
		for _, old := range d.heads {
			versions, needs = append(versions, *old), append(needs, old.Needs...)
			names.WriteString(old.Name)
			v := &versions[len(versions)-1]
			if v.Name = names.String()[names.Len()-len(v.Name):]; v.Needs != nil {
				v.Needs = slices.Clip(needs[len(needs)-len(v.Needs):])
			}
			if pointers = append(pointers, v); d.listed && d.name == v.Name {
				d.name = v.Name
				d.parent.subs[d.name] = slices.Clip(d.parent.subs[d.name]) // This replaces the key too.
			}
		}
		if n := len(d.heads); n > 0 {
			d.heads = slices.Clip(pointers[len(pointers)-n:])
		}
	}
}
