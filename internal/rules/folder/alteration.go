package folder

import (
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// An Alteration is an edit, move or deletion of a file.
type Alteration struct {
	// By is zero if only a checkpoint tells of it.
	By   circle.DeviceID
	Time int64
	// Name is zero if history has not kept it.
	Name Link
}

// Ending says what became of a file's version that was shown. There is none if it has only
// been said again, or has gone without being replaced, as with a store that was put back.
func (t *Tree) Ending(d causal.Dot) (a Alteration, ok bool) {
	v := t.Get(d)
	if !t.Replaced(d) || v != nil && (v.by.echo || len(v.by.Authors) == 0) {
		return a, false
	} else if v == nil {
		return Alteration{Time: t.now}, true
	}
	a = Alteration{Time: v.by.Time, Name: v.link()}
	if v.by.Dot != (causal.Dot{}) {
		a.By = v.by.Authors[0]
		if next := t.Get(v.by.Dot); v.Kind == Stub && next != nil {
			a.Name = next.link()
		} else if next != nil && next.endsUnit() {
			return t.endingInUnit(v, t.stampedAt(next.Parent), a)
		}
	} else if v.Kind != Stub {
		for _, next := range t.headsOf(v.File) {
			if next.Role == Edit {
				a.By, a.Time = next.Author, next.Time
			}
		}
	}
	return a, true
}

// endingInUnit is Ending for a version that a chore has deleted with its unit, which may be nil. If a put has replaced
// that unit, its author answers for the files that are not the same there.
func (t *Tree) endingInUnit(v *Version, u *unitDir, a Alteration) (Alteration, bool) {
	if u == nil || u.heir == nil || len(u.heir.top.heads) == 0 {
		return a, true
	}
	top := u.heir.top.heads[0]
	if s, _ := top.stamp(); s.Line.End().Tag != wholeTag(top.Dir) {
		return a, true
	}
	path := v.Name
	for d := t.dirs[v.Parent]; d != nil && d != u.top && len(path) < MaxPath; d = d.parent {
		path = d.name + "/" + path
	}
	a.By, a.Time = top.Author, top.Time
	return a, !t.hasBody(u.heir, path, v.body())
}

// Moving describes a version if it moves a file whose bytes are among some others.
func (t *Tree) Moving(d causal.Dot, among causal.Set) (a Alteration, ok bool) {
	v := t.Get(d)
	if v == nil || v.Role != Move || !v.Kind.hasBody() || v.Incidental() {
		return a, false
	}
	for _, edit := range t.headsOf(v.File) {
		if edit.Role == Edit && among.Has(edit.Dot) {
			return Alteration{v.Author, v.Time, edit.link()}, true
		}
	}
	return a, false
}
