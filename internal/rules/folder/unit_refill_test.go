package folder

import (
	"slices"
	"strings"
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

func TestARefillThatIsCutOffIsFinishedByAnother(t *testing.T) {
	for _, deletion := range [][]string{{"o"}, {"o/.git/0", "o/.git/d/1", "o/.git/d", "o/.git", "o/f", "o"}} {
		for _, order := range []string{"mover deleter", "mover third", "deleter mover", "deleter third", "third mover", "third deleter"} {
			for sent, last := 0, false; !last; sent++ {
				devices, want := moveAndDelete(t, deletion)
				first, second := devices[strings.Fields(order)[0]], devices[strings.Fields(order)[1]]
				before := len(first.log)
				first.refill()
				last = before+sent == len(first.log)
				for _, v := range first.log[:before+sent] {
					second.receive(v)
				}
				second.Settle()
				second.refill()
				if got := second.listing(); !slices.Equal(got, want) {
					t.Errorf("%s, after the deletion of %q and %d versions of the refill: the second has %q", order, deletion, sent, got)
				}
			}
		}
	}
}

// moveAndDelete returns three devices that have heard of a project's move and of its deletion, and what the mover had.
func moveAndDelete(t *testing.T, deletion []string) (map[string]*device, []string) {
	mover, deleter, third := newDevice(t, "A"), newDevice(t, "B"), newDevice(t, "C")
	for _, path := range []string{"o/f", "o/.git/0", "o/.git/d/1"} {
		mover.putStamped(path)
	}
	deleter.pull(mover)
	third.pull(mover)
	mover.stamping(func(p *Plan) error { return p.Rename("o", "p", RenameOptions{}) })
	had := mover.listing()
	for _, path := range deletion {
		deleter.stamping(func(p *Plan) error { return p.Remove(path, true) })
	}
	devices := map[string]*device{"mover": mover, "deleter": deleter, "third": third}
	for _, d := range devices {
		d.hooks.Self = d.id
		d.pull(mover)
		d.pull(deleter)
	}
	return devices, had
}
