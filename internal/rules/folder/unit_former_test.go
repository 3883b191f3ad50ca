package folder

import (
	"slices"
	"strings"
	"testing"
)

// In these tests the second device writes no stamps, as release 0.3.0 does in a unit that has lost its marker.

func withFormerUnit(t *testing.T) (a, old *device) {
	a, old = pair(t, "u/a", "u/b", "o/g")
	a.mark("u")
	a.stamping(func(p *Plan) error { return p.Remove("u/.lockboxunit", false) })
	old.pull(a)
	a.tend(old.id)
	old.pull(a)
	a.clock = max(a.clock, old.clock)
	old.clock = a.clock + 1
	return a, old
}

func TestRestoreTakesBackPlainChangesToAFormerUnit(t *testing.T) {
	for _, steps := range []string{"put u/a new", "put u/c new", "remove u/b", "move u/b o/b", "move o/g u/g"} {
		t.Run(steps, func(t *testing.T) {
			a, old := withFormerUnit(t)
			then, want := a.clock, a.listing()
			switch words := strings.Fields(steps); words[0] {
			case "put":
				old.put(words[1], words[2])
			case "remove":
				old.remove(words[1])
			default:
				old.move(words[1], words[2])
			}
			a.pull(old)
			for range 2 {
				a.stamping(func(p *Plan) error {
					p.Bound(nil, func(step Undone) {
						if step.Action != Restored && step.Action != Removed || slices.Equal(a.listing(), want) {
							t.Errorf("the restore lists %v", step)
						}
					})
					return p.RestoreAt("/", then)
				})
				a.want(want...)
			}
		})
	}
}

func TestAnUndoPutsBackWhatWasMovedIntoAFormerUnit(t *testing.T) {
	for _, from := range []string{"o/g", "o"} {
		t.Run(from, func(t *testing.T) {
			a, old := pair(t, "u/a", "o/g")
			want, plain := a.listing(), old.At(DirID{}).Plan(old.rand, old.clock) // That is how 0.3.0 moves it, with the same id.
			if err := plain.Rename(from, "u/moved", RenameOptions{}); err != nil {
				t.Fatal(err)
			}
			for round := range 2 {
				old.clock = a.clock + 1
				since := old.clock
				if round > 0 {
					old.commit(plain.Drafts)
				}
				old.stamping(func(p *Plan) error { return p.Rename("u", "u.app", RenameOptions{}) })
				a.pull(old)
				a.clock = old.clock + 1
				a.stamping(func(p *Plan) error {
					p.Undo(old.id, since, func(Undone) {})
					return nil
				})
				a.want(want...)
				old.pull(a)
			}
		})
	}
}

func TestAnUndoOfAMoveFromBeforeTheMarkerLeavesTheUnitSound(t *testing.T) {
	for _, from := range []string{"o/g", "o"} {
		a, b := pair(t, "u/a", "o/g")
		want, since := a.listing(), max(a.clock, b.clock)+1
		b.clock = since
		b.move(from, "u/moved")
		b.mark("u")
		a.pull(b)
		a.stamping(func(p *Plan) error {
			p.Undo(b.id, since, func(Undone) {})
			return nil
		})
		a.want(want...)
		a.stamping(func(p *Plan) error { return p.Put("u/more", Write{}) })
		b.pull(a)
		if unsound := slices.Concat(a.UnsoundUnits(nil), b.UnsoundUnits(nil)); unsound != nil {
			t.Errorf("after %s has gone back, %q differ from their seals", from, unsound)
		}
	}
}

func TestAnUndoPutsBackAFileThatHadLeftBeforeTheMarker(t *testing.T) {
	a, b := pair(t, "u/keep", "u/d/f")
	a.move("u/d/f", "out")
	a.mark("u")
	b.pull(a)
	want, since := a.listing(), max(a.clock, b.clock)+1
	b.clock = since
	b.stamping(func(p *Plan) error { return p.Remove("out", false) })
	a.pull(b)
	a.stamping(func(p *Plan) error {
		p.Undo(b.id, since, func(Undone) {})
		return nil
	})
	if a.want(want...); a.stat("out").InUnit() {
		t.Error("a file outside the unit has its stamp")
	}
}
