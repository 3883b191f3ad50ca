package folder

import (
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// A restore or an undo takes a unit back to a state that its stamps name, and only if history provably has all of
// that state. This file finds such states. unit_rewind.go and unit_undo.go choose among them.

// unitPasts has, for each directory that is or was an outermost unit, its shown and past versions.
type unitPasts map[*unitDir]causal.Set

// unitPasts leaves out the directories that have been plain again since before a time. It pauses for a Job.
func (w View) unitPasts(since int64) unitPasts {
	t, all, owners := w.t, unitPasts{}, map[DirID]*unitDir{}
	if !t.HasUnits() {
		return nil
	}
	for v := range t.Each(slices.Clone(t.Shown.Union(t.Past))) {
		in := cmp.Or(v.Dir, v.Parent)
		if s, ok := v.stamp(); ok {
			in = s.Unit
		}
		u, known := owners[in]
		if !known {
			u = t.outermostStamped(in, since)
			owners[in] = u
		}
		if u != nil {
			dots := all[u]
			dots.Add(v.Dot)
			all[u] = dots
		}
		w.pause()
	}
	return all
}

func (t *Tree) outermostStamped(id DirID, since int64) (outer *unitDir) {
	for d, depth := t.dirs[id], 0; d != nil && d != t.root && depth < MaxDepth; depth++ {
		u := d.unit
		if u != nil && u.stamped() && (u.active() || !d.visible() || u.by.time >= since) {
			outer = u
		}
		if d = d.parent; u != nil && u.hidden {
			own, _ := u.top.own()
			d = t.dirs[own.Parent]
		}
	}
	return outer
}

// stampIn returns v's stamp, if that is of a directory. One of a unit inside it says nothing of its states.
func (v *Version) stampIn(u *unitDir) (unit.Stamp, bool) {
	s, ok := v.stamp()
	return s, ok && s.Unit == u.top.id
}

func (v *Version) date() int64 {
	_, _, at := v.Byline()
	return at
}

// A unitCut parts the versions of a unit's directory into those that led to a state, and the later ones.
type unitCut struct {
	in *unitDir
	// state has no Line if it is from before the first stamp.
	state unit.Stamp
	// What has no stamp, or is a look, is later if it is dated after at, or if spoilt is set and says so.
	at     int64
	spoilt func(*Version) bool
}

func (c *unitCut) later(v *Version) bool {
	switch s, ok := v.stampIn(c.in); {
	case !ok:
	case s.Role >= unit.End:
		return s.Family == c.state.Family || len(c.state.Line) == 0 // Otherwise the directory has been used again.
	case !c.state.Line.Includes(s.Line):
		return true
	case s.Role != unit.Look:
		return false
	}
	return v.date() > c.at || c.spoilt != nil && c.spoilt(v)
}

// outlasts reports whether nothing before the cut has replaced v.
func (c *unitCut) outlasts(t *Tree, v *Version) bool {
	if t.isShown(v) {
		return true
	} else if t.Get(v.by.Dot) == nil && v.by.Time <= c.at {
		return false
	}
	return !slices.ContainsFunc(append(slices.Clip(v.alsoBy), v.by.Dot), func(d causal.Dot) bool {
		by := t.Get(d)
		return by != nil && !c.later(by)
	})
}

// A doubt is how far history falls short of a state.
type doubt int

const (
	noDoubt doubt = iota
	// forgotten means that a checkpoint has left nothing of some versions, which may or may not have been in it.
	forgotten
	missing
)

// stateAt returns what a unit had at a cut, given its versions. Whatever has left it since is named by a later version,
// so it is whole if all that those name is still known. Where that is forgotten, only a seal can tell. It pauses for a Job.
func (w View) stateAt(c *unitCut, dots causal.Set) (then *moment, whole bool) {
	for {
		stubs := dots.Intersect(w.t.Stubs)
		if then, whole = w.readState(c, dots); stubs.Includes(dots.Intersect(w.t.Stubs)) {
			return then, whole
		}
	}
}

// readState is stateAt, but its answer counts only if none of the versions has expired meanwhile.
func (w View) readState(c *unitCut, dots causal.Set) (then *moment, whole bool) {
	seal := w.sealAt(c, dots)
	if seal.Deleted { // A look that was made apart is no part of that.
		return w.newMoment(c.at), true
	}
	var order []object
	var unwound causal.Set
	t, shown := w.t, map[object]heads{} // Those that are parked are not among a file's heads.
	then, worst := w.newMoment(c.at), noDoubt
	for v := range t.Each(dots) {
		if w.pause(); c.later(v) {
			worst = max(worst, w.doubtOfWhatWent(c, v, &unwound))
		}
		if v.Kind == Stub { // It has expired since it was listed. If it was in the state, a later version names it.
			continue
		}
		o := v.object()
		if _, met := shown[o]; !met && !v.IsNote() {
			order, shown[o] = append(order, o), nil
		}
		if t.isShown(v) {
			shown[o] = append(shown[o], v)
		}
	}
	placed := make([]placedHeads, len(order))
	for i, o := range order {
		w.pause()
		worst = max(worst, then.addAsOf(c, o, shown[o], &placed[i]))
	}
	then.keepParents(c.in.top.id)
	sum := then.sumUnder(c.in.top.id, placed)
	for _, names := range then.files {
		for name, sides := range names {
			if len(sides) > 1 {
				names[name] = withoutSpareLooks(sides, func(s side) (*Version, string) { return s.Version, name })
			}
		}
	}
	if seal.Known {
		return then, worst < missing && seal.Sum == sum.sum
	}
	return then, worst == noDoubt
}

// sealAt returns the seal of a cut's state, if history also has the next change. Otherwise
// the cut may lie after some that have been thinned out. It pauses for a Job.
func (w View) sealAt(c *unitCut, dots causal.Set) (seal unit.Seal) {
	end, hasNext := c.state.Line.End(), false
	for v := range w.t.Each(dots) {
		w.pause()
		switch s, ok := v.stampIn(c.in); {
		case !ok || !s.Line.Includes(c.state.Line):
		case s.Line.End() == end && s.Role == unit.Change && !seal.Known:
			seal = v.seal(&s)
		case s.Line.End().Last == end.Last+1 && s.Role <= unit.Part:
			hasNext = true
		}
	}
	seal.Known = seal.Known && hasNext
	return seal
}

// doubtOfWhatWent looks in history for all that a later version has taken from the state, directly or through stubs.
func (w View) doubtOfWhatWent(c *unitCut, v *Version, unwound *causal.Set) (worst doubt) {
	t := w.t
	for work := []*Version{v}; len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			w.pause()
			switch old := t.Named(ref); {
			case old == nil:
				worst = forgotten
			case old.Kind != Stub || unwound.Has(old.Dot):
			case c.later(old):
				unwound.Add(old.Dot)
				work = append(work, old)
			case c.outlasts(t, old) && !t.wasDeletion(old):
				return missing
			}
		}
	}
	return worst
}

// wasDeletion reports whether a stub is known to have put nothing in the place of what it replaced, as a note does.
func (t *records) wasDeletion(stub *Version) bool {
	if stub.at.Name == noteName { // The note that closes a change may replace nothing.
		return true
	}
	for _, ref := range slices.Backward(stub.Replaces) {
		if old := t.Named(ref); old != nil && old.by.Dot == stub.Dot {
			return old.by.Deleted
		}
	}
	return stub.Strike
}

// placedHeads are the versions that a file or directory had at a cut, and the directories that it was in.
type placedHeads struct {
	live heads
	in   []DirID
}

// sumUnder leaves out what was elsewhere by then, as a file is that left the directory before that became a unit.
func (m *moment) sumUnder(top DirID, all []placedHeads) *summing {
	under, sum := map[DirID]bool{top: true}, newSumming(top)
	for work := []DirID{top}; len(work) > 0; work = work[1:] {
		for _, dirs := range m.dirs[work[0]] {
			for i := range dirs {
				if id := dirs[i].Dir; !under[id] {
					under[id], work = true, append(work, id)
				}
			}
		}
	}
	for _, p := range all {
		if p.in == nil || slices.ContainsFunc(p.in, func(id DirID) bool { return under[id] }) {
			for _, v := range p.live {
				sum.add(&v.Meta)
			}
		}
	}
	return sum
}

// addAsOf notes what a file or directory was at a cut, there and in placed.
func (m *moment) addAsOf(c *unitCut, o object, shown heads, placed *placedHeads) doubt {
	t := m.t
	all := slices.DeleteFunc(t.everyVersionOf(o, shown), c.later)
	replaced := t.replacedBy(all)
	live := slices.DeleteFunc(slices.Clone(heads(all)), func(v *Version) bool { return replaced.Has(v.Dot) || !c.outlasts(t, v) })
	for _, member := range t.membersOf(o, live) {
		if member.from == nil {
			continue
		} else if placed.in = append(placed.in, member.meta.Parent); o.dir {
			addAt(m.dirs, member.meta.link(), member.meta)
		} else {
			addAt(m.files, member.meta.link(), side{member.from, member.meta})
		}
	}
	placed.live = live
	undated := func(v *Version) bool { // A checkpoint does not say when it went.
		return !t.isShown(v) && v.by.Dot == causal.Dot{} && v.alsoBy == nil && v.carried() == nil
	}
	switch {
	case live.bodies() == nil && slices.ContainsFunc(all, func(v *Version) bool { return !v.InUnit() && m.livedOn(v) }):
		return missing // A strike from before the first stamp is none of the unit's versions.
	case slices.ContainsFunc(live, undated):
		return forgotten
	}
	return noDoubt
}

// everyVersionOf returns the past versions and the heads of a file or directory, and some more, each once.
func (t *Tree) everyVersionOf(o object, more heads) []*Version {
	all := t.pastOf(o)
	if !o.dir {
		all = append(all, t.headsOf(o.id)...)
	} else if d := t.dirs[o.id]; d != nil {
		all = append(all, d.heads...)
	}
	all = append(all, more...)
	slices.SortStableFunc(all, func(a, b *Version) int { return a.Compare(b.Dot) })
	return slices.CompactFunc(all, func(a, b *Version) bool { return a.Dot == b.Dot })
}

// keepParents adds the deleted directories under top that only their entries kept.
func (m *moment) keepParents(top DirID) {
	has := map[DirID]bool{top: true}
	var work []DirID
	for parent, names := range m.dirs {
		for _, dirs := range names {
			for i := range dirs {
				if has[dirs[i].Dir] = true; dirs[i].Dir != top {
					work = append(work, parent)
				}
			}
		}
	}
	for work = slices.AppendSeq(work, maps.Keys(m.files)); len(work) > 0; work = work[1:] {
		if d := m.t.dirs[work[0]]; d != nil && !has[d.id] && d.descendsFrom(top) {
			own, _ := d.own()
			has[d.id], work = true, append(work, own.Parent)
			addAt(m.dirs, own.link(), own)
		}
	}
}
