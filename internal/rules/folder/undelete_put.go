package folder

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lockbox/internal/rules/sweep"
	"lockbox/internal/rules/unit"
)

// A large put gives a unit a new directory, and ends the old one. What it leaves out has no deletion
// of its own, so an undeletion finds it as what the old directory had, and no later one.

// An omission is all that one such put has left out.
type omission struct {
	by sweep.Change
	// last says that the put is the unit's last change.
	last bool
	then *moment
	// entries has parents first.
	entries []omitted
}

// An omitted is a file, or with no sides a directory.
type omitted struct {
	path string
	// now is its directory. That is nil if it was left out too.
	now   group
	sides []side
	dir   Meta
	// owned says that only the unit's program can tell whether it is wanted.
	owned bool
}

// gatherOmissions tells the log of those under the top. It pauses for a Job.
func (u *undeletion) gatherOmissions() {
	t := u.t
	top, _ := t.dirPath(u.top.home())
	var pasts unitPasts
	for _, made := range slices.Clone(t.units.all) {
		u.pause()
		put, old, later := t.putThatMade(made)
		i := slices.IndexFunc(later, func(d *dir) bool { return d.exists() && !d.unit.ended })
		if old == nil || i < 0 {
			continue
		}
		o := omission{last: later[i].unit.tip.Line.End() == put.Line.End()}
		path, _ := t.dirPath(later[i])
		if !isWithin(path, top) && !isWithin(top, path) {
			continue
		} else if pasts == nil {
			pasts = u.unitPasts(0)
		}
		for v := range t.Each(pasts[made]) {
			if s, _ := v.stampIn(made); s.Role <= unit.Part && s.Line.End() == put.Line.End() && v.Time >= o.by.Time {
				o.by = sweep.Change{Author: v.Author, Intent: v.Intent, Time: v.Time, Seen: max(o.by.Seen, min(v.came, v.Time))}
			}
			u.pause()
		}
		o.then, _ = u.stateAt(&unitCut{in: old, state: old.tip, at: o.by.Time}, pasts[old])
		u.listOmitted(&o, path, foothold{g: later[i].self[:]}, later, []Meta{{Dir: old.top.id}})
		if !slices.ContainsFunc(o.entries, func(e omitted) bool { return isWithin(e.path, top) }) {
			continue
		}
		o.entries = slices.DeleteFunc(o.entries, func(e omitted) bool { return !isWithin(e.path, top) && !isWithin(top, e.path) })
		if slices.ContainsFunc(o.entries, func(e omitted) bool { return !e.owned }) {
			u.log.Deleted(sweep.Deletion{Change: o.by, Open: true})
		}
		u.omissions, u.whole = append(u.omissions, o), false
	}
}

// isWithin reports whether a path is dir, or under it.
func isWithin(path, dir string) bool { return dir == "" || strings.HasPrefix(path+"/", dir+"/") }

// putThatMade returns the stamp of the put that made u's directory, the directory that it ended, and
// those that have had the unit since. old is nil if there is no such put.
func (t *Tree) putThatMade(u *unitDir) (put unit.Stamp, old *unitDir, later group) {
	if u.tip.Copies == 0 || !slices.ContainsFunc(t.everyVersionOf(object{u.top.id, true}, nil), func(v *Version) bool {
		put, _ = v.stampIn(u)
		return v.foundsCopy() && put.Line.End().Tag == wholeTag(u.top.id)
	}) {
		return put, nil, nil
	}
	for _, kin := range t.units.kin(u) {
		switch {
		case !kin.stamped():
		case kin.tip.Line.Includes(put.Line):
			later = append(later, kin.top)
		case kin.ended && kin.tip.Copies+1 == put.Copies && put.Line.Includes(kin.tip.Line):
			old = kin
		}
	}
	return put, old, later
}

// A foothold is the innermost directory that is there on the way to a path, and the rest of that.
type foothold struct {
	g    group
	rest string
}

// listOmitted adds what some past directories had under the names that those in later have never had.
func (u *undeletion) listOmitted(o *omission, path string, in foothold, later group, was []Meta) {
	t, now := u.t, in.g
	if in.rest != "" {
		now = nil
	}
	owned := func(name string) bool { return u.savesAround(in.g, joinPath(in.rest, name)) != nil }
	hadFile := func(name string) bool { return t.slot(later, name).files != nil || len(t.pastAt(later, name)) > 0 }
	files, dirs := entriesOf(o.then.files, was), entriesOf(o.then.dirs, was)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		t.rows.Charge(1)
		u.pause()
		if sides := distinct(files[name]); sides != nil && !hadFile(name) && later.everSub(name) == nil && !t.WasScratch(was[0].Dir, name) {
			o.entries = append(o.entries, omitted{path: joinPath(path, name), now: now, sides: sides, owned: owned(name)})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(dirs)) {
		u.pause()
		at, sub, ever := joinPath(path, name), foothold{g: slices.Clone(now.sub(name))}, slices.Clone(later.everSub(name))
		if ever == nil && !hadFile(name) {
			o.entries = append(o.entries, omitted{path: at, now: now, dir: dirs[name][0], owned: owned(name + "/*")})
			sub = foothold{in.g, joinPath(in.rest, name)}
		} else if sub.g == nil {
			continue
		}
		if len(at) < MaxPath { // Only a cycle is so deep.
			u.listOmitted(o, at, sub, ever, dirs[name])
		}
	}
}

// reviveOmissions brings back what the sweep has left out, and names what a later put has. The files of a
// program stay deleted, as the put may have been of its work. It pauses for a Job.
func (u *undeletion) reviveOmissions() {
	for _, o := range u.omissions {
		r, made := u.rewindingOfUnit(o.then), map[string]DirID{}
		r.newIDs = true
		for _, e := range o.entries {
			u.pause()
			cut := strings.LastIndexByte(e.path, '/')
			at, first := Link{made[e.path[:cut]], e.path[cut+1:]}, len(u.Drafts)
			if e.now != nil {
				at.Parent = e.now.home().id
			}
			switch {
			case e.owned || !u.sweep.Has(o.by) || at.Parent == DirID{}:
				u.leftOut = append(u.leftOut, e.path)
				if e.sides == nil {
					continue
				} else if o.by.Seen >= u.end.Seen && (o.last || !e.owned) {
					u.tell(Undone{Path: e.path, Action: PassedOver})
				} else {
					u.tell(Undone{Path: e.path, Action: LeftOut})
				}
			case e.sides == nil:
				made[e.path] = r.putDir(e.path, e.now, at, e.dir)
			default:
				r.putFile(e.path, e.now, at, e.sides)
			}
			u.found = u.found || len(u.Drafts) > first
		}
		u.err = cmp.Or(u.err, r.err)
	}
}
