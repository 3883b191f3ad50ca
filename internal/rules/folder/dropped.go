package folder

import (
	"slices"

	"lockbox/internal/base/compact"
)

// A past version is filed under one name. Rows of their own lead to a linked file from the
// other names that have been deleted, for as long as the version that tells of that is kept.

func droppedKey(l Link, v *Version) string {
	return key(droppedRows, l.Parent[:], l.Name, "\x00", dotKey(v.Dot))
}

func dropperKey(v *Version) string { return key(dropperRows, nil, dotKey(v.Dot)) }

func (m *Meta) everLinked() bool { return m.extra().Links != nil || m.extra().Unlinked != nil }

// noteDropped lists the names that v has taken from its file, or that were deleted with v.
func (t *records) noteDropped(v *Version) {
	if !v.everLinked() {
		return
	}
	t.forgetDropped(v)
	names := t.droppedBy(v)
	if v.by.Deleted {
		names = append(names, slices.DeleteFunc(v.Names(), func(l Link) bool { return l == v.at })...)
	}
	for _, l := range names {
		t.rows.Put(droppedKey(l, v), nothing)
	}
	if names != nil {
		t.rows.Put(dropperKey(v), compact.AppendList(nil, names, appendLink))
	}
}

func (t *records) forgetDropped(v *Version) {
	if !v.everLinked() {
		return
	} else if b := t.rows.Get(dropperKey(v)); b != nil {
		for _, l := range compact.ReadList(compact.NewReader(b), readLink) {
			t.rows.Delete(droppedKey(l, v))
		}
		t.rows.Delete(dropperKey(v))
	}
}

// A lastNamed is the last version in which a linked file had a name, as if it had been deleted there.
type lastNamed struct {
	*Version
	renamed bool // see renamedByLink
}

// droppedAt returns one for each time that a name was deleted from a linked file.
func (t *records) droppedAt(g group, name string) (found []lastNamed) {
	for _, d := range g {
		at := Link{d.id, name}
		for _, v := range t.versionsUnder(key(droppedRows, d.id[:], name, "\x00")) {
			had, by := *v, v.by
			renamed := false
			if slices.Contains(t.droppedBy(v), at) && !t.Waiting.Has(v.Dot) {
				had, renamed = *t.movedFrom(v), t.renamedByLink(v)
				by = v.removal(had.Ref(), &had)
			} else if !by.Deleted || !slices.Contains(v.Names(), at) || slices.Contains(t.NamesOf(v.File), at) {
				continue
			}
			had.setNames(append([]Link{at}, had.Names()...))
			had.at, had.by, had.by.Deleted = at, by, true
			found = append(found, lastNamed{&had, renamed})
		}
	}
	return found
}

// linkedSince reports whether a linked file has both got and lost a name since an admission.
// A side that was set apart since may have had the name before, under another id.
func (t *records) linkedSince(g group, name string, order uint64) bool {
	return slices.ContainsFunc(t.droppedAt(g, name), func(link lastNamed) bool {
		return !link.renamed && link.Order > order && !slices.ContainsFunc(t.versionsOf(link.File), func(v *Version) bool {
			return (v.Order <= order || v.isEcho()) && slices.Contains(v.Names(), link.at)
		})
	})
}

// versionsOf returns a file's heads and its past.
func (t *records) versionsOf(id FileID) []*Version {
	return slices.Concat(t.headsOf(id), t.pastOf(object{id: id}))
}

// pastOfDropped returns what linked files were up to the deletion of one of their names.
func (t *records) pastOfDropped(g group, name string) (past []*Version) {
	of := map[FileID][]*Version{}
	for _, last := range t.droppedAt(g, name) {
		of[last.File] = append(of[last.File], last.Version)
	}
	for id, lasts := range of {
		all := t.byAge(append(t.pastOf(object{id: id}), lasts...))
		past = append(past, all[:1+slices.Index(all, t.newest(lasts))]...)
	}
	return past
}
