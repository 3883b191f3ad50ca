package folder

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/sweep"
	"lockbox/internal/rules/unit"
)

// A move outlives a deletion that was made apart. But the move of a directory is one version, which names nothing
// in it. So any device with the history refills the directory: it brings back what that had here before it met either.

// noteDeletion is called with each version that takes effect, and those that it takes from the view.
func (t *Tree) noteDeletion(v *Version, victims []removed) {
	if v != nil && t.mayContest(v, victims) {
		t.refillsReviewed, t.units.unreviewed = false, true
	}
}

func (t *Tree) mayContest(v *Version, victims []removed) bool {
	missesSome := len(victims) < len(v.Replaces)
	switch {
	case v.Intent.Cause == causal.ByRestore && v.Kind != Stub && !v.IsNote(): // It may be a refill that has too much.
		return true
	case v.Kind == File: // A refill may have put back what it replaces.
		return v.Role == Edit && missesSome && slices.ContainsFunc(t.headsOf(v.File), t.isOwnRestore)
	case v.Kind == Dir:
		return v.Moves > 0 && missesSome || v.mayBeRevival() && t.dirs[v.Dir] != nil && t.dirs[v.Dir].unit != nil
	case v.Author == t.hooks.Self || !v.Strike && !v.IsNote() || v.Intent.Op == 0 && !t.units.founded:
		return false
	}
	return missesSome || slices.ContainsFunc(victims, func(old removed) bool { return old.Kind == Dir && old.Moves > 0 })
}

// DirsToRefill returns the directories for which Refill may have something to do.
func (t *Tree) DirsToRefill() (ids []DirID) {
	t.refillCost = 0
	if t.refillsReviewed {
		return nil
	}
	t.refillsReviewed = true
	var found group
	for _, d := range t.dirs {
		if d.exists() && d.heads.most(moves).Moves > 0 || d.mayBeRevivedUnit() {
			found = append(found, d)
		}
	}
	const dirsPerLot = 16
	t.refillCost = len(t.dirs)/dirsPerLot + len(found)
	slices.SortFunc(found, byID)
	for _, d := range found {
		ids = append(ids, d.id)
	}
	return ids
}

// ReviewRefillsAgain is called if the drafts of Refill could not be written.
func (t *Tree) ReviewRefillsAgain() { t.refillsReviewed = false }

// Refill returns the drafts, to be stamped and written in bulk, that put back what a deletion took from a directory
// which has outlived it. With none, later says that another device has the first turn.
func (t *Tree) Refill(id DirID, c Caretaker) (drafts []Draft, later bool) {
	p := View{t: t, pacer: c.Pause}.Plan(c.Rand, c.Now)
	p.refills = true
	p.pause()
	top := t.dirs[id]
	if outer, _ := t.locate(id, ""); top == nil || outer != nil && outer != top.unit {
		return nil, false
	}
	r := refilling{Plan: p, Caretaker: c, files: map[FileID]heads{}}
	if r.refillMoved(top); r.winner == nil && top.mayBeRevivedUnit() {
		r.refillChanged(top.unit)
	}
	if r.later || r.unsettled {
		t.ReviewRefillsAgain()
	}
	return p.Drafts, r.later
}

// A refilling is the work of one call of Refill.
type refilling struct {
	*Plan
	Caretaker
	contest
	// cut is the Order at which the directory had what comes back.
	cut uint64
	// had has all of that, and files those that are no directories.
	had   []*Version
	files map[FileID]heads
	order []FileID
	// unsettled says that some unit has yet to show its deletion, or to be copied.
	unsettled bool
	// leftOut says that history here lacks some of a unit, which another device may have.
	leftOut, later bool
}

func (r *refilling) refillMoved(top *dir) {
	restores := r.t.restoresOf(top)
	if r.contest = r.t.contestOf(top); r.winner == nil {
		return
	}
	r.deletion = r.nextDeletion(restores)
	if r.deletion == nil {
		if r.deletion = r.deletions[0]; slices.ContainsFunc(restores, r.t.isOwnRestore) {
			r.findCut(top)
			r.dropDeleted(top, restores)
		}
		return
	}
	if r.later = r.isOthersTurn(r.winner.Author, r.deletion.Author, max(r.winner.came, r.deletion.came)); r.later {
		return
	}
	r.findCut(top)
	r.begin(causal.ByRestore)
	r.gather(top, r.deletion.endsUnit())
	r.putBack(top, r.isMover())
}

func (r *refilling) isMover() bool { return r.t.wroteHere(r.winner) }

// nextDeletion returns one that this device has yet to take back, or nil. The mover has had all that it moved, and a deleter all
// that it deleted. So each makes good what a lesser witness may have left out, and is not stopped by that one's refill.
func (r *refilling) nextDeletion(restores []*Version) *Version {
	self := r.t.hooks.Self
	var restored uint64
	for _, v := range restores {
		switch {
		case v.Intent.Cause == causal.ByRestore && v.Author != self && v.Author != r.winner.Author && (r.isMover() || r.deleters[self]):
		case !r.isMover() && r.t.Ancestors(causal.SetOf(v.Dot)).Has(r.winner.Dot): // It may have come ahead of the deletion.
			return nil
		default:
			restored = max(restored, v.Order)
		}
	}
	for _, by := range r.deletions {
		// The files of a unit that has been ended are in its copy, and only the mover knows which it had.
		if by.Order > restored && (r.isMover() || !by.endsUnit()) {
			return by
		}
	}
	return nil
}

// turnTime is how long a device leaves a refill to a better witness that is in reach. Two refills only cost spare versions.
const turnTime = 5 * time.Second

// isOthersTurn is given who has outlived a deletion, who has made that, and since when both are known here.
func (r *refilling) isOthersTurn(winner, deleter circle.DeviceID, since int64) bool {
	var wait time.Duration
	for _, id := range [...]circle.DeviceID{winner, deleter} {
		if id == r.t.hooks.Self {
			break
		} else if r.Presence(id) == Present {
			wait += turnTime
		}
	}
	return time.Duration(r.Now-since).Abs() < wait
}

// findCut takes the move, or the start of the deletion's sweep if that has come here first. It pauses for a Job.
func (r *refilling) findCut(top *dir) {
	if r.cut = r.winner.Order; r.isMover() {
		return
	}
	u := undeletion{Plan: r.Plan, top: top.self[:], whole: true}
	u.gather(u.top)
	u.judgeUnits()
	u.end = sweep.Change{Author: r.deletion.Author, Intent: r.deletion.Intent, Time: r.deletion.Time}
	u.sweep = u.log.EndingAt(u.end, true, r.pause)
	r.cut = min(r.cut, r.deletion.Order)
	r.eachPast(top, func(v *Version) {
		if slices.ContainsFunc(r.t.endsOf(v), u.sweep.Has) && v.by.order > 0 {
			r.cut = min(r.cut, v.by.order)
		}
	})
}

// eachPast visits the past versions under d. It pauses for a Job.
func (r *refilling) eachPast(d *dir, visit func(*Version)) {
	g := group(d.self[:])
	for name := range r.namesIn(g, historyRows) {
		for _, v := range r.t.pastAt(g, name) {
			visit(v)
		}
	}
	for name := range r.subdirs(g, true) {
		for _, sub := range slices.Clone(g.everSub(name)) {
			r.eachPast(sub, visit)
		}
	}
}

// gather notes what d had at the cut. A unit that has anything left after a user's deletion, or that has a copy, or
// that another device has brought back, is whole as it is. With whole, even what was deleted by itself comes back.
func (r *refilling) gather(d *dir, whole bool) {
	byEnd := r.deletion.endsUnit()
	u := d.unit
	if u != nil && u.stamped() && (u.ended || !r.t.hasOnlyLooks(d) && !byEnd || r.cameBack(object{d.id, true})) {
		r.unsettled = r.unsettled || !u.ended && len(u.parked) > 0
		return
	}
	g, first := group(d.self[:]), len(r.had)
	var gone causal.Set
	if !whole && u == nil {
		gone = r.staysDeleted(g)
	}
	for name := range r.namesIn(g, historyRows) {
		had := slices.DeleteFunc(r.t.pastAt(g, name), func(v *Version) bool {
			// A look at a file that the sweep has deleted can be the cut itself, and that file then comes back.
			return v.Order > r.cut || v.Order == r.cut && v.isLook() || v.by.order < r.cut || slices.Contains(v.by.Authors, r.winner.Author)
		})
		for _, v := range withoutSpareLooks(had, func(v *Version) (*Version, string) { return v.ifEdit(), name }) {
			switch {
			case byEnd && v.by.order > r.deletion.Order, gone.Has(v.Dot), r.cameBack(v.object()):
			case r.t.Kept.Has(v.Dot):
				r.unsettled = true
			case r.isMover() || r.t.canGiveAgain(v):
				r.had = append(r.had, v)
			}
		}
	}
	for name := range r.subdirs(g, true) {
		for _, sub := range slices.Clone(g.everSub(name)) {
			r.gather(sub, whole || u != nil)
		}
	}
	if u != nil && u.stamped() && !whole && !r.isWhole(u, r.had[first:]) {
		r.leftOut = true
		r.had = slices.DeleteFunc(r.had[:first], func(v *Version) bool { return v.Kind == Dir && v.Dir == d.id })
	}
}

// cameBack reports whether another device has restored a file or directory since the cut. It may have been deleted again.
func (r *refilling) cameBack(o object) bool {
	return slices.ContainsFunc(r.t.everyVersionOf(o, nil), func(v *Version) bool {
		return v.Intent.Cause == causal.ByRestore && v.Author != r.t.hooks.Self && v.Order > r.cut
	})
}

// canGiveAgain reports whether v's content is here, or has been synced and is still held. What a deleter saved
// and deleted while it was apart has never been sent, so only that device can bring it back.
func (t *records) canGiveAgain(v *Version) bool {
	return v.Role != Edit || !t.lacksContent(v) || t.hooks.Synced(v.Dot) && t.hooks.Held(v.Dot)
}

// putBack drafts what has been gathered, and a version of top that says that all is done. With always, even if there was nothing to do.
func (r *refilling) putBack(top *dir, always bool) {
	if r.unsettled {
		return
	}
	for _, v := range r.had {
		if v.Kind != Dir {
			if r.files[v.File] = append(r.files[v.File], v); len(r.files[v.File]) == 1 {
				r.order = append(r.order, v.File)
			}
		}
	}
	if stale := r.looksAtLaterStates(); stale != nil { // They go first, since they have the names.
		r.strike(stale)
		r.unsettled = true
		return
	}
	for _, v := range r.had {
		if r.pause(); v.Kind == Dir && v.Role == Edit {
			r.reviveDir(r.t.dir(v.Dir), v)
		}
	}
	for _, file := range r.order {
		r.pause()
		at := r.files[file].merge().name
		if in := r.t.dirs[at.Parent]; in != nil && len(r.t.headsOf(file)) == 0 {
			if n := r.t.child(in.self[:], at.Name); !n.found() { // A file in a directory that has merged with it is a rival.
				r.undeleteName(&n, r.files[file])
			}
		}
	}
	if !top.exists() || top.unit != nil && top.unit.hidden {
		r.Drafts = nil
	} else if !r.leftOut && (always || r.Drafts != nil) {
		own, _ := top.own()
		r.draft(&own, top.heads)
	}
}

func (r *refilling) reviveDir(d *dir, was *Version) {
	if !d.exists() && (d.unit == nil || !d.unit.ended && !d.unit.hidden) {
		m, _ := d.own()
		m.setName(was.link())
		r.draft(&m, d.heads)
	}
}

// looksAtLaterStates returns the looks that stand in the place of files which have been changed since the move.
func (r *refilling) looksAtLaterStates() (looks []*Version) {
	for _, file := range r.order {
		for _, v := range r.t.headsOf(file) {
			s, _ := v.stamp()
			isAtIt := func(old *Version) bool {
				return slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool { return ref.Dot == old.Dot })
			}
			if s.Role == unit.Look && v.Role == Edit && !slices.ContainsFunc(r.files[file], isAtIt) {
				looks = append(looks, v)
			}
		}
	}
	return looks
}
