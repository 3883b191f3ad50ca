package folder

import (
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// In these tests the second device writes no stamps, as release 0.3.0 does where it sees no unit.

func (d *device) stamping(fn func(*Plan) error) {
	d.do(func(p *Plan) (err error) {
		if err = fn(p); err == nil {
			p.Drafts, err = d.Stamp(p.Drafts, Author{Device: d.id, Rand: d.rand})
		}
		return err
	})
}

// caretaker is that of a circle with other members than those that have had every founding.
func (d *device) caretaker(haveHad ...circle.DeviceID) Caretaker {
	return Caretaker{
		Rand: d.rand, Now: d.clock,
		Presence: func(circle.DeviceID) Presence { return Present },
		Writing:  func(causal.Dot) bool { return false },
		HasHeard: func(circle.DeviceID) bool { return true },
		HaveHad:  func(causal.Set, func(circle.DeviceID) bool) ([]circle.DeviceID, bool) { return haveHad, false },
	}
}

// tend does the chores of units once.
func (d *device) tend(haveHad ...circle.DeviceID) {
	c := d.caretaker(haveHad...)
	for _, id := range d.UnitsToReview() {
		d.do(func(p *Plan) (err error) {
			p.Drafts, _, err = d.UnitChore(id, c)
			return err
		})
	}
}

func (d *device) mark(dir string) {
	d.stamping(func(p *Plan) error { return p.Put(dir+"/.lockboxunit", Write{Content: ref("marker")}) })
}

func TestAPlainChangeIsLateOnlyIfItsAuthorMayHaveLackedTheUnit(t *testing.T) {
	a, old := pair(t, "u/a", "u/b", "u/c")
	apart := newDevice(t, "C")
	apart.pull(a)
	apart.remove("u/c")
	a.mark("u")
	a.stamping(func(p *Plan) error { return p.Remove("u/.lockboxunit", false) })
	old.pull(a)
	a.tend(old.id)
	old.remove("u/b")
	old.put("u/a", "new")
	a.pull(old)
	a.pull(apart)
	a.want("u/", "u/a=new", "u/c=old")
}

func TestAUnitIsPlainToTheDeviceThatHasTakenItsName(t *testing.T) {
	a, old := pair(t, "t/a", "t/b")
	a.stamping(func(p *Plan) error { return p.Rename("t", "x.app", RenameOptions{}) })
	old.pull(a)
	old.move("x.app", "old")
	old.remove("old")
	a.pull(old)
	a.tend()
	a.want()
}

func TestAPlainRestoreOfADeletedUnitEndsItsBasis(t *testing.T) {
	t.Run("with history", func(t *testing.T) { restorePlain(t, func(*device) {}) })
	t.Run("without", func(t *testing.T) { restorePlain(t, (*device).forgetDirs) })
}

func restorePlain(t *testing.T, afterDeletion func(*device)) {
	a, old := pair(t, "u/a")
	a.mark("u")
	a.stamping(func(p *Plan) error { return p.Remove("u", true) })
	old.pull(a)
	afterDeletion(a)
	old.do(func(p *Plan) error {
		for _, v := range a.log[:2] { // the directory and its file
			p.Drafts = append(p.Drafts, Draft{Meta: v.Meta})
		}
		return nil
	})
	a.pull(old)
	a.tend()
	a.tend()
	a.want("u/", "u/a=old")
	if slices.ContainsFunc(slices.Collect(a.Each(a.Shown)), (*Version).isBasis) {
		t.Error("the basis stands, so release 0.3.0 goes on hiding what it has restored")
	}
}

func TestTheListOfClearedMembersFollowsTheStateThatItIsStampedWith(t *testing.T) {
	a, old := pair(t, "u/a")
	a.mark("u")
	a.stamping(func(p *Plan) error { return p.Remove("u/.lockboxunit", false) })
	drafts, _, err := a.UnitChore(a.stat("u").Dir, a.caretaker(old.id))
	if err != nil || len(drafts) != 1 || !slices.Contains(drafts[0].Follows, a.log[len(a.log)-1].Dot) {
		t.Errorf("the chore drafts %+v: %v", drafts, err)
	}
}
