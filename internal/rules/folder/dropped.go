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
	names, _ := t.droppedBy(v)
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
	renamed bool // see droppedBy
}

// droppedAt returns one for each time that a name was deleted from a linked file.
func (t *records) droppedAt(g group, name string) (found []lastNamed) {
	for _, d := range g {
		at := Link{d.id, name}
		for _, v := range t.versionsUnder(key(droppedRows, d.id[:], name, "\x00")) {
			had, by := *v, v.by
			names, renamed := t.droppedBy(v)
			if dropped := slices.Contains(names, at); dropped && !t.Waiting.Has(v.Dot) {
				had = *t.movedFrom(v)
				by = v.removal(had.Ref(), &had)
			} else if renamed = false; !by.Deleted || !slices.Contains(v.Names(), at) || slices.Contains(t.NamesOf(v.File), at) {
				continue
			}
			had.setNames(append([]Link{at}, had.Names()...))
			had.at, had.by, had.by.Deleted = at, by, true
			found = append(found, lastNamed{&had, renamed})
		}
	}
	return found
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
