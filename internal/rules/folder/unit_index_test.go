package folder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

// visitsOf counts the units and lots that some work goes through.
func (d *device) visitsOf(work func()) int {
	before := d.units.visits
	work()
	return d.units.visits - before
}

func TestAChangeGoesThroughOnlyTheUnitsNearIt(t *testing.T) {
	const count = 100
	a, b := pair(t)
	for i := range count {
		a.putStamped(fmt.Sprintf("d/%d.pages/x", i))
	}
	b.pull(a)
	for i := range count {
		a.putStamped(fmt.Sprintf("d/%d.pages/a", i))
		b.putStamped(fmt.Sprintf("d/%d.pages/b", i))
	}
	for range 3 {
		a.pull(b)
		a.tend()
		b.pull(a)
		b.tend()
	}
	if _, copies := a.Count(); copies != count {
		t.Fatalf("there are %d conflict copies", copies)
	}
	a.arrange() // The last chores have left that for the next change.
	a.tend()
	a.tend()
	for _, path := range []string{"d/7.pages/x", "d/new.pages/x", "d/plain"} {
		if visits := a.visitsOf(func() { a.putStamped(path); a.tend() }); visits > count/5 {
			t.Errorf("a save of %s has gone through %d units", path, visits)
		}
	}
}

func TestAGapIsSurveyedOnce(t *testing.T) {
	const count = 200
	a, b := pair(t)
	for i := range count {
		a.putStamped(fmt.Sprint("u.pages/", i))
	}
	b.receive(a.log[0])
	land := b.Leap()
	b.receive(a.log[1])
	u := b.units.all[0]
	b.hooks.Owed = func() causal.Set { return causal.SetOf(causal.Dot{Seq: 1}) }
	u.bare = b.owed()
	land()
	visits := b.visitsOf(func() {
		for _, v := range a.log[2:] {
			b.receive(v)
		}
	})
	if !u.inGap || len(u.parked) < count/2 || visits > 4*count {
		t.Errorf("%d lots are parked, and %d have been gone through", len(u.parked), visits)
	}
	b.hooks.Owed = nil
	b.settleUnits()
	b.want(a.listing()...)
}

// arrangement describes how each unit shows.
func (t *Tree) arrangement() (all []string) {
	for _, u := range t.units.all {
		all = append(all, fmt.Sprintf("%d: %p %v %t %t %q", u.number, u.heir, u.rivals, u.related, u.hidden, u.alias))
	}
	return append(all, fmt.Sprint(t.units.copies))
}

// wantNoUnitMissed requires that to arrange and review all units does no more than those near the changes.
func (d *device) wantNoUnitMissed(seed uint64) {
	d.Helper()
	d.arrange()
	d.arrange()
	due := d.UnitsToReview()
	for _, u := range d.units.all {
		if d.mayHaveChore(u) && !slices.Contains(due, u.top.id) {
			d.Fatalf("seed %d: a review passes over unit %d", seed, u.number)
		}
	}
	near := d.arrangement()
	d.units.upset = true
	d.arrange()
	if all := d.arrangement(); !slices.Equal(near, all) {
		d.Fatalf("seed %d: the units are\n%q\nand should be\n%q", seed, near, all)
	}
	d.UnitsToReview()
}

func TestUnitsAreArrangedAsIfAllWere(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		pick := func(some ...string) string { return some[rng.IntN(len(some))] }
		a, b := pair(t)
		for i := range 40 {
			d, other := a, b
			if rng.IntN(2) == 0 {
				d, other = b, a
			}
			place := func() string { return pick("p/", "q/", "p/q/") + pick("u", "v", "w.pages") }
			change := func(plan func(*Plan) error) {
				_ = d.try(func(p *Plan) (err error) { // Many are of what does not exist.
					if err = plan(p); err == nil {
						p.Drafts, err = d.Stamp(p.Drafts, Author{Device: d.id, Rand: d.rand})
					}
					return err
				})
			}
			put := func(path string) {
				change(func(p *Plan) error { return p.Put(path, Write{Content: ref(fmt.Sprint(i))}) })
			}
			switch rng.IntN(9) {
			case 0, 1, 2:
				put(place() + pick("/f", "/.lockboxunit"))
			case 3:
				change(func(p *Plan) error {
					return p.Rename(pick(place(), "p", "q"), pick(place(), "p", "q"), RenameOptions{})
				})
			case 4:
				change(func(p *Plan) error { return p.Remove(place(), true) })
			case 5:
				if copies := d.ConflictCopies(); copies != nil {
					other.stamped(func(p *Plan) error { _ = p.Put(copies[0].Path, Write{Content: ref("squatter")}); return nil })
				}
			default:
				d.pull(other)
				d.wantNoUnitMissed(seed)
				d.tend()
			}
			d.wantNoUnitMissed(seed)
		}
	}
}

func BenchmarkANewUnitAmongMany(b *testing.B) {
	for _, count := range []int{300, 3000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			d, made := newDevice(b, "A"), 0
			add := func() {
				d.putStamped(fmt.Sprintf("d%d/%d.pages/x", made/100, made))
				d.UnitsToReview()
				made++
			}
			for range count {
				add()
			}
			for b.Loop() {
				add()
			}
		})
	}
}
