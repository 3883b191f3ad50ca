package folder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/circle"
)

func TestADirectoryWhoseFirstNameWasSkippedIsHiddenUntilItIsAWholeUnit(t *testing.T) {
	for _, makerIsLost := range []bool{false, true} {
		maker, d := newDevice(t, "A"), newDevice(t, "B")
		maker.put("t/a", "a")
		maker.put("t/b", "b")
		maker.stamping(func(p *Plan) error { return p.Rename("t", "x.app", RenameOptions{}) })
		a, b, basis, rename, note := maker.log[1], maker.log[2], maker.log[3], maker.log[4], maker.log[5]
		rename.Needs = append(slices.Clip(rename.Needs), basis.Dot) // as a replica has it
		for _, v := range []Version{a, basis, rename} {
			d.receive(v)
		}
		d.want()
		if !makerIsLost {
			d.receive(b)
			d.receive(note)
			d.want("x.app/", "x.app/a=a", "x.app/b=b")
			continue
		}
		c := d.caretaker()
		c.Presence = func(circle.DeviceID) Presence { return Gone }
		if drafts, _, err := d.UnitChore(rename.Dir, c); err != nil || drafts != nil {
			t.Fatalf("the chore writes %v: %v", drafts, err)
		}
		d.want("x.app/", "x.app/a=a")
	}
}

// The first name has come whole, and has waited until the rename replaced it.
func TestADirectoryWhoseFirstNameNeverShowedIsHiddenUntilItIsAWholeUnit(t *testing.T) {
	maker, d := newDevice(t, "A"), newDevice(t, "B")
	maker.put("t/a", "a")
	maker.put("t/b", "b")
	maker.stamping(func(p *Plan) error { return p.Rename("t", "x.app", RenameOptions{}) })
	first, a, b, basis, rename, note := maker.log[0], maker.log[1], maker.log[2], maker.log[3], maker.log[4], maker.log[5]
	rename.Needs = append(slices.Clip(rename.Needs), basis.Dot) // as a replica has it
	d.Add(&first, false)
	for _, v := range []Version{a, basis, rename} {
		d.receive(v)
	}
	d.want()
	d.receive(b)
	d.receive(note)
	d.want("x.app/", "x.app/a=a", "x.app/b=b")
}

func TestARepositoryThatChangesWhileAFoundingIsParkedStaysWhole(t *testing.T) {
	maker, other, d := newDevice(t, "A"), newDevice(t, "B"), newDevice(t, "C")
	maker.stamping(func(p *Plan) error { return p.Put("p/.git/HEAD", Write{Content: ref("head")}) })
	meet(maker, other, d)
	common := len(maker.log)
	maker.mark("p")
	maker.stamping(func(p *Plan) error { return p.Remove("p", true) })
	other.stamping(func(p *Plan) error { return p.Put("p/.git/new", Write{Content: ref("new")}) })
	d.receive(maker.log[common]) // the basis
	d.pull(other)
	d.receive(maker.log[common+2]) // The marker is skipped, and with it the seal.
	d.want("p/", "p/.git/", "p/.git/HEAD=head", "p/.git/new=new")
}

// A device that joins gets what came before a founding in any order.
func TestWhatIsMovedIntoADirectoryCountsForItsSealWithAllThatItBrings(t *testing.T) {
	for _, moved := range []string{"t/f", "t"} {
		maker, mover := pair(t, "t/f", "p/old")
		mover.move(moved, "p/moved")
		maker.pull(mover)
		move := mover.log[len(mover.log)-1]
		maker.mark("p")
		d := newDevice(t, "C")
		for _, v := range maker.log {
			if v.Dot != move.Dot {
				d.receive(v)
			}
		}
		d.receive(move)
		d.tend()
		d.want(maker.listing()...)
	}
}

// With history off, a rebuild of the index finds only the last version of a directory that has been renamed.
func TestADirectoryWithNoEarlierVersionCountsForASealWithItsEntries(t *testing.T) {
	author, d := newDevice(t, "A"), newDevice(t, "B")
	author.mkdir("x.app")
	author.stamping(func(p *Plan) error { return p.Mkdir("x.app/e", Attrs{}, false) })
	author.stamping(func(p *Plan) error { return p.Put("x.app/e/g", Write{Content: ref("g")}) })
	author.stamping(func(p *Plan) error { return p.Rename("x.app/e", "x.app/e2", RenameOptions{}) })
	done := d.Replay(author.id)
	d.receive(author.log[0])
	d.receive(author.log[2])
	done()
	d.Tree = reloaded(d.Tree)
	d.forgetSum(d.units.all[0]) // as after a checkpoint
	d.pull(&device{log: author.log[3:]})
	d.tend()
	d.want(author.listing()...)
}
