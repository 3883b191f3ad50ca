package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/sweep"
)

// tellOfGaps names the directories, at or under g, that cannot be as they were before the sweep: history has lost
// some of their entries, names and all. It pauses for a Job.
func (u *undeletion) tellOfGaps(g group) {
	if d := g.home(); d.exists() && !d.isPlain() { // Its program deletes files at work.
		return
	}
	lacks := func(d *dir) bool { return u.t.hasDropped(d.id, u.sweep.Began()-1) || u.lacksOfUnit(d) }
	if slices.ContainsFunc(g, lacks) {
		path, _ := u.t.dirPath(g.home())
		u.tell(Undone{Path: cmp.Or(path, "."), Action: Beyond})
		return
	}
	for name := range u.subdirs(g, true) {
		for _, sub := range u.subdirsAt(g, name) {
			u.tellOfGaps(sub)
		}
	}
}

// lacksOfUnit reports whether d is a deleted unit, from which the sweep has taken a version that history lacks. Each
// of its deletions is a note that names the one before. So this holds for what never came here, too. It pauses for a Job.
func (u *undeletion) lacksOfUnit(d *dir) bool {
	t := u.t
	if t.stampedAt(d.id) == nil || d.exists() {
		return false
	}
	var met causal.Set
	for notes := slices.Clone(t.headsOf(FileID(d.id))); len(notes) > 0; notes = notes[1:] {
		note := notes[0]
		u.pause()
		if met.Has(note.Dot) || !u.sweep.Has(sweep.Change{Author: note.Author, Intent: note.Intent, Time: note.Time}) {
			continue
		}
		met.Add(note.Dot)
		for _, ref := range note.Replaces {
			switch old := t.Named(ref); {
			case old == nil:
			case old.IsNote(), old.Kind == Stub && t.wasDeletion(old):
				notes = append(notes, old)
			case old.Kind == Stub:
				return true
			}
		}
	}
	return false
}
