package folder

import (
	"cmp"
	"slices"
	"strings"

	"lockbox/internal/rules/unit"
)

// meaningTag has the content's sum, and then its unit.Meaning. So no later content inherits that.
const meaningTag Tag = 28

// Meaning returns that of a file that looks rewrite, if its author knew it.
func (m *Meta) Meaning() unit.Meaning {
	if said, ok := strings.CutPrefix(m.Field(meaningTag), string(m.Content.Sum[:])); ok {
		return unit.Meaning(said)
	}
	return ""
}

func (m *Meta) setMeaning(said unit.Meaning) {
	if said != "" {
		said = unit.Meaning(m.Content.Sum[:]) + said
	}
	m.SetField(meaningTag, string(said))
}

// meansSame reports whether a draft is known to say what old did. Staging an edit leaves an index's size as it was, so that tells nothing.
func (d *Draft) meansSame(old *Meta) bool {
	return d.body() == old.body() || d.Meaning() != "" && d.Meaning() == cmp.Or(old.Meaning(), d.oldMeaning)
}

// withoutSpareLooks is dropLooks for the entries of one directory. Once they are written again nothing
// says that they were looks, so they would show as conflict copies. describe gives an entry's version, or nil, and its name.
func withoutSpareLooks[T any](entries []T, describe func(T) (*Version, string)) []T {
	rivals := map[string][]part{}
	counts := func(v *Version, name string) bool { return v != nil && v.Kind == File && unit.MayBeLook(name) }
	for _, e := range entries {
		if v, name := describe(e); counts(v, name) {
			rivals[name] = append(rivals[name], part{meta: v.Meta, face: v, bodies: []*Version{v}})
		}
	}
	for name, parts := range rivals {
		rivals[name] = dropLooks(parts)
	}
	return slices.DeleteFunc(entries, func(e T) bool {
		v, name := describe(e)
		return counts(v, name) && !slices.ContainsFunc(rivals[name], func(p part) bool { return p.face == v })
	})
}

// wasSpareLook reports whether v is a look that had lost its name to one of those that were replaced along with it.
func (t *Tree) wasSpareLook(v *Version) bool {
	if !v.isLook() {
		return false
	}
	rivals := []*Version{v}
	if by := t.Get(v.by.Dot); by != nil {
		for _, ref := range by.Replaces {
			if ref.Dot != v.Dot {
				rivals = append(rivals, t.Named(ref))
			}
		}
	}
	return !slices.Contains(withoutSpareLooks(rivals, func(rival *Version) (*Version, string) {
		if rival == nil || rival.Role != Edit {
			return nil, ""
		}
		return rival, rival.at.Name
	}), v)
}

// restatesLook reports whether v only says a look again, as restateLooks has it do. unknown says that history can no longer tell.
func (t *records) restatesLook(v *Version) (restates, unknown bool) {
	if !v.InUnit() || !unit.MayBeLook(v.Name) || len(v.Replaces) != 1 {
		return false, false
	}
	old := t.Named(v.Replaces[0])
	if old == nil || old.Kind == Stub {
		return false, true
	}
	return old.isLook() && old.body() == v.body(), false
}

func (t *records) lacksContent(v *Version) bool {
	return v.Content.Stored() && t.hooks.Here != nil && !t.hooks.Here(v.Dot)
}

// hasOnlyLooks reports whether a directory is empty, but for what looks have kept.
func (t *Tree) hasOnlyLooks(d *dir) bool {
	return d.empty() || len(d.subs) == 0 && d.names <= maxLooks && !slices.ContainsFunc(View{t: t}.versionsIn(d.self[:]), func(v *Version) bool {
		return v.Kind.hasBody() && !v.isLook()
	})
}

func (v *Version) ifEdit() *Version {
	if v == nil || v.Role != Edit {
		return nil
	}
	return v
}
