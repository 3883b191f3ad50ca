package folder

import (
	"maps"
	"slices"
)

// mayRemove asks about each of some versions, since a dry run notes those that it is asked about.
func (u *undo) mayRemove(versions heads) bool {
	ok := true
	for _, v := range versions {
		ok = (u.terms.MayRemove == nil || u.terms.MayRemove(v.Dot)) && ok
	}
	return ok
}

// approved reports whether some versions may be deleted, and otherwise says that they wait.
func (u *undo) approved(path string, versions heads) bool {
	ok := u.mayRemove(versions)
	if !ok {
		u.note(path, Unapproved)
	}
	return ok
}

// removeFile reports whether the bad heads of a file, which replaced nothing, are to be struck.
func (u *undo) removeFile(bad, good heads) bool {
	bodies, names := bad.bodies(), slices.Concat(bad, good).names()
	if bodies == nil {
		return true // Touches of nothing.
	}
	sameBytes := func(v *Version) bool { return v.body() == bodies[0].body() }
	if slices.ContainsFunc(good, func(v *Version) bool { return v.Role == Edit && sameBytes(v) }) && len(bodies) == 1 {
		if m, _ := good.merge().describe(good.bodies()[0]); m.link() != names[0] {
			u.noteReturn(&m, slices.Concat(bad, good))
		}
		return true
	}
	if slices.ContainsFunc(good, func(v *Version) bool { return v.Role != Edit && !v.Incidental() && sameBytes(v) }) {
		return false // Another device has renamed it, or changed its attributes.
	}
	at := names[0]
	files := []file{{name: at.Name, parts: []part{{bodies: bodies}}}}
	if g := u.t.handy(u.t.dirs[at.Parent]); g != nil && !u.t.crowdedIn(g, at.Name) {
		files = u.t.named(g, at.Name)
	}
	if bodies[0].Kind != Deleted && !u.approved(u.names.before(at), bodies) {
		return false
	}
	for _, v := range bad {
		u.names.leaving.Add(v.Dot)
	}
	if rest := sides(good); rest != nil && (rest[0].meta.link() != at || rest[0].Role != Edit) {
		u.noteReturn(&rest[0].meta, slices.Concat(bad, good))
	}
	if bodies[0].Kind != Deleted && len(files) > 0 {
		u.noteRemoved(at, files, bodies)
	}
	return true
}

// noteRemoved reports what becomes of the entries under a name once some bodies have gone.
func (u *undo) noteRemoved(at Link, files []file, bodies []*Version) {
	has := func(f file, test func(*Version) bool) bool {
		return slices.ContainsFunc(f.parts, func(p part) bool { return slices.ContainsFunc(p.bodies, test) })
	}
	stays := func(f file) bool {
		return has(f, func(v *Version) bool { return !u.wrote(v) && !u.names.leaving.Has(v.Dot) })
	}
	goes := func(v *Version) bool {
		return slices.ContainsFunc(bodies, func(b *Version) bool { return b.Dot == v.Dot })
	}
	path := func(f file) string { return u.names.before(Link{at.Parent, f.name}) }
	for _, f := range files {
		if !has(f, goes) || stays(f) {
			continue
		}
		u.note(path(f), Removed)
		if i := slices.IndexFunc(files, stays); i > 0 && !f.copy && files[i].parts[0].rank() != asideRank {
			u.returns = append(u.returns, comeback{Undone{Action: Restored, From: path(files[i])}, at})
		}
	}
}

// removeDirs strikes the heads of the directories that the device has made.
func (u *undo) removeDirs(needless []heads) {
	byDepth := map[int][]heads{}
	for _, bad := range needless {
		u.t.rows.Charge(1)
		if u.pause(); len(bad) > 0 && u.t.dirs[bad[0].Dir] != nil {
			depth := u.t.dirs[bad[0].Dir].depth()
			byDepth[depth] = append(byDepth[depth], bad)
		}
	}
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(byDepth))) {
		for _, bad := range byDepth[depth] {
			if u.pause(); u.t.dirs[bad[0].Dir] != nil {
				u.removeDir(u.t.dirs[bad[0].Dir], bad)
			}
		}
	}
}

func (u *undo) removeDir(d *dir, bad heads) {
	honest := func(d *dir) bool { return slices.DeleteFunc(slices.Clone(d.heads), u.wrote).bodies() != nil }
	if d.parent != nil && !honest(d) {
		path := u.names.before(Link{d.parent.id, d.name})
		if u.names.stays(u.View, d) { // Its entries keep it.
			if u.mayRemove(bad) {
				u.strike(bad)
			}
			return
		} else if !u.approved(path, bad) {
			return
		}
		u.names.gone[d.id] = true
		if !slices.ContainsFunc(u.t.handy(d), func(twin *dir) bool {
			_, moves := u.names.will[twin.id]
			return !u.names.gone[twin.id] && !moves
		}) {
			u.note(path, Removed)
		}
	}
	u.strike(bad)
}
