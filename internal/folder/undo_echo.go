package folder

import (
	"cmp"
	"slices"
)

// A likeness is all that a user can see of a version.
type likeness struct {
	kind  Kind
	name  fileName
	dir   DirID
	body  body
	mode  uint32
	mtime int64
}

func likenessOf(v *Version) likeness {
	l := likeness{kind: v.Kind, name: fileName{v.Parent, v.Name}, dir: v.Dir}
	if v.Kind.hasBody() || v.Kind == Dir {
		l.body, l.mode, l.mtime = v.body(), v.Mode, v.MTime
	}
	return l
}

// findEchoes finds the versions by which other devices only went back from one of
// the changes being undone to an earlier one, as an undo with too late a time
// does. An echo holds nothing of its writer's, so it is undone too.
func (u *undo) findEchoes() {
	u.echoes = map[*Version]bool{}
	undone := map[likeness]bool{}
	for _, v := range u.t.past {
		if v.is(retired) && u.covers(v) {
			undone[likenessOf(v)] = true
		}
	}
	alike := slices.DeleteFunc(u.t.effective(), func(v *Version) bool { return v.Author == u.author || !undone[likenessOf(v)] })
	// An echo can replace an echo, so the earlier must be judged first.
	slices.SortFunc(alike, func(a, b *Version) int {
		return cmp.Or(cmp.Compare(a.came, b.came), cmp.Compare(a.Time, b.Time), lineOrder(a, b))
	})
	for _, v := range alike {
		if !slices.ContainsFunc(u.t.Prior(v), u.covers) {
			continue
		}
		// If the file was the same before the changes began, it is as it should be.
		origins, _ := u.origins(v)
		u.echoes[v] = !slices.ContainsFunc(origins, func(o *Version) bool { return likenessOf(o) == likenessOf(v) })
	}
}
