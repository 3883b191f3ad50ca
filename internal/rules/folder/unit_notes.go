package folder

import "lockbox/internal/rules/causal"

// A deletion in a unit is a note, and history soon thins those out. So a device that was away gets most of them as bare
// headers, which do not say that they delete. But the last version that a note replaces is the note before, if there is one.

// isPlainNote reports whether v is, or was, a note that does not list a unit's first versions.
func (v *Version) isPlainNote() bool {
	return v.Kind == Deleted && v.Name == noteName || v.Kind == Stub && v.at.Name == noteName
}

// bareNotesBefore returns the waiting stubs that are known to be users' notes before v.
func (t *records) bareNotesBefore(v *Version) (notes causal.Set) {
	if !v.isPlainNote() {
		return nil
	}
	for i, ref := range v.Replaces { // A unit's last deletion names the note before among its other entries.
		if t.Waiting.Has(ref.Dot) {
			notes.AddAll(t.bareNotesFrom(ref, v, i == len(v.Replaces)-1))
		}
	}
	return notes
}

// bareNotesFrom follows the last version that each replaces, from one that a note does. It returns the stubs that lead to an
// earlier note. A unit's first deletion has none, so if ref is the last that next names, those by the same operation count too.
func (t *records) bareNotesFrom(ref causal.Ref, next *Version, isLast bool) (notes causal.Set) {
	var unproven causal.Set
	for old := t.Named(ref); old != nil; old = t.Named(old.Replaces[len(old.Replaces)-1]) {
		switch {
		case old.isPlainNote():
			notes.AddAll(unproven)
			unproven = nil
		case old.Kind != Stub || old.Intent.Op == 0: // The end of a unit that has been copied is no deletion.
			return notes
		case unproven == nil && old.Author == next.Author && old.Intent == next.Intent && isLast:
			notes.Add(old.Dot)
		default:
			unproven.Add(old.Dot)
		}
		if !t.Waiting.Has(old.Dot) || len(old.Replaces) == 0 {
			break
		}
		next, isLast = old, true
	}
	return notes
}
