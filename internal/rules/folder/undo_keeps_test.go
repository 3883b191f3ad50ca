package folder

import (
	"slices"
	"testing"
	"time"
)

func TestNoUndoTakesBackARestore(t *testing.T) {
	a, thief := pair(t, "essay")
	since := thief.clock + 1
	for _, path := range []string{"essay", "new", "d/new", "by 0.2.0"} {
		thief.put(path, "last work")
	}
	meet(a, thief)
	version, old := a.stat("essay").ID.String(), a.stat("by 0.2.0")
	a.undo(thief, since)
	a.want("essay=old")
	a.restore("essay", version)
	a.restore("new", "")
	a.restore("d", "")
	a.do(func(p *Plan) error {
		err := p.Restore(old.Path, "")
		p.Drafts[p.Subject].SetOrigin(&Origin{ID: old.ID, Author: old.Author, Time: old.Time})
		return err
	})
	for _, from := range []int64{since, since - 1} {
		a.undo(thief, from)
		a.want("by 0.2.0=last work", "d/", "d/new=last work", "essay=last work", "new=last work")
	}
}

func TestWiderUndoTakesBackAThiefsRestore(t *testing.T) {
	a, thief := pair(t, "f")
	a.put("f", "good")
	meet(a, thief)
	since := thief.clock + 1
	thief.restore("f", "")
	thief.wait(time.Hour)
	late := thief.clock
	thief.put("f", "junk")
	meet(a, thief)
	a.undo(thief, late)
	a.undo(thief, since)
	a.want("f=good")
}

func TestUndoKeepsEachSideWhereverItsStepsEnd(t *testing.T) {
	for _, name := range []string{"B", "C", "D", "E", "F", "G"} { // The order of the chains' ids decides what is met first.
		a, c, thief := newDevice(t, "A"), newDevice(t, "other"), newDevice(t, name)
		a.put("f", "old")
		meet(a, c, thief)
		a.put("f", "A")
		c.put("f", "other")
		meet(a, c, thief)
		before, since := a.listing(), thief.clock+1
		thief.move("f", "f.locked")
		meet(a, c, thief)
		a.do(func(p *Plan) error {
			p.pacer = func() {
				a.commit(p.Drafts)
				p.Drafts = nil
			}
			p.Undo(thief.id, since, func(Undone) {})
			return nil
		})
		if meet(a, c, thief); !slices.Equal(a.listing(), before) {
			t.Errorf("the undo of %s left %q, want %q", name, a.listing(), before)
		}
	}
}

func TestUndoReturnsTheModeOfAConflictThatWasMovedAwayWhole(t *testing.T) {
	a, thief := pair(t, "f")
	a.put("f", "one")
	thief.put("f", "two")
	thief.chmod("f", 0o600)
	meet(a, thief)
	since := thief.clock + 1
	thief.move("f", thief.copyPath())
	meet(a, thief)
	a.undo(thief, since)
	a.want("f=two", "f~A=one")
	for _, path := range []string{"f", a.copyPath()} {
		if mode := a.stat(path).Mode; mode != 0o600 {
			t.Errorf("%s has mode %o", path, mode)
		}
	}
}
