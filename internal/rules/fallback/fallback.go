// Package fallback chooses the last whole version of each file that a device means to keep,
// from when a synced successor takes its place until that is whole here too. So going offline
// halfway through an update costs no file, and nor does a thief's false mark. Each side of a
// conflict has its own.
package fallback

import (
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A Keeper has those versions.
type Keeper struct {
	Tree *folder.Tree
	// Has says whether all of a version's content is here, and Keeps whether a current one is to be.
	Has, Keeps func(*folder.Version) bool

	dots   causal.Set
	byFile map[folder.FileID][]causal.Dot
	// early has the versions that a replay has retired before it came to their successors,
	// on a checkpoint's word, or before it had found them to be whole.
	early causal.Set
	// forerunners has, for files with no whole version yet, the last of the file whose place each took.
	forerunners map[folder.FileID]causal.Dot
	lent        causal.Set // the values of forerunners
	leads       leads
}

// Dots returns them all. Callers must not change the set.
func (e *Keeper) Dots() causal.Set {
	if len(e.lent) == 0 {
		return e.dots
	}
	return e.dots.Union(e.lent)
}

// Own returns those that stand in for their own files.
func (e *Keeper) Own() causal.Set { return e.dots }

// Retains reports whether a version is among Dots.
func (e *Keeper) Retains(d causal.Dot) bool { return e.dots.Has(d) || e.lent.Has(d) }

// Of returns those of one file.
func (e *Keeper) Of(id folder.FileID) []causal.Dot { return e.byFile[id] }

// Load takes what Own returned in an earlier run.
func (e *Keeper) Load(dots causal.Set) {
	for v := range e.Tree.Each(dots) {
		e.set(v.File, append(e.byFile[v.File], v.Dot))
	}
}

// Retired is called with each version that becomes past. With early, it is looked at again.
func (e *Keeper) Retired(v *folder.Version, early bool) {
	if early {
		e.early.Add(v.Dot)
	}
	e.review(v, e.Has(v))
	e.reviewForerunner(v)
}

// NoteWhole is called when all of a version's content is found to be here.
func (e *Keeper) NoteWhole(v *folder.Version) {
	if past := e.Tree.Past.Has(v.Dot); !past || e.early.Remove(v.Dot) {
		e.review(v, past)
	}
	e.reviewForerunner(v)
}

// Replayed is called after a replay.
func (e *Keeper) Replayed() {
	for v := range e.Tree.Each(e.early.Intersect(e.Tree.Past)) {
		if e.Has(v) {
			e.NoteWhole(v)
		}
	}
}

// Forget is called when a version is no longer past.
func (e *Keeper) Forget(v *folder.Version) {
	if slices.Contains(e.byFile[v.File], v.Dot) {
		e.set(v.File, slices.DeleteFunc(slices.Clone(e.byFile[v.File]), func(d causal.Dot) bool { return d == v.Dot }))
	}
	if e.lent.Remove(v.Dot) {
		maps.DeleteFunc(e.forerunners, func(_ folder.FileID, d causal.Dot) bool { return d == v.Dot })
	}
	e.early.Remove(v.Dot)
}

// review chooses anew the last whole versions of v's file, of which v may be one.
func (e *Keeper) review(v *folder.Version, offered bool) {
	among := slices.Clip(e.byFile[v.File])
	if offered && v.Content.Stored() {
		among = append(among, v.Dot)
	}
	if len(among) > 0 {
		e.set(v.File, e.StandIns(e.AbsentEdits(v, e.Keeps), among...))
	}
}

func (e *Keeper) set(id folder.FileID, dots []causal.Dot) {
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

// AbsentEdits returns those shown edits of v's file that are not here, and that matter.
func (e *Keeper) AbsentEdits(v *folder.Version, matters func(*folder.Version) bool) []*folder.Version {
	return slices.DeleteFunc(slices.Clone(e.Tree.Siblings(&v.Meta)), func(h *folder.Version) bool {
		return h.Role != folder.Edit || e.Has(h) || !matters(h)
	})
}

// gaveBytes reports whether a past version gave its file its bytes. A move that has outlived a deletion did, and an edit then replaces it.
func (e *Keeper) gaveBytes(v *folder.Version) bool {
	if v.Role != folder.Move || e.dots.Has(v.Dot) {
		return v.Role != folder.Touch
	}
	next := e.Tree.Get(v.ReplacedBy())
	return next != nil && next.Kind == folder.File && next.Role == folder.Edit && next.File == v.File
}

// StandIns returns those of a file's past versions that are whole, and stand in best for some
// of its edits.
func (e *Keeper) StandIns(edits []*folder.Version, among ...causal.Dot) (dots []causal.Dot) {
	if len(edits) == 0 {
		return nil
	}
	whole := slices.DeleteFunc(slices.Collect(e.Tree.Each(causal.SetOf(among...))), func(v *folder.Version) bool {
		return v.Kind != folder.File || !e.gaveBytes(v) || !v.Content.Stored() || !e.Has(v)
	})
	isMove := func(v *folder.Version) bool { return v.Role == folder.Move }
	if edited := slices.DeleteFunc(slices.Clone(whole), isMove); len(edited) > 0 { // A move can be held without its bytes.
		whole = edited
	}
	for _, v := range e.Tree.StandIns(edits, whole) {
		if v != nil && !slices.Contains(dots, v.Dot) {
			dots = append(dots, v.Dot)
		}
	}
	return dots
}
