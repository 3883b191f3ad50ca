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
	a.TakeNewsOf(thief.id)
	if a.pull(thief); !a.TakeNewsOf(thief.id) {
		t.Error("nothing says that the undo has more to do")
	}
	for range 2 {
		thief.pull(a)
		a.pull(thief)
		a.tend()
		thief.tend()
	}
	if meet(a, thief); !a.TakeNewsOf(thief.id) || a.stat("u/f").Content != ref("more") {
		t.Fatalf("the late side does not have the name in %q", a.listing())
	}
	report := undo(UndoTerms{Self: a.id, OnlyNew: true, MayRemove: func(causal.Dot) bool { return false }})
	if a.want(want...); slices.ContainsFunc(report, func(u Undone) bool { return u.Action == Unapproved }) {
		t.Errorf("the undo lists %v", report)
	}
}

func TestAnotherMembersCopyOfASideIsNewsOnceItTakesEffect(t *testing.T) {
	a, b := pair(t, "u/f")
	a.mark("u")
	b.pull(a)
	a.stamping(func(p *Plan) error { return p.Put("u/f", Write{Content: ref("one")}) })
	b.stamping(func(p *Plan) error { return p.Put("u/f", Write{Content: ref("two")}) })
	a.pull(b)
	b.pull(a)
	before, thief := len(b.log), newID("thief")
	b.tend()
	if !a.TakeNewsOf(thief) {
		t.Error("nothing is known at first, and that is no news")
	}
	a.put("other", "honest")
	for _, v := range b.log[before:] {
		a.Add(&v, false)
	}
	if a.TakeNewsOf(thief) {
		t.Error("an honest save, or a copy that waits, is news")
	}
	for _, v := range b.log[before:] {
		a.Show(a.Get(v.Dot))
	}
	if !a.TakeNewsOf(thief) {
		t.Error("the copy is no news")
	}
}
