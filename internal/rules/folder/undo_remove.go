package folder

import (
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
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
	if slices.ContainsFunc(good, func(v *Version) bool { return v.isEcho() && bodies[0].isEcho() && v.original() == bodies[0].original() }) {
		return false // Another device has set the same side apart, and to strike one echo deletes both.
	}
	sameBytes := func(v *Version) bool { return v.body() == bodies[0].body() }
	if slices.ContainsFunc(good, func(v *Version) bool { return v.Role == Edit && sameBytes(v) }) && len(bodies) == 1 {
		if m, _ := good.merge().describe(good.bodies()[0]); m.link() != names[0] {
			u.noteReturn(&m, slices.Concat(bad, good))
		}
		return true
	}
	if u.keptByAnother(bodies[0], good) {
		return false
	}
	at := names[0]
	files := u.namedBefore(at)
	if files == nil {
		files = []file{{name: at.Name, parts: []part{{bodies: bodies}}}}
	}
	// Edits of a file that an undo has put back need no approval: had they come sooner, it would have replaced them.
	late := slices.ContainsFunc(good, func(v *Version) bool {
		return v.Role == Edit && v.Kind.hasBody() && v.isPutBack() && !v.isEcho() && v.Intent.Cause == causal.ByUndo
	})
	deletes := bodies[0].Kind != Deleted && !u.onlySetApart(bodies)
	if deletes && !late && !u.approved(u.names.before(at), bodies) {
		u.takeNameBack(at, bodies)
		return false
	}
	for _, v := range bad {
		u.names.leaving.Add(v.Dot)
	}
	if rest := sides(good); rest != nil && (rest[0].meta.link() != at || rest[0].Role != Edit) {
		u.noteReturn(&rest[0].meta, slices.Concat(bad, good))
	}
	if deletes && len(files) > 0 {
		u.noteRemoved(at, files, bodies)
	} else if u.onlySetApart(bodies) && bad.most(moves).Role == Move { // The device has renamed it too.
		u.returns = append(u.returns, comeback{Undone{Action: Restored, From: u.names.before(at)}, u.t.Named(bodies[0].original()).link()})
	} else if bodies[0].Kind == Deleted && len(files) > 0 && files[0].copy && files[0].parts[0].rank() != asideRank && !u.wrote(files[0].parts[0].face) {
		u.returns = append(u.returns, comeback{Undone{Action: Restored, From: u.names.before(Link{at.Parent, files[0].name})}, at})
	}
	return true
}

// keptByAnother reports whether another device has renamed a body's file, or changed its attributes.
func (u *undo) keptByAnother(body *Version, among heads) bool {
	return slices.ContainsFunc(among, func(v *Version) bool {
		return !u.wrote(v) && v.Role != Edit && !v.Incidental() && v.body() == body.body()
	})
}

// onlySetApart reports whether some bodies are only the echo of another device's side, which comes back as it was.
func (u *undo) onlySetApart(bodies []*Version) bool {
	if len(bodies) > 1 || !bodies[0].isEcho() {
		return false
	}
	old := u.t.Named(bodies[0].original())
	return old != nil && old.Kind.hasBody() && old.File != bodies[0].File && !u.wrote(old) && u.removed(old)
}

// namedBefore returns the files under a name as a dry run finds them: without those that this run has put there.
// It is nil if they are too many to read.
func (u *undo) namedBefore(at Link) []file {
	g := u.t.handy(u.t.dirs[at.Parent])
	if files, noted := u.crossedAmong[at]; noted || g == nil || u.t.crowdedIn(g, at.Name) {
		return files
	}
	all := u.t.named(g, at.Name)
	files := slices.DeleteFunc(append([]file{}, all...), func(f file) bool { return f.parts[0].face.Intent == u.intent })
	if len(files) > 0 && !all[0].copy {
		files[0].name, files[0].copy = at.Name, false
	}
	return files
}

// takeNameBack makes a conflict copy of some bodies that may not be deleted yet, if they
// have a name that another device's file would have without them.
func (u *undo) takeNameBack(at Link, bodies []*Version) {
	s := u.t.slot(u.t.group(u.t.dir(at.Parent)), at.Name)
	if len(s.files) < 2 || s.files[0].copy || !slices.ContainsFunc(bodies, func(v *Version) bool { return v.Dot == s.files[0].parts[0].bodies[0].Dot }) {
		return
	}
	i := slices.IndexFunc(s.files, func(f file) bool { return !u.wrote(f.parts[0].bodies[0]) })
	if i < 0 || s.files[i].parts[0].rank() == asideRank {
		return
	}
	body := s.files[i].parts[0].bodies[0]
	m, face := slices.DeleteFunc(slices.Clone(u.t.headsOf(body.File)), u.wrote).merge().describe(body)
	m.Role = Touch
	m.Rank, _ = s.outrank(nil)
	origin := face.inPlace()
	origin.Stand.Time++ // A move may be the face, and its rank would count instead.
	m.SetOrigin(origin)
	u.Drafts = append(u.Drafts, Draft{Meta: m, Intent: u.intent, Needs: []causal.Dot{body.Dot}})
	u.note(u.names.before(at), Restored)
}

// noteRemoved reports what becomes of the entries under a name once some bodies have gone.
func (u *undo) noteRemoved(at Link, files []file, bodies []*Version) {
	has := func(f file, test func(*Version) bool) bool {
		return slices.ContainsFunc(f.parts, func(p part) bool { return slices.ContainsFunc(p.bodies, test) })
	}
	stays := func(f file) bool {
		return has(f, func(v *Version) bool {
			return !u.names.leaving.Has(v.Dot) && (!u.wrote(v) || u.keptByAnother(v, u.t.headsOf(v.File)))
		})
	}
	movesBack := func(f file) bool {
		return slices.ContainsFunc(f.parts[0].tweaks, func(v *Version) bool { return v.Role == Move && u.wrote(v) })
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
		if i := slices.IndexFunc(files, func(heir file) bool { return stays(heir) && !movesBack(heir) }); i > 0 && !f.copy && files[i].parts[0].rank() != asideRank {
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
