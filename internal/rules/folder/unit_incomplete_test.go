package folder

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// tendAlone does the chores of units, with every other device lost.
func (d *device) tendAlone() {
	lost := Caretaker{
		Rand:     d.rand,
		Presence: func(circle.DeviceID) Presence { return Gone },
		HasHeard: func(circle.DeviceID) bool { return false },
		Writing:  func(causal.Dot) bool { return false },
		HasAllBy: func(circle.DeviceID) bool { return false },
	}
	for again := true; again; {
		again = false
		for _, id := range d.UnitsToReview() {
			drafts, _, err := d.UnitChore(id, lost)
			if err != nil {
				d.Fatal(err)
			}
			d.commit(drafts)
			again = again || drafts != nil
		}
	}
}

// A lost device has made a repository before its upgrade. Its copy of that arrives at any point of the older versions.
func TestARepositoryThatComesWithItsUpgradeGetsNoBrokenSide(t *testing.T) {
	a := newDevice(t, "A")
	a.put(".git/config", "first")
	a.put(".git/objects/tmp", "object")
	a.move(".git/objects/tmp", ".git/objects/1")
	a.put(".git/config", "second")
	a.put(".git/HEAD", "main")
	older, want := len(a.log), a.listing()
	a.AdoptUnits()
	a.tendAlone()
	copied := slices.IndexFunc(a.log, func(v Version) bool { return v.endsUnit() })
	for early := range older + 1 {
		b := newDevice(t, fmt.Sprint("B", early))
		for _, v := range slices.Concat(a.log[:early], a.log[older:copied]) {
			b.receive(v)
		}
		b.Settle()
		b.tendAlone()
		b.pull(a)
		b.tendAlone()
		sides := slices.DeleteFunc(b.listing(), func(path string) bool { return strings.Contains(path, IncompleteMark) })
		if !slices.Equal(sides, want) {
			t.Errorf("with %d older versions first, there is %q", early, b.listing())
		}
	}
}

// The chore pauses while it looks for a whole side to take the place of one that fails its seal.
func TestASaveInATornUnitOutlivesTheSearchForAWholeSide(t *testing.T) {
	for at := 1; ; at++ {
		a, b := sharedRepository(t, 3)
		b.stamping(func(p *Plan) error { return p.Remove(".git/0", false) })
		a.putStamped(".git/theirs")
		b.pull(a)
		torn, pauses := b.units.all[0], 0
		torn.seal.Sum[0]++
		p := View{t: b.Tree, pacer: func() {
			if pauses++; pauses == at {
				b.putStamped(".git/saved")
			}
		}}.Plan(b.rand, 0)
		if err := p.copyShown(torn); err != nil {
			t.Fatal(err)
		} else if pauses < at {
			return
		}
		b.commit(p.Drafts)
		if !slices.ContainsFunc(b.listing(), func(path string) bool { return strings.Contains(path, "/saved") }) {
			t.Fatalf("after a save in pause %d there is %q", at, b.listing())
		}
	}
}
