package folder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

func TestAUnitsChangeThatComesAfterAnUndoGoesWithNoApproval(t *testing.T) {
	a, thief := pair(t, "u/f")
	a.mark("u")
	thief.pull(a)
	want, since := a.listing(), stolen(a, thief)
	edit := func(text string) {
		thief.stamping(func(p *Plan) error { return p.Put("u/f", Write{Content: ref(text)}) })
	}
	undo := func(terms UndoTerms) (report []Undone) {
		a.stamping(func(p *Plan) error {
			p.Under(terms)
			p.Undo(thief.id, since, func(step Undone) { report = append(report, step) })
			return nil
		})
		return report
	}
	edit("junk")
	a.pull(thief)
	a.clock = thief.clock + 1
	undo(UndoTerms{})
	thief.clock = a.clock + 1
	edit("more")
	if a.pull(thief); a.ParkedFrom(thief.id).Len() == 0 {
		t.Error("nothing says that the undo has more to do")
	}
	for range 2 {
		thief.pull(a)
		a.pull(thief)
		a.tend()
		thief.tend()
	}
	if meet(a, thief); a.ParkedFrom(thief.id).Len() > 0 || a.stat("u/f").Content != ref("more") {
		t.Fatalf("the late side does not have the name in %q", a.listing())
	}
	report := undo(UndoTerms{Self: a.id, OnlyNew: true, MayRemove: func(causal.Dot) bool { return false }})
	if a.want(want...); slices.ContainsFunc(report, func(u Undone) bool { return u.Action == Unapproved }) {
		t.Errorf("the undo lists %v", report)
	}
}

func TestAnotherMembersCopyOfASideIsAwaitedUntilItTakesEffect(t *testing.T) {
	a, b := pair(t, "u/f")
	a.mark("u")
	b.pull(a)
	a.stamping(func(p *Plan) error { return p.Put("u/f", Write{Content: ref("one")}) })
	b.stamping(func(p *Plan) error { return p.Put("u/f", Write{Content: ref("two")}) })
	a.pull(b)
	b.pull(a)
	before := len(b.log)
	b.tend()
	for _, v := range b.log[before:] {
		a.Add(&v, false)
	}
	if a.WaitingCopies().Len() == 0 {
		t.Fatalf("none of %d waiting versions is taken for a copy", a.Waiting.Len())
	}
	for _, v := range b.log[before:] {
		a.Show(a.Get(v.Dot))
	}
	if n := a.WaitingCopies().Len(); n > 0 {
		t.Errorf("%d are still awaited", n)
	}
}
