package folder

import (
	"fmt"
	"testing"
	"time"
)

// stamped is do for a change in a unit.
func (d *device) stamped(change func(*Plan) error) {
	d.do(func(p *Plan) (err error) {
		if err = change(p); err == nil {
			p.Drafts, err = d.Stamp(p.Drafts, Author{Device: d.id, Rand: d.rand})
		}
		return err
	})
}

func (d *device) putStamped(path string) {
	d.stamped(func(p *Plan) error { return p.Put(path, Write{Content: ref(path)}) })
}

// A unit from release 0.3.0 has no sum.
func TestALargeUnitIsNotWalkedAtEachChangeOfASteadyWriter(t *testing.T) {
	d, files := newDevice(t, "A"), 0
	write := func() {
		files++
		d.putStamped(fmt.Sprint(".git/", files))
	}
	for range maxSummedAtOnce {
		write()
	}
	u, walks := d.units.all[0], 0
	review := func(after time.Duration, meanwhile func()) (later bool) {
		walked := false
		_, later, err := d.UnitChore(u.top.id, Caretaker{Rand: d.rand, Now: u.by.time + int64(after), Pause: func() {
			if !walked {
				walked, walks = true, walks+1
				meanwhile()
			}
		}})
		if err != nil {
			t.Fatal(err)
		}
		return later
	}
	d.forgetSum(u)
	for i := range 10 {
		if write(); !review(time.Millisecond, write) && i > 0 || walks != 1 {
			t.Fatalf("after change %d there have been %d walks, or no other is to come", i, walks)
		}
	}
	if review(time.Minute, func() {}) {
		t.Error("the sum still waits once the writer has stopped")
	}
	if write(); !u.seal.Known || u.seal.Sum != d.At(DirID{}).sumOf(u) {
		t.Errorf("the next change has the seal %v", u.seal)
	}
}

// A state that failed its seal would lose its name to an earlier one.
func TestTheSealSurvivesRenamingAFileWithTheNameOfALook(t *testing.T) {
	d := newDevice(t, "A")
	d.putStamped("u/.lockboxunit")
	put := func(p *Plan) error { return p.Put("u/index", Write{Content: ref("text")}) }
	for i, change := range []func(*Plan) error{
		put,
		func(p *Plan) error { return p.Rename("u/index", "u/old", RenameOptions{}) },
		put,
		func(p *Plan) error { return p.Remove("u/old", false) },
	} {
		clear(d.vacated) // Or the new file would be a version of the old one.
		d.stamped(change)
		if u := d.units.all[0]; !u.seal.Known || u.seal.Sum != d.At(DirID{}).sumOf(u) {
			t.Errorf("the state after change %d fails its seal", i)
		}
	}
}
