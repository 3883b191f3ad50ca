package folder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

// The rest of a thief's work comes by way of a member that was away during the undo.
func TestWhatComesAfterAnUndoLeavesTheNameToTheRestoredFile(t *testing.T) {
	edit := func(thief *device) { thief.put("f", "junk") }
	for name, c := range map[string]struct {
		early, late func(*device)
		want        []string
	}{
		"an edit":             {edit, func(d *device) { d.put("f", "more") }, []string{"f=old"}},
		"an edit and a move":  {edit, func(d *device) { d.put("f", "more"); d.move("f", "f.locked") }, []string{"f=old"}},
		"a new file":          {func(d *device) { d.remove("f") }, edit, []string{"f=old", "f~B=junk"}},
		"a file in its place": {edit, func(d *device) { d.remove("f"); d.put("f", "more") }, []string{"f=old", "f~B=more"}},
	} {
		t.Run(name, func(t *testing.T) {
			a, thief := pair(t, "f")
			since, unasked := stolen(a, thief), UndoTerms{Self: a.id, OnlyNew: true, MayRemove: func(causal.Dot) bool { return false }}
			c.early(thief)
			meet(a, thief)
			c.late(thief)
			a.undo(thief, since)
			a.want("f=old")
			meet(a, thief)
			a.undoUnder(unasked, thief, since)
			a.want(c.want...)
			if report := a.undoUnder(unasked, thief, since); slices.ContainsFunc(report, func(u Undone) bool { return u.Action != Unapproved }) {
				t.Errorf("another run lists %v", report)
			}
			a.undo(thief, since)
			meet(a, thief)
			a.want("f=old")
			thief.want("f=old")
		})
	}
}

func TestAnUnapprovedSideGivesUpTheName(t *testing.T) {
	a, thief := pair(t, "f")
	since := stolen(a, thief)
	a.put("f", "mine")
	thief.put("f", "junk")
	thief.chmod("f", 0o600)
	meet(a, thief)
	a.want("f=junk", "f~A=mine")
	a.undoUnder(UndoTerms{MayRemove: func(causal.Dot) bool { return false }}, thief, since)
	a.want("f=mine", "f~B=junk")
	a.undo(thief, since)
	if a.want("f=mine"); a.stat("f").Mode == 0o600 {
		t.Error("the thief's mode stays")
	}
}
