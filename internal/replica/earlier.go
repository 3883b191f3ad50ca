package replica

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// This file tells package fallback what is here, and gives readers what that has kept.

// meansToKeep reports whether a current version is to be here, however many others have it.
func (a *archive) meansToKeep(v *folder.Version) bool { return !a.r.cache.on() || a.r.pins.Covers(v) }

// unheld reports whether no member is known to have a version.
func (a *archive) unheld(v *folder.Version) bool { return len(a.r.book.Holders(v.Dot)) == 0 }

// noteRetired is called with each version that becomes past.
func (a *archive) noteRetired(v *folder.Version) {
	r := a.r
	whole := r.Has(v)
	if !a.replaying { // One that was damaged while current is the last to have been read, should it be repaired.
		r.earlier.Retired(v, !whole && r.wants.damaged.Has(v.Dot))
		return
	}
	r.earlier.Retired(v, whole && a.log.Dead().Has(v.Dot) || !whole && r.wants.mayBeHere(v.Dot))
}

// Earlier puts a file's last whole version in the place of an entry that could not be read,
// since only members that are out of reach have its content. It leaves alone a file that
// goes with another, as a database does with its log or a program's later save, and one in a
// repository, where the next commit would take it for an edit. Call it inside View.
func (r *Replica) Earlier(e *folder.Entry) {
	old := r.lastWhole(e)
	if old == nil || !r.committer.has(old.Dot) {
		return
	}
	tree, holders, at := r.archive.tree, r.book.Holders(e.Dot), folder.Link{Parent: e.Parent, Name: e.Name}
	inReach := slices.ContainsFunc(r.peers.onlineIDs(), func(id circle.DeviceID) bool { return slices.Contains(holders, id) })
	// A restart forgets who holds what, so any member that is away may have it. So may an author that has been removed.
	elsewhere := len(holders) > 0 || len(slices.Collect(r.peers.flows())) < len(r.book.Peers) || !r.log.Live(e.Version.Author)
	if elsewhere && !inReach && !r.depot.offered().Has(e.Dot) && !r.wants.reconnecting() && !tree.Accompanied(at) && !tree.InRepository(e.Parent) && !r.outrun(e) {
		e.ShowAs(old)
	}
}

// askForCurrent has a member deposit the version that an opened entry stands in for, if it does.
func (r *Replica) askForCurrent(e *folder.Entry) {
	tree := r.archive.tree
	if !tree.Past.Has(e.Dot) {
		return
	}
	if current, err := tree.At(e.Parent).Lookup(e.Name); err == nil {
		if old := r.lastWhole(&current); old != nil && old.Dot == e.Dot {
			r.depot.noteMissed(current.Dot)
		}
	}
}

// outrun reports whether the program that gave e its bytes has since saved another file, which can be read here.
func (r *Replica) outrun(e *folder.Entry) bool {
	return !r.cfg.Salvage && slices.ContainsFunc(r.archive.editsUnder(&e.Meta), func(v *folder.Version) bool {
		return v.Content == e.Content && r.earlier.Outrun(v, r.book.Content)
	})
}

// lastWhole returns what has been kept for an entry whose content is not here, or nil.
func (r *Replica) lastWhole(e *folder.Entry) *folder.Version {
	tree, kept, forerunner := r.archive.tree, r.earlier.Of(e.File), r.earlier.Forerunner(e.File)
	if kept == nil && forerunner == nil || e.Kind != folder.File || e.ConflictOf != "" || r.Has(e.Version) {
		return nil
	}
	edits := r.earlier.AbsentEdits(e.Version, func(h *folder.Version) bool { return h.Content == e.Content })
	var old *folder.Version
	if kept == nil && len(edits) == len(r.archive.editsUnder(&e.Meta)) { // It is no side of a conflict.
		old = forerunner
	} else if kept = r.earlier.StandIns(edits, kept...); len(kept) == 0 {
		return nil
	} else if old = tree.Get(kept[0]); old == nil || !tree.MayReadAs(e.Version, old) {
		return nil
	}
	if !r.cfg.Salvage && (old.IsPart() || r.stepsBack(old, edits)) { // An export says which files are old.
		return nil
	}
	return old
}

// stepsBack reports whether programs here may have read or written a later version than old: one of
// the edits that it would stand in for, one on the way to them, or another side of their conflict.
func (r *Replica) stepsBack(old *folder.Version, edits []*folder.Version) bool {
	skips, sure := r.archive.tree.Skips(old, edits, r.mayHaveServed)
	passed := func(v *folder.Version) bool { return r.Has(v) || r.mayHaveServed(v) }
	return skips || slices.ContainsFunc(r.archive.tree.RivalsAfter(old, edits), passed) || !sure && r.catchUp.Before.Has(old.Dot) || slices.ContainsFunc(edits, r.mayHaveServed)
}

// mayHaveServed reports whether an edit may once have been whole here.
func (r *Replica) mayHaveServed(v *folder.Version) bool {
	_, author, _ := v.Byline()
	return author == r.self && v.Author == r.self || r.wants.damaged.Has(v.Dot) || r.catchUp.Before.Has(v.Dot) || r.served.Has(v.Dot)
}

// noteServed keeps an earlier version from standing in for the lease's file, until a read of that fails. A
// reader can have had all of a file well before its chunks are counted.
func (l *Lease) noteServed() {
	r, d := l.r, l.r.leases.File(&l.holder).Dot
	r.mu.Lock()
	defer r.mu.Unlock()
	r.served = r.served.Minus(r.book.Content)
	r.served.Add(d)
}
