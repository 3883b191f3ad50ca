package folder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/circle"
)

// refill does what a replica would, with the other devices out of reach.
func (d *device) refill() {
	d.tidy()
	away := Caretaker{Rand: d.rand, Now: d.clock, Presence: func(circle.DeviceID) Presence { return Away }, HasHeard: func(circle.DeviceID) bool { return false }}
	for _, id := range d.UnitsToReview() {
		if drafts, _, err := d.UnitChore(id, away); err != nil || drafts != nil {
			d.Fatalf("a unit's chore has %d drafts: %v", len(drafts), err)
		}
	}
	d.tidy()
	for _, id := range d.DirsToRefill() {
		drafts, _ := d.Refill(id, away)
		drafts, err := d.Stamp(drafts, Author{Device: d.id, Rand: d.rand, Bulk: true})
		if err != nil {
			d.Fatal(err)
		}
		d.commit(drafts)
	}
}

func TestADeletionWithNoStampLeavesAChangedUnitWhole(t *testing.T) {
	for refiller := range 2 {
		a, b := sharedRepository(t, 3)
		a.putStamped(".git/objects/old")
		b.pull(a)
		b.putStamped(".git/objects/new")
		b.stamping(func(p *Plan) error { return p.Put(".git/0", Write{Content: ref("edited")}) })
		b.stamping(func(p *Plan) error { return p.Remove(".git/1", false) })
		want := b.listing()
		a.remove(".git")
		a.pull(b)
		b.pull(a)
		[]*device{a, b}[refiller].refill()
		meet(a, b)
		if got := a.listing(); !slices.Equal(got, want) || a.UnsoundUnits(nil) != nil || b.UnsoundUnits(nil) != nil {
			t.Errorf("with refiller %d there is %q, want %q", refiller, got, want)
		}
	}
}

func TestAMovedUnitIsRefilledOnlyByADeviceThatHasAllOfIt(t *testing.T) {
	a, b := sharedRepository(t, 3)
	lost := a.stat(".git/1").Dot
	a.mkdir("p")
	a.stamping(func(p *Plan) error { return p.Rename(".git", "p/.git", RenameOptions{}) })
	want := a.listing()
	b.stamping(func(p *Plan) error { return p.Remove(".git", true) })
	a.pull(b)
	a.Expire(a.Get(lost))
	a.refill()
	a.want("p/", "p/.git/")
	b.pull(a)
	b.refill()
	meet(a, b)
	a.want(want...)
}

func TestARefillNeedsNoSealOfALastDeletion(t *testing.T) {
	a, b := sharedRepository(t, 3)
	a.stamping(func(p *Plan) error { return p.Rename(".git", "moved.app", RenameOptions{}) })
	b.putStamped(".git/packed-refs")
	b.stamping(func(p *Plan) error { return p.Remove(".git/1", false) })
	top := b.stat(".git").Dir
	b.stamping(func(p *Plan) error { return p.Remove(".git", true) })
	for _, note := range b.pastOf(object{id: top}) {
		b.Expire(note)
	}
	b.pull(a)
	b.refill()
	if got := b.listing(); len(got) != 4 {
		t.Errorf("the deleter has %q", got)
	}
}
