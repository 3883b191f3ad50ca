package folder

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// The sides of one name are weighed together, by the states that they will have once the undo is done. So
// it makes no difference which of them has come first, or what an earlier run has done with the others.

// A sidePlan is what an undo means to do with a side.
type sidePlan struct {
	*unitUndo
	was showing
	// goesBack is set if it has changes to take back, and builtOn if some have to stay.
	goesBack, builtOn bool
	// failed is set once it has proved unable to go back.
	failed bool
	before pastUnit
	// later is the work that others have built on those changes, unless a copy has it already.
	later *pastUnit
	// between has their earlier states.
	between []pastUnit
	// keeper will have the state before them, or has gone on from it.
	keeper *sidePlan
	// stand is its place among the sides that will be left. By that it gets its path, and perhaps the name.
	stand Stand
	path  string
	named bool
	// credited says that the stand is a new one.
	credited bool
}

// A showing is how a unit was before the undo wrote anything.
type showing struct {
	own     Link
	alias   string
	stand   Stand
	visible bool
}

func (u *unitDir) showing() showing {
	own, _ := u.top.own()
	return showing{own.link(), u.alias, u.stand(), u.top.visible() && !u.hidden}
}

func (s showing) link() Link { return Link{s.own.Parent, cmp.Or(s.alias, s.own.Name)} }

func (s *sidePlan) stays() bool { return !s.goes() && (s.goesBack || s.was.visible) }

// goes reports whether the side has nothing of its own but the device's changes.
func (s *sidePlan) goes() bool { return s.goesBack && (s.keeper != nil || s.before.isNothing()) }

// keeps reports whether s will have another's earlier state, or one that has come from that.
func (s *sidePlan) keeps(other *sidePlan) bool {
	line := s.tip.Line
	if s.goesBack {
		line = s.before.line
	}
	return !s.builtOn && s.stays() && s.family() == other.family() && len(other.before.line) > 0 && line.Proves(other.before.line)
}

// willHave reports whether there will be an entry at a path in the side.
func (s *sidePlan) willHave(t *Tree, path string) bool {
	if s.goesBack {
		return s.before.has(path)
	}
	_, err := View{t: t, dir: s.top.id}.Lookup(path)
	return err == nil
}

func (s *pastUnit) has(path string) bool {
	dirs, isFile := s.tops, false
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		parents := dirs
		dirs, isFile = nil, false
		for i := range parents {
			dirs = append(dirs, s.then.dirs[parents[i].Dir][name]...)
			isFile = isFile || s.then.files[parents[i].Dir][name] != nil
		}
	}
	return isFile || dirs != nil
}

// undoUnits is given those that the device has had a hand in. It pauses for a Job.
func (u *undo) undoUnits(found []unitUndo) {
	var places []Link
	stirred, at, met := map[Link]bool{}, map[Link][]*sidePlan{}, map[*unitDir]bool{}
	add := func(x *unitUndo) {
		u.t.rows.Charge(1)
		u.pause()
		was := u.shownAs[x.unitDir]
		from, to := u.t.inMerged(was.own), u.t.inMerged(u.nameAfter(x.unitDir))
		if at[to] == nil {
			places = append(places, to)
		}
		at[to], met[x.unitDir] = append(at[to], &sidePlan{unitUndo: x, was: was, stand: cmp.Or(u.names.stands[x.top.id], was.stand)}), true
		if x.deeds != nil || from != to {
			stirred[from], stirred[to] = true, true
		}
	}
	for i := range found {
		add(&found[i])
	}
	for _, in := range u.allUnits {
		if !met[in] && u.shownAs[in].visible {
			add(&unitUndo{unitDir: in})
		}
	}
	for _, place := range places {
		if stirred[place] {
			u.undoSides(at[place])
		} else {
			u.placeSides(at[place])
		}
		if len(u.dropped) > 0 {
			u.sides[place] = at[place]
		}
		delete(at, place) // Past states may be large.
	}
}

// undoSides is given all that will claim one name. It pauses for a Job.
func (u *undo) undoSides(all []*sidePlan) {
	u.planSides(all)
	done := true
	for _, s := range all { // A keeper comes before those that it keeps.
		if s.keeper != nil && s.keeper.failed {
			s.keeper = nil
			u.placeSides(all)
		}
		u.undoSide(s, all)
		done = done && !s.failed
	}
	for _, s := range all {
		if from := u.names.before(s.was.link()); done && s.stays() && s.was.visible && from != s.path && (s.was.alias != "" || !s.named) {
			u.tell(Undone{Path: s.path, Action: Restored, From: from})
		} else if done && s.stays() && !s.was.visible {
			u.note(s.path, Restored)
		}
	}
}

// planSides pauses for a Job.
func (u *undo) planSides(all []*sidePlan) {
	for _, s := range all {
		u.planSide(s)
	}
	slices.SortStableFunc(all, func(a, b *sidePlan) int {
		return cmp.Or(btoi(a.goesBack)-btoi(b.goesBack), cmp.Compare(b.before.line.End().Last, a.before.line.End().Last),
			btoi(b.top.visible())-btoi(a.top.visible()), btoi(b.hasBeenUndone())-btoi(a.hasBeenUndone()), btoi(b.was.alias == "")-btoi(a.was.alias == ""))
	})
	for i, s := range all {
		if j := slices.IndexFunc(all[:i], func(other *sidePlan) bool { return other.keeps(s) }); j >= 0 && s.goesBack {
			s.keeper = all[j]
		}
		if s.later != nil && u.isKeptBeside(s, all) {
			s.later = nil
		}
	}
	u.placeSides(all)
}

// planSide weighs a side by itself. It pauses for a Job.
func (u *undo) planSide(s *sidePlan) {
	s.unitUndo = u.withoutCancelled(s.unitUndo)
	first, builtOn := s.firstToGo()
	if builtOn && (first >= 0 || s.top.visible()) && !u.isKeptApart(s.unitUndo) {
		first, s.later = u.underLaterWork(s.unitUndo, first)
		s.builtOn = s.later == nil
		if !s.builtOn {
			s.between = u.overwrittenWork(s.unitUndo, first)
		}
	}
	if first < 0 || !s.top.visible() && u.hasDealtWith(s.unitUndo) { // An undo has dropped it.
		return
	}
	s.before = u.stateBefore(s.unitUndo, first)
	s.goesBack = s.before.whole || !u.terms.OnlyNew || !u.hasDealtWith(s.unitUndo) // History has been thinned since that.
	if !s.goesBack {
		return
	}
	// A copy is named for whoever had changed it last.
	if h := lastHonest(s.deeds[:first]); h >= 0 && s.was.visible && s.stand.Author == u.device && s.deeds[first].in != s.unitDir && u.renamingsOf(s.top) == nil {
		s.credited, s.stand = true, standOf(fmt.Sprint(s.before.line.End()), byline{s.deeds[h].author, s.deeds[h].last})
	}
}

// hasCovered reports whether an earlier undo was meant for the first of the device's changes among some.
func (u *undo) hasCovered(deeds []deed) bool {
	first := deeds[slices.IndexFunc(deeds, isBad)].first
	return slices.ContainsFunc(u.t.undosOf(u.device), func(old pastUndo) bool { return old.Since <= max(first, u.since) })
}

// placeSides works out the paths that the sides will have.
func (u *undo) placeSides(all []*sidePlan) {
	var first *sidePlan
	for _, s := range all {
		if s.stays() && (first == nil || cmp.Or(cmp.Compare(first.stand.Time, s.stand.Time), byID(s.top, first.top)) < 0) {
			first = s
		}
	}
	for _, s := range all {
		at := u.nameAfter(s.unitDir)
		s.named = s == first
		if !s.named && at == s.was.own && s.stand == s.was.stand && s.was.alias != "" {
			at.Name = s.was.alias
		} else if !s.named {
			at.Name = u.t.copyName(s.stand, at.Name, 1, false)
		}
		s.path = u.names.after(at)
	}
}

// nameAfter returns the name that a unit will claim.
func (u *undo) nameAfter(in *unitDir) Link {
	return cmp.Or(u.names.will[in.top.id], u.formerNames[in], u.shownAs[in].own)
}

// undoSide pauses for a Job.
func (u *undo) undoSide(s *sidePlan, all []*sidePlan) {
	if s.builtOn {
		u.refused[s.family()] = true
		u.note(s.path, BuiltOn)
	}
	if !s.goesBack {
		if s.deeds != nil && s.top.visible() {
			u.undoTop(s.top)
		}
		return
	}
	outer, unapproved := u.Plan, false
	done := outer.wholly(u.names.after(s.was.link()), []*unitDir{s.unitDir}, func(p *Plan) {
		u.Plan = p
		defer func() { u.Plan = outer }()
		var twin *sidePlan
		if s.later != nil {
			twin = u.twinOf(s.later, all)
		}
		if s.later != nil && twin == nil {
			u.listAsSetAside(s)
		}
		if s.hidden || s.last != s.surveyed {
			u.note("", Busy)
		} else if s.goes() {
			u.dropSide(s, all)
		} else {
			u.rewindSide(s)
		}
		for i := range s.between {
			if u.twinOf(&s.between[i], withCopies(all)) == nil {
				u.keepBeside(u.nameAfter(s.unitDir), &s.between[i], nil)
			}
		}
		if s.later != nil {
			u.keepBeside(u.nameAfter(s.unitDir), s.later, twin)
		}
		// A side that comes after the undo needs no approval: had it come sooner, that would have replaced it.
		unapproved = !u.weighDrafts(s.unitDir, s.keeper != nil && (s.lastDeed() == undoDeed || s.keeper.hasBeenUndone()))
	})
	u.names.gone[s.top.id] = done && s.goes()
	if !done {
		if unapproved && s.goes() && s.was.alias == "" && len(all) > 1 && !s.builtOn && s.later == nil { // It waits as a conflict copy.
			u.stands[s.unitDir] = Stand{s.stand.Tag, s.stand.Author, 0}
		}
		u.refused[s.family()], s.goesBack, s.failed = true, false, true
		return
	}
	u.returned[s.family()] = true
	if !s.goes() && s.credited {
		u.stands[s.unitDir] = s.stand
	}
}

// rewindSide pauses for a Job.
func (u *undo) rewindSide(s *sidePlan) {
	u.undoTop(s.top)
	before := s.before
	before.line = nil // What has no stamp may differ.
	r := u.rewindingOfSide(before.then, s.unitDir)
	r.putSide(s.path, s.top.self[:], s.top.id, &before)
	if r.err != nil {
		u.note("", Busy)
	}
}

// dropSide deletes a side. Where another takes its place, it lists only what that lacks. It pauses for a Job.
func (u *undo) dropSide(s *sidePlan, all []*sidePlan) {
	if !s.top.visible() {
		return
	}
	path, tell := u.names.before(s.was.link()), u.report
	stays := func(string) bool { return false }
	if i := slices.IndexFunc(all, func(heir *sidePlan) bool { return heir.stays() && heir.path == u.names.after(s.was.link()) }); i >= 0 {
		stays = func(inside string) bool { return all[i].willHave(u.t, inside) }
	}
	u.report = func(step Undone) {
		if step.Action != Removed || !stays(strings.Trim(strings.TrimPrefix(step.Path, path), "/")) {
			tell(step)
		}
	}
	u.rewindingOfSide(u.newMoment(0), s.unitDir).removeWhole(path, s.top.self[:])
	u.report = tell
}

// twinOf returns a side that will have the same files as a state, or nil. A copy of that would be dropped as spare. It pauses for a Job.
func (u *undo) twinOf(past *pastUnit, all []*sidePlan) *sidePlan {
	kept := past.state(u.aside())
	for _, s := range all {
		if s.stays() && (s.goesBack && kept.equals(s.before.state(u.aside())) || !s.goesBack && kept.equals(u.shownState(s.unitDir))) {
			return s
		}
	}
	return nil
}

// state pauses for a Job.
func (s *pastUnit) state(p *Plan) *state {
	all := new(state)
	s.then.collect(all, "", s.tops, p)
	return all
}

// weighDrafts asks leave for all that the drafts delete from a unit, unless they have that, and reports whether they get it.
// It drops them if an earlier undo has written the same, and that only waits for content.
func (u *undo) weighDrafts(in *unitDir, hasLeave bool) (approved bool) {
	approved = true
	for i := range u.Drafts {
		for _, ref := range u.Drafts[i].Replaces {
			if u.Drafts[i].IsStrike() && !hasLeave && u.terms.MayRemove != nil && !u.terms.MayRemove(ref.Dot) {
				approved = false
			}
		}
	}
	if !approved {
		u.note("", Unapproved)
	}
	for v := range u.t.Each(u.terms.Waiting.Intersect(u.t.Waiting)) {
		if _, ok := v.stampIn(in); ok && v.Intent.Cause == causal.ByUndo {
			u.Kept, u.Drafts = append(u.Kept, v), nil
		}
		u.pause()
	}
	return approved
}

// isKeptBeside reports whether a copy has, or will have, the work that others have built on a side.
func (u *undo) isKeptBeside(s *sidePlan, all []*sidePlan) bool {
	has := func(line unit.Line) bool { return line.Proves(s.later.line) }
	return u.hasCopyOf(s.later.line, s.unitDir, s.later.in) || slices.ContainsFunc(all, func(other *sidePlan) bool {
		return other != s && other.later != nil && has(other.later.line)
	})
}
