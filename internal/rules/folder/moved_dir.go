package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// A move outlives a deletion that was made apart. But the move of a directory is one version, which names
// nothing in it. So the device that made it brings back, from history, what the directory had as it moved.

// noteDeletion is called with each version that takes effect, and those that it takes from the view.
func (t *Tree) noteDeletion(v *Version, victims []removed) {
	if v == nil {
		return
	} else if v.Kind == File && v.Role == Edit && len(victims) < len(v.Replaces) && slices.ContainsFunc(t.headsOf(v.File), t.isOwnRestore) {
		t.movesReviewed, t.units.unreviewed = false, true // A refill may have put back what it replaces.
	}
	if v.Author == t.hooks.Self || !v.Strike && !v.IsNote() || v.Intent.Op == 0 && !t.units.founded {
		return
	}
	renamed := func(old removed) bool { return old.Kind == Dir && old.Moves > 0 }
	if len(victims) < len(v.Replaces) || slices.ContainsFunc(victims, renamed) {
		t.movesReviewed, t.units.unreviewed = false, true
	}
}

// MovedDirs returns the directories for which Refill may have something to do.
func (t *Tree) MovedDirs() (ids []DirID) {
	if t.movesReviewed {
		return nil
	}
	t.movesReviewed = true
	var moved group
	for _, d := range t.dirs {
		if d.exists() && d.heads.most(moves).Moves > 0 {
			moved = append(moved, d)
		}
	}
	slices.SortFunc(moved, byID)
	for _, d := range moved {
		ids = append(ids, d.id)
	}
	return ids
}

// ReviewMovesAgain is called if the drafts of Refill could not be written.
func (t *Tree) ReviewMovesAgain() { t.movesReviewed = false }

// Refill returns the drafts, to be stamped and written in bulk, that put back what another device has
// deleted with a directory that this one has moved.
func (t *Tree) Refill(id DirID, c Caretaker) []Draft {
	p := View{t: t, pacer: c.Pause}.Plan(c.Rand, c.Now)
	p.pause()
	top := t.dirs[id]
	if top == nil {
		return nil
	}
	r := refilling{Plan: p, files: map[FileID]heads{}}
	restores := t.restoresOf(top)
	r.move, r.deletion = t.contestedMove(top, restores)
	refilled := r.move == nil
	if refilled && restores != nil {
		r.move, r.deletion = t.contestedMove(top, nil)
	}
	if outer, _ := t.locate(id, ""); r.move == nil || outer != nil && outer != top.unit {
		return nil
	}
	if r.findDeleters(top); refilled {
		r.dropDeleted(top, restores)
		return p.Drafts
	}
	p.begin(causal.ByRestore)
	if r.gather(top, r.deletion.endsUnit()); r.unsettled {
		t.ReviewMovesAgain()
		return nil
	}
	if stale := r.looksAtLaterStates(); stale != nil { // They go first, since they have the names.
		p.Drafts = nil
		p.strike(stale)
		t.ReviewMovesAgain()
		return p.Drafts
	}
	for _, file := range r.order {
		p.pause()
		at := r.files[file].merge().name
		if in := t.dirs[at.Parent]; in != nil && len(t.headsOf(file)) == 0 {
			if n := t.child(in.self[:], at.Name); !n.found() { // A file in a directory that has merged with it is a rival.
				p.undeleteName(&n, r.files[file])
			}
		}
	}
	if !top.exists() || top.unit != nil && top.unit.hidden {
		return nil
	}
	own, _ := top.own()
	p.draft(&own, top.heads) // It says that this has been done.
	return p.Drafts
}

// restoresOf returns the versions by which refills, restores and undos have brought a directory back.
func (t *Tree) restoresOf(d *dir) (restores []*Version) {
	own := slices.DeleteFunc(t.pastOf(object{d.id, true}), func(v *Version) bool { return !t.isOwnRestore(v) }) // It may have been deleted since.
	for v := range t.Each(t.Ancestors(dotsOf(d.heads)).Union(dotsOf(d.heads)).Union(dotsOf(own))) {
		if v.Intent.Cause != causal.ByUser {
			restores = append(restores, v)
		}
	}
	return restores
}

// contestedMove returns this device's last move of a directory, and a deletion of it that was made without
// knowing of that. They are nil if there is none, or if the directory has had one of the restores since.
func (t *Tree) contestedMove(d *dir, restores []*Version) (move, deletion *Version) {
	all := slices.Concat(t.pastOf(object{d.id, true}), d.heads)
	var restored uint64
	for _, v := range all {
		if v.Intent.Cause == causal.ByUser && t.isOwnMove(v) && (move == nil || v.Order > move.Order) {
			move = v
		}
	}
	if move == nil {
		return nil, nil
	}
	for _, v := range restores {
		restored = max(restored, v.Order)
	}
	for _, v := range all {
		if by := t.deletionOf(v, max(move.Order, restored)); by != nil && v != move && !t.Ancestors(causal.SetOf(v.Dot)).Has(move.Dot) {
			return move, by
		}
	}
	return nil, nil
}

func (t *Tree) isOwnRestore(v *Version) bool {
	return v.Author == t.hooks.Self && v.Intent.Cause == causal.ByRestore
}

func (t *Tree) isOwnMove(v *Version) bool {
	return v.Author == t.hooks.Self && v.Role == Edit && v.carried() == nil && slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := t.Named(ref)
		return old != nil && old.Kind == Dir && old.link() != v.link()
	})
}

// deletionOf returns another device's deletion of a directory's version, if that came after some Order.
// It is a user's, by hand or by a restore, or the end of a unit that the directory was in there.
func (t *Tree) deletionOf(v *Version, after uint64) *Version {
	for by := range t.Each(causal.SetOf(v.alsoBy...)) {
		if t.deletesDir(by, v.Dir) && by.Order > after {
			return by
		}
	}
	if by := t.Get(v.by.Dot); by != nil && t.deletesDir(by, v.Dir) && by.Order > after {
		return by
	}
	return nil
}

func (t *Tree) deletesDir(by *Version, id DirID) bool {
	byUser := (by.Strike || by.IsNote()) && by.Intent.Op != 0 && (by.Intent.Cause == causal.ByUser || by.Intent.Cause == causal.ByRestore)
	return by.Author != t.hooks.Self && (byUser || by.endsUnit() && by.Parent != id)
}

// A refilling is the work of one call of Refill.
type refilling struct {
	*Plan
	move, deletion *Version
	deleters       map[circle.DeviceID]bool
	lastDeletion   uint64 // the Order of the last of theirs
	files          map[FileID]heads
	order          []FileID
	// unsettled says that some unit has yet to show its deletion, or to be copied.
	unsettled bool
}

// gather drafts the directories that d had at the move, and notes the files. A unit that has anything
// left after a user's deletion, or that has a copy, is whole as it is. With whole, even what was deleted by itself comes back.
func (r *refilling) gather(d *dir, whole bool) {
	byEnd := r.deletion.endsUnit()
	if u := d.unit; u != nil && u.stamped() && (u.ended || !r.t.hasOnlyLooks(d) && !byEnd) {
		r.unsettled = r.unsettled || !u.ended && len(u.parked) > 0
		return
	}
	g, whole := group(d.self[:]), whole || d.unit != nil
	var gone causal.Set
	if !whole {
		gone = r.staysDeleted(g)
	}
	for name := range r.namesIn(g, historyRows) {
		had := slices.DeleteFunc(r.t.pastAt(g, name), func(v *Version) bool {
			return v.Order > r.move.Order || v.by.order < r.move.Order || slices.Contains(v.by.Authors, r.t.hooks.Self)
		})
		for _, v := range withoutSpareLooks(had, func(v *Version) (*Version, string) { return v.ifEdit(), name }) {
			switch {
			case byEnd && v.by.order > r.deletion.Order, gone.Has(v.Dot):
			case r.t.Kept.Has(v.Dot):
				r.unsettled = true
			case v.Kind != Dir:
				if r.files[v.File] = append(r.files[v.File], v); len(r.files[v.File]) == 1 {
					r.order = append(r.order, v.File)
				}
			case v.Role == Edit:
				r.reviveDir(r.t.dir(v.Dir), v)
			}
		}
	}
	for name := range r.subdirs(g, true) {
		for _, sub := range slices.Clone(g.everSub(name)) {
			r.gather(sub, whole)
		}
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
