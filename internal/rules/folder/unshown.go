package folder

import (
	"maps"
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
)

// Scope is how much of what is at a path an answer rests on.
type Scope uint8

// The scopes. Each includes those before it.
const (
	// OneName is the name itself, and the directories that lead to it.
	OneName Scope = iota
	// Entries is also what a listing of it would give.
	Entries
	// Subtree is also all that is under it.
	Subtree
)

// Unshown says where some waiting versions would change the view, if they took effect. It may
// name too much, but not too little, except that it leaves out changes of attributes alone.
// The zero Unshown has been told of none.
type Unshown struct {
	// Noted has the versions that it has been told of. Nameless has those of them of which
	// only the header had come, so that it knows only what they replace.
	Noted, Nameless causal.Set

	in map[DirID]causal.Set
	// at has the names that would be given or taken, and ways those of them that are of directories.
	at, ways map[Link][]causal.Dot
	replaces map[Object][]causal.Dot
	// entering has the versions that would give a name in a directory, and below the directories among what they name.
	entering map[DirID]causal.Set
	below    map[DirID][]DirID
}

// Note tells u of a waiting version. The cost follows how many that replaces, directly or by
// way of bare headers.
func (u *Unshown) Note(t *Tree, v *Version) {
	if u.in == nil {
		u.in, u.replaces = map[DirID]causal.Set{}, map[Object][]causal.Dot{}
		u.at, u.ways = map[Link][]causal.Dot{}, map[Link][]causal.Dot{}
		u.entering, u.below = map[DirID]causal.Set{}, map[DirID][]DirID{}
	}
	if u.Noted.Add(v.Dot); v.Kind == Stub && !v.Strike {
		u.Nameless.Add(v.Dot)
	}
	if v.GivesUp || v.Role == Touch {
		return
	}
	u.noteNames(t, v, v.Dot)
	u.noteEntry(v)
	var passed causal.Set
	for refs := slices.Clone(v.Replaces); len(refs) > 0; refs = refs[1:] {
		switch old := t.Named(refs[0]); {
		case old == nil:
		case old.Kind != Stub:
			u.noteNames(t, old, v.Dot)
			u.replaces[old.Object()] = appendNew(u.replaces[old.Object()], v.Dot)
		case t.Waiting.Has(old.Dot) && !passed.Has(old.Dot) && !u.Nameless.Has(v.Dot): // It would pass along with v.
			passed.Add(old.Dot)
			refs = append(refs, old.Replaces...)
		}
	}
}

// noteNames notes that by would change the names that v gives its file, and those that the file has now.
func (u *Unshown) noteNames(t *Tree, v *Version, by causal.Dot) {
	if v.Kind == Stub || v.Kind == Cuts {
		return
	}
	names := v.Names()
	if d := t.dirs[v.Dir]; v.Kind != Dir {
		names = append(names, t.NamesOf(v.File)...)
	} else if d != nil && d.parent != nil {
		names = append(names, Link{d.parent.id, d.name})
	}
	for _, l := range names {
		u.noteName(l, v.Kind == Dir, by)
		// A name in a deleted directory brings that back.
		for d := t.dirs[l.Parent]; d != nil && d.parent != nil && !d.listed && !d.absurd(); d = d.parent {
			u.noteName(Link{d.parent.id, d.name}, true, by)
		}
	}
}

func (u *Unshown) noteEntry(v *Version) {
	if v.Kind == Stub || v.Kind == Cuts {
		return
	}
	for _, l := range v.Names() {
		entering := u.entering[l.Parent]
		entering.Add(v.Dot)
		if u.entering[l.Parent] = entering; v.Kind == Dir {
			u.below[l.Parent] = append(u.below[l.Parent], v.Dir)
		}
	}
}

// Entering returns the noted versions that would give a name in a directory for which covered holds,
// or in one that they would put there.
func (u *Unshown) Entering(covered func(DirID) bool) (dots causal.Set) {
	met := map[DirID]bool{}
	work := slices.DeleteFunc(slices.Collect(maps.Keys(u.entering)), func(id DirID) bool { return !covered(id) })
	for ; len(work) > 0; work = work[1:] {
		if id := work[0]; !met[id] {
			met[id], work = true, append(work, u.below[id]...)
			dots.AddAll(u.entering[id])
		}
	}
	return dots
}

// Unlisted returns those of some noted versions that would give a name which a view's directory lacks.
func (u *Unshown) Unlisted(among causal.Set, w View, path string) (dots causal.Set) {
	n, err := w.existing(path)
	if err != nil {
		return nil
	}
	for _, d := range n.sub {
		lacks := func(l Link) bool {
			_, err := w.t.At(d.id).Lookup(l.Name)
			return l.Parent == d.id && err != nil
		}
		for v := range w.t.Each(u.entering[d.id].Intersect(among)) {
			if slices.ContainsFunc(v.Names(), lacks) {
				dots.Add(v.Dot)
			}
		}
	}
	return dots
}

// EnteringUnder is Entering for a view's directory, and all that is under it.
func (u *Unshown) EnteringUnder(w View, path string) causal.Set {
	n, err := w.existing(path)
	if err != nil {
		return nil
	}
	return u.Entering(func(id DirID) bool {
		for d := w.t.dirs[id]; d != nil; d = d.parent {
			if slices.Contains(n.sub, d) {
				return true
			}
		}
		return false
	})
}

func (u *Unshown) noteName(l Link, isDir bool, by causal.Dot) {
	in := u.in[l.Parent]
	in.Add(by)
	if u.in[l.Parent], u.at[l] = in, appendNew(u.at[l], by); isDir {
		u.ways[l] = appendNew(u.ways[l], by)
	}
}

func appendNew(dots []causal.Dot, d causal.Dot) []causal.Dot {
	if len(dots) > 0 && dots[len(dots)-1] == d {
		return dots
	}
	return append(dots, d)
}

// Replaces reports whether one of some noted versions replaces a version of v's file or directory.
func (u *Unshown) Replaces(among causal.Set, v *Version) bool {
	return slices.ContainsFunc(u.replaces[v.Object()], among.Has)
}

// Changes reports whether one of some noted versions would change what a view has at a path.
func (u *Unshown) Changes(among causal.Set, w View, path string, scope Scope) bool {
	path, err := CleanPath(path)
	if err != nil || w.t.dirs[w.dir] == nil {
		return false
	}
	named := func(index map[Link][]causal.Dot, g group, name string) bool {
		return slices.ContainsFunc(g, func(d *dir) bool { return slices.ContainsFunc(index[Link{d.id, name}], among.Has) })
	}
	g := w.t.handy(w.t.dirs[w.dir])
	if g == nil {
		return true
	}
	for d := g[0]; d.parent != nil; d = d.parent {
		if named(u.ways, w.t.group(d.parent), d.name) {
			return true
		}
	}
	for rest := path; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		sub := g.sub(name)
		if sub == nil {
			return named(u.at, g, name) || slices.ContainsFunc(w.t.originals(g, name), func(of string) bool { return named(u.at, g, of) })
		} else if named(u.ways, g, name) {
			return true
		}
		g = sub
	}
	return scope != OneName && u.changesIn(among, w.t, g, scope == Subtree)
}

// Giving returns the noted versions that would give or take the first name on a path which a view lacks.
func (u *Unshown) Giving(w View, path string) (dots causal.Set) {
	path, err := CleanPath(path)
	if err != nil || w.t.dirs[w.dir] == nil {
		return nil
	}
	g := w.t.handy(w.t.dirs[w.dir])
	for name := range strings.SplitSeq(path, "/") {
		if sub := g.sub(name); sub != nil {
			g = sub
			continue
		}
		for _, d := range g {
			dots.AddAll(causal.SetOf(u.at[Link{d.id, name}]...))
		}
		break
	}
	return dots
}

func (u *Unshown) changesIn(among causal.Set, t *Tree, g group, deep bool) bool {
	changed := func(id DirID) bool { return len(u.in[id].Intersect(among)) > 0 }
	if !deep {
		return slices.ContainsFunc(g, func(d *dir) bool { return changed(d.id) })
	} else if g[0] == t.root {
		return len(among) > 0
	}
	for id := range u.in {
		for d := t.dirs[id]; d != nil; d = d.parent {
			if (slices.Contains(g, d) || d.absurd()) && changed(id) {
				return true
			}
		}
	}
	return false
}
