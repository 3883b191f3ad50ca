package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// A plain change and a founding that were made apart do not merge, whichever a device has first.
//
//   - If the change shows, the directory is apart. The unit's versions are parked, and the device gives
//     its own state a stamp, which makes an ordinary fork.
//   - If the unit shows, the change is late. It is parked, and the device copies the unit.

// isApartFrom reports whether a state rests on a basis that u's directory does not have.
func (u *unitDir) isApartFrom(line unit.Line) bool {
	return slices.ContainsFunc(u.foundings, func(f *founding) bool { return u.refuses(f) && line.Includes(f.line) })
}

func (u *unitDir) apart() bool { return slices.ContainsFunc(u.foundings, u.refuses) }

func (u *unitDir) refuses(f *founding) bool { return f.odd != (causal.Dot{}) && u.awaits(f) }

// awaits reports whether f goes on from the state that shows.
func (u *unitDir) awaits(f *founding) bool {
	return !u.ended && !u.older && f.line.Includes(u.tip.Line) && !u.tip.Line.Includes(f.line)
}

// weigh compares u's directory with the bases that it has yet to show.
func (t *Tree) weigh(u *unitDir) {
	for _, f := range u.foundings {
		if !u.awaits(f) || f.weighed && (f.odd == causal.Dot{} || t.isOdd(u, f, f.odd)) {
			continue
		}
		was := u.apart()
		f.weighed, f.odd = true, causal.Dot{}
		basis, here := t.basisOf(f), dotsOf(View{t: t}.versionsIn(u.top.self[:]))
		for _, d := range slices.AppendSeq(slices.Collect(basis.Minus(here).All()), here.Minus(basis).All()) {
			if t.isOdd(u, f, d) {
				f.odd = d
				break
			}
		}
		t.units.unarranged = t.units.unarranged || was != u.apart()
		t.touch(u.top)
	}
}

// weighAgain is given the new heads of something in u's directory. A unit inside it goes on changing while a founding is parked.
func (t *placing) weighAgain(u *unitDir, h heads) {
	for _, f := range u.foundings {
		if f.weighed && f.odd == (causal.Dot{}) && f.author != t.hooks.Self && u.awaits(f) && !t.basisOf(f).Includes(dotsOf(h)) {
			f.weighed = false
			t.touch(u.top)
		}
	}
}

// isOdd reports whether a version, which only one of the directory and the basis has, shows that they were
// made apart. Otherwise this device is only behind.
func (t *Tree) isOdd(u *unitDir, f *founding, d causal.Dot) bool {
	switch v := t.Get(d); {
	case t.isRevoked(f):
		return false
	case v == nil:
		return t.forgotten(d) && !t.covered(f.notes.First())
	case !t.basisOf(f).Has(d) && v.IsNote() && (t.dirs[v.Parent] == nil || !t.dirs[v.Parent].visible()):
		return false // It has outlived a unit inside u, and so is in no basis.
	case !t.basisOf(f).Has(d):
		return t.inView(d) && t.isNewTo(u, f, v) && !t.isOutside(u.top.id, t.placer(v)) && !u.drops(f, d)
	case t.Shown.Has(d):
		move := t.placer(v)
		return move.Role == Move && t.isShown(move) && !move.Superseded && t.isOutside(u.top.id, move) && t.isNewTo(u, f, move)
	default:
		return !t.Waiting.Has(d) && !t.Kept.Has(d) && t.wentApart(u, f, v, v.by)
	}
}

// drops reports whether something parked on the way to f's state, or after it, replaces a version.
func (u *unitDir) drops(f *founding, d causal.Dot) bool {
	for text, p := range u.parked {
		if p.leaving.Has(d) && (text == "" || p.stamp.Role < unit.End && p.stamp.Line.Includes(f.line)) {
			return true
		}
	}
	return false
}

// headsLike returns the heads of v's file or directory.
func (t *naming) headsLike(v *Version) heads {
	if v.Kind != Dir {
		return t.headsOf(v.File)
	} else if d := t.dirs[v.Dir]; d != nil {
		return d.heads
	}
	return nil
}

// placer returns the head that gives v's file or directory its name, or else v.
func (t *naming) placer(v *Version) *Version {
	if h := t.headsLike(v); len(h) > 0 {
		return h.most(moves)
	}
	return v
}

// descendsFrom reports whether d is a directory or is in it, and not just in one that has merged with it.
func (d *dir) descendsFrom(top DirID) bool {
	for depth := 0; d != nil && d.id != top && depth < MaxDepth; depth++ {
		d = d.parent
	}
	return d != nil && d.id == top
}

// ignores reports whether v was written, other than by a repair, with no knowledge of f.
func (t *Tree) ignores(u *unitDir, f *founding, v *Version) bool {
	s, stamped := v.stamp()
	if stamped && u.top.descendsFrom(s.Unit) {
		return false
	}
	changes := s.Role != unit.Look || t.isUnreached(&s)
	return v.Author != f.author && changes && v.Repeats == nil && v.carried() == nil && v.Dir != u.top.id && !t.knewOfUnit(u, v)
}

// isUnreached reports whether a stamp's unit neither shows its state nor has parked it. A look in that
// state has what a change wrote, and is late with that.
func (t *Tree) isUnreached(s *unit.Stamp) bool {
	top := t.dirs[s.Unit]
	return top != nil && top.unit != nil && top.unit.isAhead(s.Line) && !top.unit.awaitsCopy(s.Line)
}

// isNewTo reports whether v makes a change that f's author did not have.
func (t *Tree) isNewTo(u *unitDir, f *founding, v *Version) bool {
	if !t.ignores(u, f, v) {
		return false
	}
	switch basis := t.basisOf(f); {
	case basis.Has(v.Dot), v.Superseded && t.Ancestors(basis.Intersect(t.Waiting)).Has(v.Dot):
		return false
	case t.undoesOuterEnd(u, v):
		return false
	case v.Role == Touch: // A new time alone is a look.
		return !slices.ContainsFunc(t.headsLike(v), func(h *Version) bool { return h.Dot != v.Dot && h.Touches >= v.Touches })
	}
	return true
}

// undoesOuterEnd reports whether v only brings back a directory that went with a unit from which u has been moved.
func (t *Tree) undoesOuterEnd(u *unitDir, v *Version) bool {
	return v.Kind == Dir && v.Role == Edit && len(v.Replaces) == 0 && slices.ContainsFunc(t.pastOf(v.object()), func(old *Version) bool {
		by := t.Get(old.by.Dot)
		return by != nil && by.endsUnit() && by.Parent != u.top.id
	})
}

// wentApart reports whether what has replaced one of f's basis knew nothing of f.
func (t *Tree) wentApart(u *unitDir, f *founding, old *Version, by Removal) bool {
	if old.Kind == Deleted || old.Role == Touch || old.Dir == u.top.id {
		return false
	}
	for range maxTrail {
		next := t.Get(by.Dot)
		if next == nil {
			break
		} else if next.Strike || next.Kind != Stub {
			return t.ignores(u, f, next)
		}
		by = next.by
	}
	return !t.covered(f.notes.First())
}

// guard returns the founding by which late changes to u are known, or nil.
func (t *Tree) guard(u *unitDir) *founding {
	if u == nil || !u.isUnit() {
		return nil
	}
	return t.foundingOf(u, u.tip.Line)
}

// parkLate parks what is late of a change, and returns the rest.
func (t *Tree) parkLate(v *Version, victims []removed) (*Version, []removed) {
	if v == nil {
		return nil, slices.DeleteFunc(victims, func(old removed) bool {
			u := t.unitOf(old.Version)
			if f := t.guard(u); f == nil || !t.basisOf(f).Has(old.Dot) || !t.wentApart(u, f, old.Version, old.by) {
				return false
			}
			u.late = true
			t.park(u, "", nil, []removed{old})
			return true
		})
	} else if u := t.lateIn(v, victims); u != nil {
		t.park(u, "", v, victims)
		return nil, nil
	}
	return v, victims
}

// lateIn returns the unit in which v is late, or in which it builds on a parked plain change, or else nil.
func (t *Tree) lateIn(v *Version, victims []removed) *unitDir {
	places := []DirID{v.Parent}
	if v.Role == Move && !t.isCrowded(key(fileRows, v.File[:])) {
		places = append(places, t.placer(v).Parent)
	} else if len(victims) > 0 {
		places = append(places, victims[0].Parent)
	}
	for _, at := range slices.Compact(places) {
		u, _ := t.locate(at, "")
		if f := t.guard(u); f != nil && t.dirs[at].descendsFrom(u.top.id) && t.isNewTo(u, f, v) {
			u.late = true
			return u
		}
	}
	if d := t.dirs[v.Parent]; d != nil && (d == t.root || d.exists() || d.ghost != nil) {
		return nil
	}
	for _, u := range t.units.parking() { // Its directory may be parked.
		p := u.parked[""]
		if s, _ := v.stamp(); p == nil || u.foundings == nil || s.Unit == u.top.id {
			continue
		} else if other := t.dirs[s.Unit]; v.InUnit() && other != nil && other.exists() && !other.descendsFrom(u.top.id) {
			continue // It has only been written after those.
		}
		if slices.ContainsFunc(v.Needs, p.entering.Has) ||
			slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool { return p.entering.Has(ref.Dot) }) {
			return u
		}
	}
	return nil
}

// takeLate is called as u's plain changes are about to show. It moves the late ones from their lot to a new one, or returns nil.
func (t *Tree) takeLate(u *unitDir, p *lot) *lot {
	if slices.Contains(t.units.changed, u.top) {
		t.recognize(u.top)
	}
	f, late := t.guard(u), new(lot)
	if f == nil {
		return nil
	}
	for v := range t.Each(p.entering.Intersect(t.Shown.Union(t.Kept))) {
		// What has been moved out may go once the unit is copied.
		if t.isNewTo(u, f, v) && !p.leaving.Has(v.Dot) && (!u.hidden || !t.isOutside(u.top.id, v)) {
			late.entering.Add(v.Dot)
		}
	}
	for old := range t.Each(p.leaving.Intersect(t.Kept)) {
		if p.entering.Has(old.Dot) && t.isNewTo(u, f, old) { // It has never been in the unit's state.
			continue
		}
		if late.entering.Has(old.by.Dot) || t.basisOf(f).Has(old.Dot) && t.wentApart(u, f, old, old.by) {
			late.leaving.Add(old.Dot)
		}
	}
	if len(late.entering)+len(late.leaving) == 0 {
		return nil
	}
	p.entering, p.leaving = p.entering.Minus(late.entering), p.leaving.Minus(late.leaving)
	return late
}

// mayBeBehind reports whether u is apart only by something that its founder may have had, and seen replaced.
func (t *Tree) mayBeBehind(u *unitDir, c Caretaker) bool {
	return !slices.ContainsFunc(u.foundings, func(f *founding) bool {
		v := t.Get(f.odd)
		going := v != nil && v.Superseded && t.isShown(v) && !u.related
		stands := !going && c.HasHeard(f.author)
		return u.refuses(f) && (stands || t.basisOf(f).Has(f.odd) || c.Presence(f.author) == Gone)
	})
}

// leavesToFounder reports whether another member has made u a unit. Only that is sure to have all the basis.
// But it sees no conflict in the end of a unit into which it has moved u.
func (t *Tree) leavesToFounder(u *unitDir, c Caretaker) bool {
	if p := u.parked[""]; p != nil {
		for old := range t.Each(p.leaving) {
			if by := t.Get(old.by.Dot); by != nil && by.endsUnit() {
				return false
			}
		}
	}
	f := t.foundingOf(u, u.tip.Line)
	return f != nil && c.Presence(f.author) != Gone
}

// stampShown drafts a change that gives a name to the state that a directory shows, and alters nothing.
func (p *Plan) stampShown(u *unitDir) error {
	s := p.t.newStamping(Author{Device: p.t.hooks.Self, Rand: p.rand})
	s.add(Draft{Meta: noteOf(u.top.id)}, u, true)
	err := s.finish(s.changes[0])
	p.Drafts = s.all()
	return err
}

// copyLate drafts a conflict copy for the late changes to a unit that has been ended, unless their authors are here
// to do so. It stands for no state. If history lacks some of the basis, it waits for as long as they are members.
func (p *Plan) copyLate(u *unitDir, c Caretaker) (later bool, err error) {
	t := p.t
	if len(u.parked) != 1 || u.parked[""] == nil || len(t.spentRevivals(u)) > 0 {
		return false, nil
	}
	f, dots := t.lateOf(u)
	if f == nil {
		return false, nil
	}
	late := slices.Collect(t.Each(dots))
	nearest, common := Gone, t.basisOf(f).Minus(t.Ancestors(dots)).Minus(dots)
	for _, v := range late {
		nearest = min(nearest, c.Presence(v.Author))
	}
	if late == nil || nearest == Present || nearest == Away && (len(common) == 0 || !t.Past.Includes(common)) {
		return nearest == Present, nil
	} else if nearest == Away && slices.ContainsFunc(late, t.isOnlyListed) { // The saves that follow it would show without it.
		return true, nil
	}
	all := slices.Clone(late)
	for old := range t.Each(common.Intersect(t.Past)) {
		if !t.wentApart(u, f, old, old.by) && !slices.ContainsFunc(old.alsoBy, t.Strikes.Has) {
			all = append(all, old)
		}
		p.pause()
	}
	s := t.stateOf(u, u.top.self[:], append(all, p.endedLate(u, f, late)...))
	s.whole = t.Past.Includes(common)
	if len(s.members) > 0 {
		if err := p.copyApart(s, byline{author: late[0].Author}); err != nil {
			return false, err
		}
	}
	p.end(u, unit.End, late, nil)
	return false, nil
}

// lateDeletions returns a late side that has only deleted, if history has all of it, and its author. It is copied before u is ended. That
// author may hear of the end under a checkpoint which has forgotten the deletions, and would then take itself to be behind. It pauses for a Job.
func (w View) lateDeletions(u *unitDir) (_ *state, author circle.DeviceID) {
	t, late, f := w.t, u.parked[""], w.t.guard(u)
	if !u.late || late == nil || f == nil || len(late.entering) > 0 || len(late.leaving) == 0 {
		return nil, author
	}
	left := t.basisOf(f).Minus(late.leaving)
	if first := t.Get(late.leaving.First()); first != nil && len(first.by.Authors) > 0 {
		author = first.by.Authors[0]
	}
	var versions []*Version
	for v := range t.Each(left.Intersect(t.Shown.Union(t.Past))) {
		w.pause()
		versions = append(versions, v)
	}
	s := t.stateOf(u, u.top.self[:], versions)
	s.whole = len(versions) == left.Len()
	if !s.whole || len(s.members) == 0 || author == (circle.DeviceID{}) {
		return nil, author
	}
	return s, author
}

// lateOf returns the plain changes that are parked in an ended unit, and the founding whose basis they have changed.
// A save of the basis is one too, if it has turned up after that founding was given up for want of it.
func (t *Tree) lateOf(u *unitDir) (*founding, causal.Set) {
	dots := u.parked[""].entering.Intersect(t.Shown)
	for _, f := range u.foundings {
		if u.ended && len(t.basisOf(f).Intersect(dots).Intersect(t.Files)) > 0 && t.keeperOf(u, f.line) == nil {
			return f, dots
		}
	}
	f := t.foundingOf(u, u.tip.Line)
	if f == nil {
		return nil, nil
	}
	return f, dots.Minus(t.basisOf(f))
}

// isOnlyListed reports whether v's content has yet to come from its author.
func (t *records) isOnlyListed(v *Version) bool {
	return t.lacksContent(v) && t.hooks.Synced != nil && !t.hooks.Synced(v.Dot)
}

// endedLate returns the earlier late changes by the authors of some, which went when they were copied. It pauses for a Job.
func (w View) endedLate(u *unitDir, f *founding, late []*Version) (earlier []*Version) {
	t, authors := w.t, map[circle.DeviceID]bool{}
	for _, v := range late {
		authors[v.Author] = true
	}
	var ended causal.Set
	for _, note := range t.headsOf(FileID(u.top.id)) {
		for i := 0; i < len(note.Replaces) && note.endsUnit(); i++ {
			ended.Add(note.Replaces[i].Dot)
		}
	}
	for old := range t.Each(ended.Intersect(t.Past).Minus(t.Ancestors(dotsOf(late)))) {
		if w.pause(); authors[old.Author] && old.Kind != Stub && !old.InUnit() && t.isNewTo(u, f, old) && len(old.alsoBy) == 0 {
			earlier = append(earlier, old)
		}
	}
	return earlier
}
