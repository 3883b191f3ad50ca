package folder

import "slices"

// UnitOf returns the directory of the unit that a version is in, if there is one.
func (t *Tree) UnitOf(v *Version) (top DirID, ok bool) {
	if !t.HasUnits() {
		return top, false
	} else if u := t.unitOf(v); u != nil {
		return u.top.id, true
	}
	return top, false
}

// UnitFiles returns the versions that give a unit's files their content, or none if it does not show. Unless pause is nil, it calls that now and then.
func (t *Tree) UnitFiles(top DirID, pause func()) []*Version {
	d := t.dirs[top]
	if d == nil || !d.visible() {
		return nil
	}
	return slices.DeleteFunc(View{t: t, pacer: pause}.versionsIn(slices.Clone(t.group(d))), func(v *Version) bool {
		return !v.Content.Stored() || !t.Files.Has(v.Dot) && (!t.Kept.Has(v.Dot) || v.Role != Edit)
	})
}
