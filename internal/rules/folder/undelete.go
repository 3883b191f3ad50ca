package folder

import (
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/rules/sweep"
)

// An undeletion takes back the last sweep of a directory. It replaces nothing.
type undeletion struct {
	*Plan
	top   group
	log   sweep.Log
	end   sweep.Change
	sweep sweep.Sweep
	// passed has the later deletions that may be the ones that were meant.
	passed map[sweep.Change]bool
	// whole says that top itself has been deleted.
	whole bool
	found bool
	// leftOut has the deleted files that are taken for tidying.
	leftOut   []string
	units     unitSweeps
	omissions []omission
	err       error
}

// undelete fails if nothing at or under top was there to bring back. It pauses for a Job.
func (p *Plan) undelete(top group) error {
	if top = top.lastUnmerged(); top == nil {
		return ErrNoEarlier
	}
	u := undeletion{Plan: p, top: slices.Clone(top), whole: top[0].parent != nil && !top.home().exists()}
	u.gather(u.top)
	u.gatherOmissions()
	u.judgeUnits()
	var known bool
	if last := p.t.lastOfDirs(u.top); u.whole && last != nil {
		u.end, known = p.t.endsOf(last)[0], true
	}
	pace := func() {
		p.t.rows.Charge(1)
		p.pause()
	}
	if !known {
		var found bool
		if u.end, found = u.log.LastOpen(pace); found {
			u.passed = u.log.PassedOver(u.end, pace)
		}
	}
	u.sweep = u.log.EndingAt(u.end, known, pace)
	u.tellOfGaps(u.top)
	if to, names := p.t.remadeAbove(u.top.home()); to != nil {
		u.asOneChange(func() { u.reviveBelow(to, names) })
	} else {
		u.atOnce(u.top, func() {
			if u.whole && !u.reviveDirs(u.top) && u.top.home().ghost != nil {
				u.reviveDir(u.top.home())
			}
			u.revive(u.top)
			u.reviveOmissions()
		})
	}
	switch {
	case u.err != nil:
		return u.err
	case u.found:
		return nil
	case u.leftOut != nil:
		return fmt.Errorf("%w, but for what programs deleted as they saved, or an undo did%s: give a file's name, or --at TIME",
			ErrNoEarlier, text.Naming(len(u.leftOut), u.leftOut))
	}
	return ErrNoEarlier
}

// endsOf returns the deletions of a past version, of which devices that were apart may have made several.
func (t *records) endsOf(v *Version) (ends []sweep.Change) {
	for steps := 0; !v.by.Deleted && t.Stubs.Has(v.by.Dot) && steps < maxTrail; steps++ {
		v = t.Get(v.by.Dot) // History no longer has its later versions.
	}
	add := func(by Removal) {
		if by.Deleted && len(by.Authors) > 0 {
			end := sweep.Change{Author: by.Authors[len(by.Authors)-1], Intent: by.intent, Time: by.Time, Seen: v.went}
			if v.cameLate() {
				end.Seen = min(v.went, by.Time)
			}
			ends = append(ends, end)
		}
	}
	byCheckpoint := v.by.Dot == causal.Dot{}
	if !byCheckpoint {
		add(v.by)
	}
	for _, d := range v.alsoBy {
		if by := t.Get(d); by != nil && v.carried() == nil {
			add(by.removal(v.Ref(), v))
		}
	}
	if byCheckpoint && ends == nil {
		add(v.by)
	}
	return ends
}

// lastOfDirs returns the last version to be deleted of some directories, or nil.
func (t *records) lastOfDirs(g group) *Version {
	var past []*Version
	for _, d := range g {
		past = append(past, t.pastOf(object{d.id, true})...)
	}
	past = slices.DeleteFunc(past, func(v *Version) bool { return t.endsOf(v) == nil })
	if len(past) == 0 {
		return nil
	}
	return t.lastGone(past)
}

// gather tells the log of all the saves and deletions under g.
func (u *undeletion) gather(g group) {
	t := u.t
	saved := func(name string, v *Version) {
		if v.Role == Edit && v.Kind.hasBody() && !v.isEcho() {
			_, author, at := v.Byline()
			u.logSave(g, name, v, sweep.Change{Author: author, Intent: v.Intent, Time: at, Seen: min(v.came, at)})
		}
	}
	for name := range u.namesIn(g, nameRows) {
		for _, f := range t.slot(g, name).files {
			saved(name, f.parts[0].bodies[0])
		}
	}
	for name := range u.namesIn(g, historyRows) {
		var open causal.Set
		if n := t.child(g, name); !n.found() {
			for _, v := range t.lastDeleted(g, name) {
				if !u.livesElsewhere(v.File, &n) || n.slot.files != nil {
					open.Add(v.Dot)
				}
			}
		}
		folded := t.isFoldedLog(g, name)
		for _, v := range t.pastAt(g, name) {
			if saved(name, v); folded && v.Kind == File {
				continue
			}
			for _, end := range t.endsOf(v) {
				d := sweep.Deletion{Change: end, Dir: v.Kind == Dir}
				d.Open = open.Has(v.Dot) || d.Dir && u.isOpen(g, v)
				d.Own = end.Op != 0 && end.Intent == v.Intent && end.Author == v.Author
				u.logDeletion(g, name, v, d)
			}
		}
	}
	for name := range u.subdirs(g, true) {
		for _, sub := range u.subdirsAt(g, name) {
			u.gather(sub)
		}
	}
}

// isFoldedLog reports whether a name in g is that of a log which was deleted as it was folded into its database, and
// would be again if it came back. A fold saves the database too, unless that has it all, as after a restore of the log.
func (t *Tree) isFoldedLog(g group, name string) bool {
	db, _ := sqlite.SplitName(name)
	if db == "" {
		return false
	}
	var saves []*Version
	for _, f := range t.slot(g, db).files {
		if sqlite.MayBeDatabase(f.parts[0].meta.Content.Size) {
			saves = append(saves, f.parts[0].bodies...)
		}
	}
	if saves == nil {
		return false
	}
	saved := map[causal.Intent]bool{}
	for _, v := range append(saves, t.pastAt(g, db)...) {
		saved[v.Intent] = v.Intent.Op != 0
	}
	return slices.ContainsFunc(t.pastAt(g, name), func(log *Version) bool {
		return log.by.Deleted && (saved[log.by.intent] || log.Intent.Cause == causal.ByRestore)
	})
}

// isOpen reports whether a past version of a directory in g is one that could come back.
func (u *undeletion) isOpen(g group, v *Version) bool {
	d, n := u.t.dirs[v.Dir], u.t.child(g, v.at.Name)
	return d != nil && !d.exists() && d.name == v.at.Name && slices.Contains(g, d.parent) && !n.found()
}

func (u *undeletion) subdirsAt(g group, name string) []group {
	if u.blocked(g, name) {
		return nil
	}
	return g.everSub(name).unmerged()
}

// blocked reports whether a file has taken the name of a deleted directory. One that has just
// come back was that directory's conflict copy.
func (u *undeletion) blocked(g group, name string) bool {
	return g.sub(name) == nil && slices.ContainsFunc(u.t.slot(g, name).files, func(f file) bool {
		return f.parts[0].bodies[0].Intent != u.intent
	})
}

// swept reports whether a past version went in the sweep. Where nothing tells how it went, it is
// safer to bring it back: a checkpoint removes at once what many operations have deleted.
func (u *undeletion) swept(v *Version) bool {
	if u.units.spent.Has(v.Dot) {
		return false
	} else if slices.ContainsFunc(u.t.endsOf(v), u.sweep.Has) {
		return true
	} else if v.by.Dot != (causal.Dot{}) || v.alsoBy != nil || v.carried() != nil {
		return false
	} else if v.by.Authors == nil {
		return u.whole && u.end.Op == 0
	}
	return time.Duration(v.went-u.end.Seen).Abs() < scratchTime
}

func (u *undeletion) wasPassedOver(v *Version) bool {
	return v.Kind.hasBody() && !u.units.spent.Has(v.Dot) && slices.ContainsFunc(u.t.endsOf(v), func(end sweep.Change) bool { return u.passed[end] })
}

func (u *undeletion) wasSwept(d *dir) bool {
	return slices.ContainsFunc(u.t.pastOf(object{d.id, true}), u.swept)
}

// reviveDirs brings back those of some directories with one path that went in the sweep.
func (u *undeletion) reviveDirs(g group) (found bool) {
	for _, d := range g {
		if !d.exists() && d.ghost != nil && u.wasSwept(d) {
			u.reviveDir(d)
			found = true
		}
	}
	return found
}

func (u *undeletion) reviveDir(d *dir) {
	m := d.meta()
	if origin, _ := u.placeFor(d); origin != nil {
		m.SetOrigin(origin)
		m.adopt()
	}
	u.draft(&m, d.heads)
	u.tell(Undone{Path: u.t.linkPath(m.link()), Action: Restored})
	u.found = true
}

// revive brings back what the sweep took from under g.
func (u *undeletion) revive(g group) {
	if to := g.inPlaceOfUnit(); to != nil {
		u.asOneChange(func() { u.reviveInto(g, to) })
		return
	}
	u.reviveFiles(g, g)
	for name := range u.subdirs(g, true) {
		for _, sub := range u.subdirsAt(g, name) {
			u.reviveSubdir(sub)
		}
	}
}

func (u *undeletion) reviveSubdir(sub group) {
	u.atOnce(sub, func() {
		if !sub.home().exists() {
			u.reviveDirs(sub)
		}
		u.revive(sub)
	})
}

// reviveFiles brings back the files that the sweep took from g, and puts them in to.
func (u *undeletion) reviveFiles(g, to group) {
	t := u.t
	for name := range u.namesIn(g, historyRows) {
		n := t.child(to, name)
		if n.found() {
			continue
		}
		past := slices.DeleteFunc(t.pastAt(g, name), func(v *Version) bool { return !v.Kind.hasBody() || !u.swept(v) })
		past = t.asWholeFiles(past)
		if len(past) > 0 && u.undeleteName(&n, t.deletedWith(t.lastGone(past), past)) {
			u.found = true
		} else if last := t.lastDeleted(g, name); slices.ContainsFunc(last, u.wasPassedOver) {
			u.tell(Undone{Path: t.linkPath(n.link()), Action: PassedOver})
		} else if sides(last) != nil {
			u.tell(Undone{Path: t.linkPath(n.link()), Action: LeftOut})
			u.leftOut = append(u.leftOut, t.linkPath(n.link()))
		}
	}
}
