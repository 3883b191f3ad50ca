package folder

import (
	"fmt"
	"slices"
	"testing"
)

// A program goes on in the copy of a unit while the chore that ends the old directory pauses.
func TestAFileDeletedFromTheHeirMeanwhileIsNotMissed(t *testing.T) {
	for at := 1; ; at++ {
		d := newDevice(t, "A")
		change := func(fn func(*Plan) error) {
			d.do(func(p *Plan) (err error) {
				if err = fn(p); err == nil {
					p.Drafts, err = d.Stamp(p.Drafts, Author{Device: d.id, Rand: d.rand, Program: true})
				}
				return err
			})
		}
		put := func(name string) {
			change(func(p *Plan) error { return p.Put(".git/"+name, Write{Content: ref(name)}) })
		}
		d.mkdir(".git")
		for i := range StepRows / 2 {
			put(fmt.Sprint(i))
		}
		put("tmp")
		old := d.units.all[0]
		d.do(func(p *Plan) error { return p.copyShown(old) })

		pauses := 0
		drafts, _, err := d.UnitChore(old.top.id, Caretaker{Rand: d.rand, Pause: func() {
			if pauses++; pauses == at {
				change(func(p *Plan) error { return p.Remove(".git/tmp", false) })
			}
		}})
		if err != nil || drafts == nil || slices.ContainsFunc(drafts, func(d Draft) bool { return !d.IsNote() }) {
			t.Fatalf("with a deletion in pause %d, the chore does other than end the old directory: %v", at, err)
		}
		if pauses <= at {
			return
		}
		at += pauses / 8
	}
}
