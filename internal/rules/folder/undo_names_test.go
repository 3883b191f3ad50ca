package folder

import (
	"testing"
	"time"
)

// stolen returns the time from which a device's changes are a thief's.
func stolen(owner, thief *device) (since int64) {
	meet(owner, thief)
	thief.wait(time.Hour)
	return thief.clock
}

// A file that only a link has kept gets an edit with any change of its names.
func TestUndoGivesBackANameThatAnEditHasTaken(t *testing.T) {
	a, thief := pair(t, "f")
	thief.link("f", "g")
	a.remove("f")
	since := stolen(a, thief)
	thief.remove("g")
	meet(a, thief)
	a.undo(thief, since)
	a.wantText("g", "old")
}

// A touch that keeps a side's names has the same origin as the side's edit.
func TestSecondUndoTellsATouchFromItsEdit(t *testing.T) {
	a, thief := pair(t, "f")
	a.move("f", "g")
	a.put("g", "dropped")
	thief.wait(time.Minute)
	thief.put("f", "kept")
	meet(a, thief)
	a.remove(a.At(DirID{}).CopiesOf("g")[0].Path)
	since := stolen(a, thief)
	thief.chmod("g", 0o600)
	later := thief.clock + 1
	thief.put("g", "junk")
	meet(a, thief)
	a.undo(thief, later)
	a.undo(thief, since)
	a.wantText("g", "kept")
}

// Two files with the same bytes show as one entry, and only one of them goes.
func TestUndoListsNoRemovalOfANameThatAnotherDevicesMoveKeeps(t *testing.T) {
	a, thief := pair(t, "other")
	since := stolen(a, thief)
	thief.put("f", "new")
	meet(a, thief)
	a.move("f", "g")
	thief.put("g", "new")
	meet(a, thief)
	if report := a.undo(thief, since); len(report) > 0 {
		t.Errorf("it lists %v", report)
	}
	a.want("g=new", "other=old")
}

// A save gives a conflict copy its name, as a rename would. Of that and a rename made apart, the later stands.
func TestUndoListsAFileByTheLaterOfTwoRenames(t *testing.T) {
	for _, moveIsLater := range []bool{false, true} {
		a, thief := pair(t)
		b := newDevice(t, "C")
		a.put("f", "first")
		b.put("f", "second")
		meet(a, b, thief)
		side := a.At(DirID{}).CopiesOf("f")[0].Path
		want, later := side, a
		if moveIsLater {
			want, later = "moved", b
		}
		later.wait(time.Minute)
		a.put(side, "kept")
		b.move(side, "moved")
		since := stolen(a, thief)
		thief.put(side, "junk")
		meet(a, b, thief)
		if report := a.undo(thief, since); len(report) != 1 || report[0].Path != want {
			t.Errorf("it lists %v, and not %s", report, want)
		}
		a.wantText(want, "kept")
	}
}
