package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// earlier has the last whole version of each file that the device means to keep, from
// when a synced successor takes its place until that is whole here too. So going offline
// halfway through an update costs no file, and nor does a thief's false mark.
type earlier struct {
	dots   causal.Set
	byFile map[folder.FileID]causal.Dot
	// early has the versions that a replay has retired before it came to their successors,
	// on a checkpoint's word, or before it had found them to be whole.
	early causal.Set
}

func (e *earlier) put(v *folder.Version) {
	if e.drop(v.File); e.byFile == nil {
		e.byFile = map[folder.FileID]causal.Dot{}
	}
	e.byFile[v.File] = v.Dot
	e.dots.Add(v.Dot)
}

func (e *earlier) drop(id folder.FileID) {
	if d, ok := e.byFile[id]; ok {
		e.dots.Remove(d)
		if delete(e.byFile, id); len(e.byFile) == 0 {
			e.byFile = nil
		}
	}
}

// forget is called when a version is no longer past.
func (e *earlier) forget(v *folder.Version) {
	if e.dots.Has(v.Dot) {
		e.drop(v.File)
	}
	e.early.Remove(v.Dot)
}

// load is called once dots has been read back.
func (e *earlier) load(tree *folder.Tree) {
	dots := e.dots
	e.dots = nil
	for v := range tree.Each(dots) {
		e.put(v)
	}
}

// awaited returns an edit of v's file that is shown and not here, or nil.
func (a *archive) awaited(v *folder.Version) *folder.Version {
	for _, h := range a.tree.Siblings(&v.Meta) {
		if h.Role == folder.Edit && !a.r.Has(h) {
			return h
		}
	}
	return nil
}

// missed returns the absent version for which a past one, if whole, could stand in, or nil.
func (a *archive) missed(v *folder.Version) *folder.Version {
	if v.Kind != folder.File || v.Role != folder.Edit || !v.Content.Stored() {
		return nil
	}
	return a.awaited(v)
}

// backs reports whether that is so for a file that the device means to keep.
func (a *archive) backs(v *folder.Version) bool {
	h := a.missed(v)
	return h != nil && (!a.r.cache.on() || a.r.pins.covers(h))
}

// lastResort reports whether that is so for a file that no member is known to have.
func (a *archive) lastResort(v *folder.Version) bool {
	h := a.missed(v)
	return h != nil && len(a.r.book.Holders(h.Dot)) == 0
}

// noteRetired is called with each version that becomes past.
func (a *archive) noteRetired(v *folder.Version) {
	r := a.r
	whole := r.Has(v)
	if r.snapshots.replaying && (whole && a.log.Dead().Has(v.Dot) || !whole && r.wants.mayBeHere(v.Dot)) {
		r.earlier.early.Add(v.Dot)
	}
	if whole && a.backs(v) {
		r.earlier.put(v)
	} else {
		a.release(v)
	}
}

// release gives up the last whole version of v's file, if the file no longer needs it.
func (a *archive) release(v *folder.Version) {
	if _, kept := a.r.earlier.byFile[v.File]; kept && a.awaited(v) == nil {
		a.r.earlier.drop(v.File)
	}
}

// noteWhole is called when all of a version's content is found to be here.
func (a *archive) noteWhole(v *folder.Version) {
	e := &a.r.earlier
	if !a.tree.Past.Has(v.Dot) {
		a.release(v)
	} else if e.early.Remove(v.Dot) && a.backs(v) {
		if kept := a.tree.Get(e.byFile[v.File]); kept == nil || kept.Order < v.Order {
			e.put(v)
		}
	}
}

// reviewEarly is called after a replay.
func (a *archive) reviewEarly() {
	e := &a.r.earlier
	for v := range a.tree.Each(e.early.Intersect(a.tree.Past)) {
		if a.r.Has(v) {
			a.noteWhole(v)
		}
	}
}

// Earlier puts a file's last whole version in the place of an entry that could not be read,
// since only members that are out of reach have its content. It leaves alone a file that
// goes with another, as a database does with its log. Call it inside View.
func (r *Replica) Earlier(e *folder.Entry) {
	d, kept := r.earlier.byFile[e.File]
	if !kept || e.Kind != folder.File || e.ConflictOf != "" || r.Has(e.Version) || !r.committer.has(d) {
		return
	}
	tree, holders, at := r.archive.tree, r.book.Holders(e.Dot), folder.Link{Parent: e.Parent, Name: e.Name}
	inReach := slices.ContainsFunc(r.peers.onlineIDs(), func(id circle.DeviceID) bool { return slices.Contains(holders, id) })
	// A restart forgets who holds what, so any member that is away may have it.
	elsewhere := len(holders) > 0 || len(slices.Collect(r.peers.flows())) < len(r.book.Peers)
	if old := tree.Get(d); old != nil && elsewhere && !inReach && !r.wants.reconnecting() && !tree.Extends(at) && !tree.Extended(at) {
		e.Content, e.MTime, e.Dot, e.Version = old.Content, old.MTime, d, old
		e.ID, e.Author, e.Time = old.Byline()
	}
}
