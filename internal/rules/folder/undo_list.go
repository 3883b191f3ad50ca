package folder

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lockbox/internal/rules/causal"
)

// An Action is what an undo or a restore does to a path.
type Action string

// The actions.
const (
	Restored Action = "restore"
	Removed  Action = "remove"
	// Unapproved means that it would have been removed, but nobody has been shown that: see UndoTerms.
	Unapproved Action = "unapproved"
	// Beyond means that history no longer has all that was there before.
	Beyond Action = "beyond-history"
	// NotHere means that what was there before is only on members that are offline.
	NotHere Action = "not-here"
	// BuiltOn means that a unit keeps some of the changes, since another device's work rests on them.
	BuiltOn Action = "built-on"
	// Busy means that a unit is left alone, since it changed meanwhile.
	Busy Action = "busy"
	// Unsure means that a change stays, though its date may be false.
	Unsure Action = "unsure"
	// PassedOver means that a file stays deleted, though it went after those that come back: its program may have been tidying up.
	PassedOver Action = "passed-over"
	// LeftOut means that a file stays deleted, since it did not go with those that come back.
	LeftOut Action = "left-out"
)

// Undone reports one effect of an undo or a restore.
type Undone struct {
	Path   string
	Action Action
	// From is the path that it leaves, if it is renamed back.
	From string
}

// SortUndone sorts a report by path, and leaves out what it says twice. A path that loses one
// file and gets another back is only restored.
func SortUndone(report []Undone) []Undone {
	slices.SortStableFunc(report, func(a, b Undone) int {
		restoredFirst := btoi(b.Action == Restored) - btoi(a.Action == Restored)
		return cmp.Or(cmp.Compare(a.Path, b.Path), restoredFirst, cmp.Compare(a.Action, b.Action))
	})
	restored := "/"
	return slices.Compact(slices.DeleteFunc(report, func(step Undone) bool {
		if step.Action == Restored {
			restored = step.Path
		}
		return step.Action == Removed && step.Path == restored
	}))
}

// An outlook is what an undo's drafts do to names. With it, a run that writes nothing reports the
// same as one that writes each step.
type outlook struct {
	t *Tree
	// was and will have the names of the directories that the undo moves or brings back.
	was, will map[DirID]Link
	// stands has the stands with which they return.
	stands map[DirID]Stand
	// filled has the directories that get something back, and leaving the versions that lose their names.
	filled  map[DirID]bool
	leaving causal.Set
	gone    map[DirID]bool
}

func newOutlook(t *Tree) outlook {
	return outlook{t: t, was: map[DirID]Link{}, will: map[DirID]Link{}, stands: map[DirID]Stand{}, filled: map[DirID]bool{}, gone: map[DirID]bool{}}
}

func (o *outlook) clone() outlook {
	return outlook{o.t, maps.Clone(o.was), maps.Clone(o.will), maps.Clone(o.stands), maps.Clone(o.filled), slices.Clone(o.leaving), maps.Clone(o.gone)}
}

// before and after return a name's path as it is before the undo, and after.
func (o *outlook) before(l Link) string { return o.path(l, o.was) }
func (o *outlook) after(l Link) string  { return o.path(l, o.will) }

func (o *outlook) path(l Link, moved map[DirID]Link) string {
	var names []string
	var size pathSize
	for at := l; len(moved) > 0 && !size.absurd(); {
		names, size = append(names, at.Name), size.plus(at.Name)
		if up, ok := moved[at.Parent]; ok {
			at = up
		} else if d := o.t.dirs[at.Parent]; d != nil && d.parent != nil {
			at = Link{d.parent.id, d.name}
		} else {
			slices.Reverse(names)
			return strings.Join(names, "/")
		}
	}
	return o.t.linkPath(l)
}

// returns notes that a file or directory, which now has some heads, comes back as m. It returns the step,
// without its Path.
func (o *outlook) returns(m *Meta, now heads) Undone {
	to := m.link()
	step := Undone{Action: Restored}
	if names := now.names(); names != nil {
		step.From = o.before(names[0])
		for i := 0; i < len(now) && names[0] != to; i++ {
			o.leaving.Add(now[i].Dot)
		}
	}
	if d := o.t.dirs[m.Dir]; m.Kind == Dir && d != nil && d.parent != nil && to != (Link{d.parent.id, d.name}) {
		o.was[d.id], o.will[d.id] = Link{d.parent.id, d.name}, to
	}
	for d := o.t.dirs[to.Parent]; d != nil && !o.filled[d.id]; d = d.parent {
		if o.filled[d.id] = true; d.visible() { // Above that, stays finds it.
			break
		}
	}
	return step
}

// stays reports whether anything will be left in a directory. It is asked of children first, and pauses for a Job.
func (o *outlook) stays(w View, d *dir) bool {
	for name := range w.subdirs(d.self[:], false) {
		for _, sub := range d.subs[name] {
			to, moves := o.will[sub.id]
			if !o.gone[sub.id] && (!moves || to.Parent == d.id) && (sub.exists() || o.stays(w, sub)) {
				return true
			}
		}
	}
	for name := range w.namesIn(d.self[:], nameRows) {
		for _, f := range o.t.slot(d.self[:], name).files {
			if slices.ContainsFunc(f.parts, o.keeps) {
				return true
			}
		}
	}
	return o.filled[d.id]
}

func (o *outlook) keeps(p part) bool {
	return slices.ContainsFunc(p.bodies, func(v *Version) bool { return !o.leaving.Has(v.Dot) })
}
