package sim

import (
	"path"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// checkFollowed requires an edit that was made apart from a rename to have followed it, so
// that the renamed file is no stale twin of the edited one.
func (e *ending) checkFollowed(s *save) *problem {
	if s.what != renames || s.source == nil || s.source.ConflictOf != "" || len(s.replaces) != 1 {
		return nil
	}
	stale := slices.IndexFunc(e.final, func(f folder.Entry) bool { return s.versions.Has(f.Dot) && f.ConflictOf == "" && e.textOf(f) == s.text })
	for _, r := range s.text.removals {
		edited := slices.IndexFunc(e.final, func(f folder.Entry) bool {
			// A write goes to each linked name too, and those are other files.
			linked := f.File != r.old.File && slices.ContainsFunc(r.by.replaces, func(old folder.Entry) bool { return old.File == f.File })
			return r.by.versions.Has(f.Dot) && e.textOf(f) == r.by.text && !linked
		})
		if stale >= 0 && edited >= 0 && r.old.Dot == s.source.Dot && r.old.ConflictOf == "" && r.by.source == nil && len(r.by.replaces) > 0 &&
			e.final[edited].ConflictOf != e.final[stale].Path {
			return problemf(Same, "%v has not followed %v, and has left a stale twin", r.by, s)
		}
	}
	return nil
}

// checkVacated requires that a file does not have the name from which it was renamed, whatever
// was done to its bytes meanwhile.
func (e *ending) checkVacated(s *save) *problem {
	old := s.source
	if s.what != renames || old == nil || old.ConflictOf != "" || len(s.replaces) != 1 || !slices.ContainsFunc(e.final, func(f folder.Entry) bool {
		return f.File == old.File && f.Parent == old.Parent && f.Name == old.Name && f.ConflictOf == ""
	}) {
		return nil
	}
	givenAgain := slices.ContainsFunc(e.saves, func(other *save) bool {
		edits := other.source == nil && other.brings == nil && len(other.replaces) > 0
		rival := other.by != s.by && other.source != nil && other.source.File == old.File
		// Had the rename's author heard of a rename to that name, the file would have had more moves.
		chosen := rival && other.what == renames && old.Moves <= other.source.Moves
		return other != s && (other.mayReturn(old.File) && (other.at > s.at || other.by != s.by) || path.Base(other.path) == old.Name && other.text != nil && !edits && (other.at > s.at || chosen))
	})
	overruled := slices.ContainsFunc(e.saves, func(other *save) bool {
		return other != s && slices.ContainsFunc(other.replaces, func(gone folder.Entry) bool {
			takesName := gone.File == old.File && (other.text == nil || other.source != nil)
			// An edit survives a deletion that was made apart, under the name that it was made at.
			return takesName && other.at > s.at && (other.text == nil || len(other.replaces) > 1)
		})
	})
	if givenAgain || overruled {
		e.excused(renamedTwice)
		return nil
	} else if e.setApart(s) {
		e.excused(renamedSideSetApart)
		return nil
	}
	return problemf(Same, "%v is undone, and the file is back as %s", s, old.Path)
}

// setApart reports whether the side of a file that has s's rename is gone from that file, since a
// user's change has written it again as another.
func (e *ending) setApart(s *save) bool {
	var side, replaced, movedOut causal.Set
	var renamed causal.Set // the edit stands beside its move
	for dot, h := range e.headers {
		if replaced.AddAll(h.victims()); h.file == s.source.File {
			if s.versions.Has(dot) || len(e.headers.under(dot).Intersect(s.versions)) > 0 {
				side.Add(dot)
			} else if !h.empty && h.content == s.source.Content {
				renamed.Add(dot)
			}
		} else if !h.Strike && slices.ContainsFunc(e.saves, func(other *save) bool { return other.versions.Has(dot) }) {
			movedOut.AddAll(h.victims())
		}
	}
	return replaced.Includes(side) && len(side.Union(renamed).Intersect(movedOut)) > 0
}
