package folder

import "slices"

// vanished returns the files and directories that the versions being undone
// replaced, and that no other device has taken up since, oldest first.
//
// Walking back from the author's heads finds all that an honest device replaced.
// A hostile version can leave no head: it replaces itself, or stands at a place
// that is replaced already, or looks like a file that the owner will delete.
func (u *undo) vanished() (found []*Version) {
	var undone []*Version
	done := map[*Version]bool{}
	for _, v := range u.t.effective() {
		if u.covers(v) {
			undone = append(undone, v)
			continue
		}
		for _, prior := range u.t.Prior(v) {
			if !prior.sharesName(v) && !u.covers(prior) && slices.ContainsFunc(u.t.at(prior.Place), u.covers) {
				continue // v was meant for the other version at that place
			}
			for ; prior != nil && !done[prior]; prior = u.continued(prior) {
				done[prior] = true
			}
		}
	}
	for _, by := range undone {
		for _, v := range u.t.struck(by) {
			if !done[v] && v.is(shown) && v.is(retired) && (v.Kind.hasBody() || v.Kind == Dir) && !u.covers(v) && !u.retaken(v) {
				done[v], found = true, append(found, v)
			}
		}
	}
	slices.SortFunc(found, ageOrder)
	return found
}

// bystanders returns the honest heads that drafts would replace, because a version
// being undone has taken the same place.
func (u *undo) bystanders(drafts []Draft) (found []*Version) {
	for _, d := range drafts {
		for _, p := range d.Replaces {
			found = append(found, slices.DeleteFunc(u.t.at(p), func(v *Version) bool { return !v.head() || u.covers(v) })...)
		}
	}
	return found
}

// struck returns the held versions at v's place, and the nearest behind that and
// each place that it names. Unlike Prior it looks into earlier stretches, where a
// hostile version can replace a file that no link has taken away.
func (t *Tree) struck(v *Version) []*Version {
	out := t.lines[v.Place.Line].nearest(nil, v.Place.N-1)
	for _, p := range v.Replaces {
		out = t.line(p.Line).nearest(out, p.N)
	}
	return append(out, t.at(v.Place)...)
}

// at returns the versions that are held at a place.
func (t *Tree) at(p Place) []*Version { return between(nil, t.lines[p.Line].root, p.N-1, p.N) }

func (v *Version) sharesName(other *Version) bool {
	return v.Parent == other.Parent && v.Name == other.Name
}

// continued returns the one version that v, if it is being undone, is an edit or
// a rename of. A change to v on another device is a change to that file alone.
func (u *undo) continued(v *Version) (renamed *Version) {
	if !u.covers(v) {
		return nil
	}
	for _, prior := range u.t.Prior(v) {
		if prior.sharesName(v) {
			return prior
		}
		if prior.body() == v.body() && prior.Dir == v.Dir {
			renamed = prior
		}
	}
	return renamed
}

// retaken reports whether a head that is not being undone stands in v's place.
func (u *undo) retaken(v *Version) bool {
	var heads []*Version
	if v.Kind.hasBody() {
		g := u.t.group(u.t.dirs[v.Parent])
		heads = append(g.versions(filesOf, v.Name), g.versions(gravesOf, v.Name)...)
	} else if d := u.t.dirs[v.Dir]; d != nil {
		heads = d.heads
	}
	return slices.ContainsFunc(heads, func(head *Version) bool { return !u.covers(head) })
}

// effective returns the heads, the history and the stubs that lead to other lines.
func (t *Tree) effective() []*Version {
	all := slices.Collect(t.Heads())
	for _, v := range t.past {
		if v.is(retired) {
			all = append(all, v)
		}
	}
	for _, l := range t.lines {
		if l.rare != nil {
			all = append(all, l.rare.stubs...)
		}
	}
	return all
}
