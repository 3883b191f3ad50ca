package folder

import (
	"slices"
	"testing"
)

func TestAReplayCompletesAnInnerUnitsChangeThatHasGoneWithTheOuter(t *testing.T) {
	for _, deleter := range []int{0, 1} {
		a, b := pair(t, "u/a", "u/in/b")
		a.mark("u/in")
		a.do(func(p *Plan) (err error) {
			if err = p.Remove("u/in/.lockboxunit", false); err == nil { // A note completes it, as it does an undo.
				p.Drafts, err = a.Stamp(p.Drafts, Author{Device: a.id, Rand: a.rand, Bulk: true})
			}
			return err
		})
		a.stamping(func(p *Plan) error { return p.Rename("u", "u.app", RenameOptions{}) })
		b.pull(a)
		want := b.listing()
		[]*device{a, b}[deleter].stamping(func(p *Plan) error { return p.Remove("u.app", true) })
		a.pull(b)
		a.stamping(func(p *Plan) error { return p.Restore("u.app", "") })
		b.pull(a)
		b.want(want...)

		again, founder := newDevice(t, "B"), newDevice(t, "C")
		done := again.Replay(b.id)
		again.pull(b)
		done()
		founder.commit(again.Carriers(func(*Version) *Version { return nil }, func(*Version) bool { return false }))
		if got := founder.listing(); !slices.Equal(got, want) || len(again.Parked()) > 0 || again.UnsoundUnits(nil) != nil {
			t.Errorf("with deleter %d a new circle has %q, %v is parked and %q unsound", deleter, got, again.Parked(), again.UnsoundUnits(nil))
		}
	}
}

func TestAReplayShowsAUnitThatWasMadeAroundADeletedOne(t *testing.T) {
	a, b := pair(t, "u/a", "u/in/b")
	b.mark("u/in")
	a.pull(b)
	a.stamping(func(p *Plan) error { return p.Remove("u/in", true) })
	a.mark("u")
	a.stamping(func(p *Plan) error { return p.Put("u/work", Write{Content: ref("new")}) })
	b.pull(a)
	again := newDevice(t, "B")
	done := again.Replay(b.id)
	again.pull(b)
	done()
	again.want("u/", "u/.lockboxunit=marker", "u/a=old", "u/work=new")
}

func TestAReplayWeighsAFoundingOnceTheUnitsInsideHaveCaughtUp(t *testing.T) {
	a, b := pair(t, "u/a", "u/in/b")
	b.mark("u/in")
	a.pull(b)
	a.stamping(func(p *Plan) error { return p.Put("u/in/.lockboxunit", Write{Content: ref("new")}) })
	a.mark("u")
	b.pull(a)
	again := newDevice(t, "B")
	done := again.Replay(b.id)
	again.pull(b)
	slices.Reverse(again.units.all) // An index has them in the order of their ids.
	done()
	again.want(b.listing()...)
}

// The replay shows the outer unit's change first, and then takes the inner one's last seal for true.
func TestAUnitInsideAnotherIsVerifiedByTheOuterSeal(t *testing.T) {
	a, b := pair(t, "u/a", "u/in/b")
	b.mark("u/in")
	a.pull(b)
	a.mark("u")
	a.stamping(func(p *Plan) error { return p.Put("u/in/c", Write{Content: ref("new")}) })
	again := newDevice(t, "A")
	done := again.Replay(a.id)
	again.pull(a)
	done()
	again.want(a.listing()...)
	if unsound := again.UnsoundUnits(nil); unsound != nil {
		t.Errorf("%q are unsound", unsound)
	}
}
