package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// One change can both make a directory and make it a unit, as a move into the trash does. All its versions
// then have the stamp of its first state. With none, it would merge with another unit of its name.

// bornUnits returns the directories that some drafts make, put something in, and leave as units.
func (t *Tree) bornUnits(drafts []Draft) map[DirID]bool {
	var made []*Draft
	children, born := map[DirID][]*Draft{}, map[DirID]bool{}
	for i := range drafts {
		d := &drafts[i]
		if d.stamped || d.Carries() || d.Kind != Dir && !d.Kind.hasBody() {
			continue
		}
		if siblings, ok := children[d.Parent]; ok {
			children[d.Parent] = append(siblings, d)
		}
		if old := t.dirs[d.Dir]; d.Kind == Dir && (old == nil || !old.visible() && !old.unit.active()) {
			made, children[d.Dir] = append(made, d), nil
		}
	}
	for _, d := range made {
		has := func(m unit.Marker) bool {
			return slices.ContainsFunc(children[d.Dir], func(e *Draft) bool { return m.Matches(e.Name, e.Kind == Dir) })
		}
		returns := d.Intent.Cause != causal.ByUser && t.stampedAt(d.Dir) != nil // It may have lost its markers before it went.
		if children[d.Dir] != nil && (d.copiesUnit || returns || unit.KindOf(d.Name, has) != unit.None) {
			born[d.Dir] = true
		}
	}
	return born
}

// bornAround returns the outermost of those that a draft is in, or nil. A new top counts as in its
// unit, which is then hidden until it is whole.
func (s *stamping) bornAround(d *Draft) *unitDir {
	var top DirID
	if d.Kind == Dir && s.born[d.Dir] && s.t.dirs[d.Dir] == nil {
		top = d.Dir
	}
	for in, depth := d.Parent, 0; s.dirs[in].Name != "" && depth < MaxDepth; in, depth = s.dirs[in].Parent, depth+1 {
		if s.born[in] {
			top = in
		}
	}
	if top == (DirID{}) {
		return nil
	}
	return s.t.unitIn(s.t.dir(top))
}
