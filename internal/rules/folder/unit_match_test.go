package folder

import (
	"fmt"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// sharedRepository returns two devices that show a unit of some files.
func sharedRepository(t *testing.T, files int) (a, b *device) {
	a, b = newDevice(t, "A"), newDevice(t, "B")
	for i := range files {
		a.putStamped(fmt.Sprint(".git/", i))
	}
	b.pull(a)
	return a, b
}

func TestAStateThatLacksAFileIsListedAndThenRefused(t *testing.T) {
	for _, files := range []int{1, maxSummedAtOnce + 1} {
		a, b := sharedRepository(t, files)
		a.putStamped(".git/object")
		a.putStamped(".git/ref")
		b.receive(*a.stat(".git/ref").Version)
		if _, err := b.Lookup(".git/ref"); err == nil || !slices.Equal(b.AwaitedSides(), []AwaitedSide{{".git", a.id}}) {
			t.Fatalf("the ref shows without its object, or is not among %v", b.AwaitedSides())
		}
		drafts, _, err := b.UnitChore(b.units.all[0].top.id, Caretaker{
			Rand: b.rand, Presence: func(circle.DeviceID) Presence { return Away }, Writing: func(causal.Dot) bool { return false },
		})
		if err != nil || len(drafts) < files || !reloaded(b.Tree).units.all[0].forked() {
			t.Errorf("it is no fork, with %d drafts: %v", len(drafts), err)
		}
	}
}

func TestAStateShowsOnceItsMissingFileHasCome(t *testing.T) {
	a, b := sharedRepository(t, 1)
	a.putStamped(".git/object")
	a.putStamped(".git/ref")
	b.receive(*a.stat(".git/ref").Version)
	b.receive(*a.stat(".git/object").Version)
	if !slices.Equal(a.listing(), b.listing()) || b.AwaitedSides() != nil {
		t.Errorf("there is %q, and %v is awaited", b.listing(), b.AwaitedSides())
	}
}

func TestASealIsMatchedWithoutAWalk(t *testing.T) {
	a, b := sharedRepository(t, maxSummedAtOnce-10)
	a.putStamped(".git/refs/main")
	before := b.rows.Touched()
	b.pull(a)
	if rows := b.rows.Touched() - before; rows > maxSummedAtOnce/2 {
		t.Errorf("a change takes %d rows", rows)
	}
	b.stat(".git/refs/main")
}

func TestAUnitThatDiffersFromItsSealIsNamed(t *testing.T) {
	a, _ := sharedRepository(t, 2)
	a.units.all[0].seal.Sum[0]++
	if got := a.UnsoundUnits(nil); !slices.Equal(got, []string{".git"}) || Check(a.Tree) == nil {
		t.Errorf("the unsound units are %q, and Check says %v", got, Check(a.Tree))
	}
}

func TestADeletionWithNoStampHoldsBackNoStateBeforeIt(t *testing.T) {
	for _, files := range []int{1, maxSummedAtOnce + 1} {
		a, b := sharedRepository(t, files)
		a.putStamped(".git/new/gone")
		a.putStamped(".git/ref")
		a.remove(".git/new/gone")
		done := b.Replay(b.id)
		b.pull(a)
		done()
		if !slices.Equal(a.listing(), b.listing()) || b.AwaitedSides() != nil || b.UnsoundUnits(nil) != nil {
			t.Errorf("with %d files, %v is awaited and %q unsound", files, b.AwaitedSides(), b.UnsoundUnits(nil))
		}
	}
}

// What a joiner shows would take the unit's place on every device.
func TestAPartOfAStateIsNeverCopiedForTheSakeOfASeal(t *testing.T) {
	for name, spoil := range map[string]func(a, b *device){
		"a checkpoint has taken a file": func(_, b *device) { b.Remove(b.stat(".git/0").Version, Removal{}) },
		"a directory has outlived a deletion": func(a, b *device) {
			a.stamping(func(p *Plan) error { return p.Remove(".git", true) })
			b.pull(a)
			b.mkdir(".git/refs")
			a.clock = b.clock
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := sharedRepository(t, 2)
			spoil(a, b)
			a.putStamped(".git/ref")
			written := len(b.log)
			b.pull(a)
			b.tend()
			b.stat(".git/ref")
			if own := slices.IndexFunc(b.log[written:], func(v Version) bool { return v.Author == b.id }); own >= 0 {
				t.Errorf("it has written %+v", b.log[written+own])
			}
		})
	}
}
