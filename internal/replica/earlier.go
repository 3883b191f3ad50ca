package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// earlier has the last whole version of each file that the device means to keep, from
// when a synced successor takes its place until that is whole here too. So going offline
// halfway through an update costs no file, and nor does a thief's false mark. Each side of
// a conflict has its own.
type earlier struct {
	dots   causal.Set
	byFile map[folder.FileID][]causal.Dot
	// early has the versions that a replay has retired before it came to their successors,
	// on a checkpoint's word, or before it had found them to be whole.
	early causal.Set
}

func (e *earlier) set(id folder.FileID, dots []causal.Dot) {
	e.dots.RemoveAll(causal.SetOf(e.byFile[id]...))
	e.dots.AddAll(causal.SetOf(dots...))
	if len(dots) == 0 {
		if delete(e.byFile, id); len(e.byFile) == 0 {
			e.byFile = nil
		}
		return
	} else if e.byFile == nil {
		e.byFile = map[folder.FileID][]causal.Dot{}
	}
	e.byFile[id] = dots
}

// forget is called when a version is no longer past.
func (e *earlier) forget(v *folder.Version) {
	if e.dots.Has(v.Dot) {
		e.set(v.File, slices.DeleteFunc(slices.Clone(e.byFile[v.File]), func(d causal.Dot) bool { return d == v.Dot }))
	}
	e.early.Remove(v.Dot)
}

// load is called once dots has been read back.
func (e *earlier) load(tree *folder.Tree) {
	dots := e.dots
	e.dots = nil
	for v := range tree.Each(dots) {
		e.set(v.File, append(e.byFile[v.File], v.Dot))
	}
}

// absentEdits returns those shown edits of v's file that are not here, and that matter.
func (a *archive) absentEdits(v *folder.Version, matters func(*folder.Version) bool) []*folder.Version {
	return slices.DeleteFunc(slices.Clone(a.tree.Siblings(&v.Meta)), func(h *folder.Version) bool {
		return h.Role != folder.Edit || a.r.Has(h) || !matters(h)
	})
}

// standIns returns those of a file's past versions that are whole, and stand in best for some
// of its edits.
func (a *archive) standIns(edits []*folder.Version, among ...causal.Dot) (dots []causal.Dot) {
	if len(edits) == 0 {
		return nil
	}
	whole := slices.DeleteFunc(slices.Collect(a.tree.Each(causal.SetOf(among...))), func(v *folder.Version) bool {
		return v.Kind != folder.File || v.Role != folder.Edit || !v.Content.Stored() || !a.r.Has(v)
	})
	for _, v := range a.tree.StandIns(edits, whole) {
		if v != nil && !slices.Contains(dots, v.Dot) {
			dots = append(dots, v.Dot)
		}
	}
	return dots
}

// meansToKeep reports whether a current version is to be here, however many others have it.
func (a *archive) meansToKeep(v *folder.Version) bool { return !a.r.cache.on() || a.r.pins.Covers(v) }

// unheld reports whether no member is known to have a version.
func (a *archive) unheld(v *folder.Version) bool { return len(a.r.book.Holders(v.Dot)) == 0 }

// noteRetired is called with each version that becomes past.
func (a *archive) noteRetired(v *folder.Version) {
	r := a.r
	whole := r.Has(v)
	if r.snapshots.replaying && (whole && a.log.Dead().Has(v.Dot) || !whole && r.wants.mayBeHere(v.Dot)) {
		r.earlier.early.Add(v.Dot)
	}
	a.reviewEarlier(v, whole)
}

// noteWhole is called when all of a version's content is found to be here.
func (a *archive) noteWhole(v *folder.Version) {
	if past := a.tree.Past.Has(v.Dot); !past || a.r.earlier.early.Remove(v.Dot) {
		a.reviewEarlier(v, past)
	}
}

// reviewEarlier chooses anew the last whole versions of v's file, of which v may be one.
func (a *archive) reviewEarlier(v *folder.Version, offered bool) {
	among := slices.Clip(a.r.earlier.byFile[v.File])
	if offered && v.Content.Stored() {
		among = append(among, v.Dot)
	}
	if len(among) > 0 {
		a.r.earlier.set(v.File, a.standIns(a.absentEdits(v, a.meansToKeep), among...))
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
	kept := r.earlier.byFile[e.File]
	if kept == nil || e.Kind != folder.File || e.ConflictOf != "" || r.Has(e.Version) {
		return
	}
	kept = r.archive.standIns(r.archive.absentEdits(e.Version, func(h *folder.Version) bool { return h.Content == e.Content }), kept...)
	if len(kept) == 0 || !r.committer.has(kept[0]) {
		return
	}
	tree, holders, at := r.archive.tree, r.book.Holders(e.Dot), folder.Link{Parent: e.Parent, Name: e.Name}
	inReach := slices.ContainsFunc(r.peers.onlineIDs(), func(id circle.DeviceID) bool { return slices.Contains(holders, id) })
	// A restart forgets who holds what, so any member that is away may have it.
	elsewhere := len(holders) > 0 || len(slices.Collect(r.peers.flows())) < len(r.book.Peers)
	if old := tree.Get(kept[0]); old != nil && elsewhere && !inReach && !r.wants.reconnecting() && !tree.Extends(at) && !tree.Extended(at) {
		e.Content, e.MTime, e.Dot, e.Version = old.Content, old.MTime, old.Dot, old
		e.ID, e.Author, e.Time = old.Byline()
	}
}
