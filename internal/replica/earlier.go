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
	// early has the whole versions that a replay has retired on a checkpoint's word, before
	// it came to their successors.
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
}

// load is called once dots has been read back.
func (e *earlier) load(tree *folder.Tree) {
	dots := e.dots
	e.dots = nil
	for v := range tree.Each(dots) {
		e.put(v)
	}
}

// noteRetired is called with each version that becomes past.
func (a *archive) noteRetired(v *folder.Version) {
	r := a.r
	whole := v.Content.Stored() && r.Has(v)
	if _, kept := r.earlier.byFile[v.File]; v.Kind != folder.File || v.Role != folder.Edit || !whole && !kept {
		return
	} else if whole && r.snapshots.replaying && a.log.Dead().Has(v.Dot) {
		r.earlier.early.Add(v.Dot)
	}
	edits := slices.DeleteFunc(a.tree.Siblings(&v.Meta), func(h *folder.Version) bool { return h.Role != folder.Edit })
	if len(edits) == 0 || !slices.ContainsFunc(edits, func(h *folder.Version) bool { return !r.Has(h) }) {
		r.earlier.drop(v.File)
	} else if whole && (!r.cache.on() || r.pins.covers(edits[0])) {
		r.earlier.put(v)
	}
}

// reviewEarly is called after a replay.
func (a *archive) reviewEarly() {
	e := &a.r.earlier
	for v := range a.tree.Each(e.early.Intersect(a.tree.Past)) {
		if kept := a.tree.Get(e.byFile[v.File]); kept == nil || kept.Order < v.Order {
			a.noteRetired(v)
		}
	}
	e.early = nil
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
