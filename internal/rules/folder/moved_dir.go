package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A move outlives a deletion that was made apart. But the move of a directory is one version, which names
// nothing in it. So the device that made it brings back, from history, what the directory had as it moved.

// noteDeletion is called with each version that takes effect, and those that it takes from the view.
func (t *Tree) noteDeletion(v *Version, victims []removed) {
	if v == nil || !v.Strike && !v.IsNote() || v.Author == t.hooks.Self || v.Intent.Op == 0 {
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
	r := refilling{Plan: p, move: t.contestedMove(top), files: map[FileID]heads{}}
	if outer, _ := t.locate(id, ""); r.move == nil || outer != nil && outer != top.unit {
		return nil
	}
	p.begin(causal.ByRestore)
	if r.gather(top); r.unsettled {
		t.ReviewMovesAgain()
		return nil
	}
	for _, file := range r.order {
		p.pause()
		at := r.files[file].merge().name
		if in := t.dirs[at.Parent]; in != nil && len(t.headsOf(file)) == 0 {
			if n := t.child(t.group(in), at.Name); !n.found() {
				p.undeleteName(&n, r.files[file])
			}
		}
	}
	if p.Drafts == nil || !top.exists() {
		return nil
	}
	own, _ := top.own()
	p.draft(&own, top.heads) // It says that this has been done.
	return p.Drafts
}

// contestedMove returns this device's last move of a directory that a user has deleted elsewhere without
// knowing of it. It is nil if the directory has been restored since.
func (t *Tree) contestedMove(d *dir) (move *Version) {
	all := slices.Concat(t.pastOf(object{d.id, true}), d.heads)
	var restored uint64
	for _, v := range all {
		if v.Intent.Cause != causal.ByUser {
			restored = max(restored, v.Order)
		} else if t.isOwnMove(v) && (move == nil || v.Order > move.Order) {
			move = v
		}
	}
	if move == nil || !slices.ContainsFunc(all, func(v *Version) bool {
		return v != move && t.deletedElsewhere(v, max(move.Order, restored)) && !t.Ancestors(causal.SetOf(v.Dot)).Has(move.Dot)
	}) {
		return nil
	}
	return move
}

func (t *Tree) isOwnMove(v *Version) bool {
	return v.Author == t.hooks.Self && v.Role == Edit && v.carried() == nil && slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := t.Named(ref)
		return old != nil && old.Kind == Dir && old.link() != v.link()
	})
}

// deletedElsewhere reports whether another device's user has deleted v, by a version that came after some Order.
func (t *Tree) deletedElsewhere(v *Version, after uint64) bool {
	return slices.ContainsFunc(append(slices.Clip(v.alsoBy), v.by.Dot), func(d causal.Dot) bool {
		by := t.Get(d)
		return by != nil && (by.Strike || by.IsNote()) && by.Author != t.hooks.Self && by.Order > after &&
			by.Intent.Op != 0 && by.Intent.Cause == causal.ByUser
	})
}

// A refilling is the work of one call of Refill.
type refilling struct {
	*Plan
	move  *Version
	files map[FileID]heads
	order []FileID
	// unsettled says that some unit has yet to show its deletion, or to be copied.
	unsettled bool
}

// gather drafts the directories that d had at the move, and notes the files. A unit that has anything
// left, or a copy, is whole as it is.
func (r *refilling) gather(d *dir) {
	if u := d.unit; u != nil && u.stamped() && (u.ended || !d.empty()) {
		r.unsettled = r.unsettled || !u.ended && len(u.parked) > 0
		return
	}
	g := group(d.self[:])
	for name := range r.namesIn(g, historyRows) {
		for _, v := range r.t.pastAt(g, name) {
			switch {
			case v.Order > r.move.Order || v.by.order < r.move.Order || slices.Contains(v.by.Authors, r.t.hooks.Self):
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
			r.gather(sub)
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
