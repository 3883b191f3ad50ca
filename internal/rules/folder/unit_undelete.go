package folder

import (
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/sweep"
	"lockbox/internal/rules/unit"
)

// unitSweeps keeps an undeletion from making a state that a unit never had. In a unit that is there, one
// of its program's files stays deleted if the program deleted it at work, or has worked without it since.
// A user who names a path inside the unit gets it all the same.
type unitSweeps struct {
	saves     map[*dir]*sweep.Log
	deletions []unitDeletion
	spent     causal.Set
}

type unitDeletion struct {
	sweep.Deletion
	of    causal.Dot
	saves *sweep.Log
}

// savesAround returns the saves in the unit, at or under the top, whose program owns a name in g. It may be nil.
func (u *undeletion) savesAround(g group, name string) *sweep.Log {
	for d := g.home(); d != nil && u.t.HasUnits() && len(name) < MaxPath; d = d.parent {
		if d.unit != nil && d.unit.kind != unit.None {
			if !d.exists() || !d.unit.kind.Use(name).Owned {
				return nil
			} else if u.units.saves == nil {
				u.units.saves = map[*dir]*sweep.Log{}
			}
			if u.units.saves[d] == nil {
				u.units.saves[d] = new(sweep.Log)
			}
			return u.units.saves[d]
		} else if slices.Contains(u.top, d) {
			break
		}
		name = d.name + "/" + name
	}
	return nil
}

// logSave notes a save of v under a name in g. A look is none. Nor is its restatement, which is written
// along with the unit's next change and in the name of that change's program, though that may only delete.
func (u *undeletion) logSave(g group, name string, v *Version, c sweep.Change) {
	restates, unknown := u.t.restatesLook(v)
	if v.isLook() || restates {
		return
	}
	if !unknown {
		u.log.Saved(c)
	}
	if saves := u.savesAround(g, name); saves != nil {
		saves.Saved(c)
	}
}

// logDeletion notes a deletion of v from a name in g. In a unit, that waits for judgeUnits.
func (u *undeletion) logDeletion(g group, name string, v *Version, d sweep.Deletion) {
	if d.Dir {
		name += "/*" // Such as that of a rebase, which means something even if it is empty.
	}
	if saves := u.savesAround(g, name); saves != nil {
		u.units.deletions = append(u.units.deletions, unitDeletion{d, v.Dot, saves})
	} else {
		u.log.Deleted(d)
	}
}

// judgeUnits is called once all saves are known. It pauses for a Job.
func (u *undeletion) judgeUnits() {
	for _, d := range u.units.deletions {
		u.pause()
		d.saves.Joins(d.Change)
	}
	for _, d := range u.units.deletions {
		u.pause()
		if d.saves.Outdates(d.Change) {
			u.units.spent.Add(d.of)
			d.Open = false
		}
		u.log.Deleted(d.Deletion)
	}
}

// placeFor returns what has a deleted unit stand where it did among its rivals, and below one that
// has the name now. asCopy says that there is such a one. origin is nil for any other directory.
func (u *undeletion) placeFor(d *dir) (origin *Origin, asCopy bool) {
	t := u.t
	if t.stampedAt(d.id) == nil || d.parent == nil || d.exists() {
		return nil, false
	}
	last := t.lastOfDirs(d.self[:])
	if last == nil {
		return nil, false
	}
	origin = last.inPlace()
	cameBack := func(v *Version) bool { return v.Intent == u.intent }
	if named := t.group(d.parent).sub(d.name).unit(); named != nil && named != d.unit && !slices.ContainsFunc(named.top.heads, cameBack) {
		origin.Stand.Time, asCopy = min(origin.Stand.Time, named.stand().Time-1), true
	}
	return origin, asCopy
}

// atOnce calls revive, whose drafts are a single change if g is a deleted unit. It pauses for a Job.
func (u *undeletion) atOnce(g group, revive func()) {
	d, outer := g.home(), u.Plan
	origin, asCopy := u.placeFor(d)
	if origin == nil {
		revive()
		return
	}
	path := u.t.linkPath(Link{d.parent.id, d.name})
	alias := u.t.linkPath(Link{d.parent.id, u.t.copyName(*origin.Stand, d.name, 1, false)})
	u.Plan = outer.aside()
	u.report = func(step Undone) {
		if asCopy {
			step.Path = alias + strings.TrimPrefix(step.Path, path)
		}
		outer.tell(step)
	}
	if revive(); u.Drafts != nil {
		outer.endStep() // as in wholly
	}
	outer.Drafts, u.Plan = append(outer.Drafts, u.Drafts...), outer
}
