package folder

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestHistoryFollowsTheFile(t *testing.T) {
	a, b := pair(t, "f")
	b.put("f.tmp", "saved")
	b.move("f.tmp", "f")
	meet(a, b)
	a.want("f=saved")
	a.wantHistory("f", "saved", "old")

	a.move("f", "g")
	a.put("g", "edited")
	a.remove("g")
	a.wantHistory("g", "deleted", "edited", "saved", "saved", "old")
}

func TestRestore(t *testing.T) {
	a, b := pair(t, "d/e/f", "d/g")
	first := a.stat("d/g").ID.String()
	a.put("d/g", "2")
	a.put("d/g", "3")
	a.mkdir("d/empty")
	a.restore("d/g", "")
	a.want("d/", "d/e/", "d/e/f=old", "d/empty/", "d/g=2")

	a.remove("d")
	a.restore("d/g", first[:8])
	a.want("d/", "d/g=old")
	a.remove("d")
	meet(a, b)
	b.restore("d", "")
	b.want("d/", "d/g=old")
	b.restore("d", "")
	meet(a, b)
	a.want("d/", "d/e/", "d/e/f=old", "d/empty/", "d/g=old")

	for _, c := range [][2]string{{"none", ""}, {"d/g", "zz"}, {"d/e/f", ""}, {"d", ""}} {
		if a.try(func(p *Plan) error { return p.Restore(c[0], c[1]) }) == nil {
			t.Errorf("restored %q", c)
		}
	}
}

func TestRestoringADirectoryKeepsBothSidesOfAConflict(t *testing.T) {
	a, b := pair(t, "d/f", "d/g")
	a.put("d/f", "A")
	b.put("d/f", "B")
	a.remove("d/g")
	b.put("d/g", "new")
	b.remove("d/g")
	meet(a, b)
	a.put("d/f", "edited")
	a.remove("d")
	a.restore("d", "")
	meet(a, b)
	var got []string
	for _, e := range walk(t, b.Tree, "d") {
		got = append(got, textOf(&e.Meta))
	}
	if slices.Sort(got); len(got) != 2 || got[1] != "edited" || textOf(&b.stat("d/f").Meta) != "edited" {
		t.Errorf("restored %q", b.listing())
	}
}

func TestRestoringADirectoryRedoesNoMoveThatWasUndone(t *testing.T) {
	for _, c := range [][2]string{{"d/report", "d/junk/x"}, {"d/report", "d/a"}, {"d/a", "d/report"}, {"d/junk/x", "d/report"}} {
		from, to := c[0], c[1]
		a, b := pair(t, from, "d/junk/other")
		b.wait(time.Hour)
		since := b.clock
		b.move(from, to)
		meet(a, b)
		a.wait(2 * time.Hour)
		a.undo(b, since)
		a.put(from, "new")
		a.remove("d")
		a.restore("d", "")
		meet(a, b)
		b.want("d/", "d/junk/", "d/junk/other=old", from+"=new")
	}
}

func (d *device) undo(who *device, since int64) (report []Undone) {
	d.do(func(p *Plan) error {
		p.Undo(who.id, since, func(u Undone) { report = append(report, u) })
		return nil
	})
	return SortUndone(report)
}

func TestUndoAThief(t *testing.T) {
	a, thief := pair(t, "overwritten", "deleted", "moved", "dir/f", "tree/sub/f", "since", "swapped")
	thief.put("its own", "honest")
	thief.wait(2 * time.Hour)
	meet(a, thief)
	since := thief.clock

	for i := range 300 {
		thief.put("overwritten", fmt.Sprint(i))
		thief.put("its own", fmt.Sprint(i))
		thief.put("tmp", fmt.Sprint(i))
		thief.move("tmp", "swapped")
	}
	thief.remove("deleted")
	thief.move("moved", "moved.locked")
	thief.put("moved.locked", "junk")
	thief.move("dir", "elsewhere")
	thief.remove("tree")
	thief.put("ransom/note", "pay")
	thief.put("since", "junk")
	meet(a, thief)
	a.put("since", "mine")
	a.wait(2 * time.Hour)
	a.sweep(Retention{})

	report := a.undo(thief, since)
	want := []string{
		"overwritten=old", "deleted=old", "moved=old", "dir/", "dir/f=old", "tree/", "tree/sub/", "tree/sub/f=old",
		"since=mine", "swapped=old", "its own=honest",
	}
	a.want(want...)
	if !slices.Contains(report, Undone{Path: "ransom/note", Action: Removed}) || !slices.Contains(report, Undone{Path: "tree/sub/f", Action: Restored}) {
		t.Errorf("report: %v", report)
	}
	a.undo(thief, since)
	a.want(want...)
}

func TestSecondUndoFinishesOneThatWasTooLate(t *testing.T) {
	a, thief := pair(t, "edited", "deleted")
	early := thief.clock + 1
	thief.move("edited", "x91")
	thief.mkdir("loot")
	thief.move("deleted", "loot/deleted")
	late := thief.clock + 1
	thief.put("x91", "pay")
	thief.remove("loot/deleted")
	meet(a, thief)
	a.undo(thief, late)
	a.want("x91=old", "loot/", "loot/deleted=old")
	a.undo(thief, early)
	a.want("edited=old", "deleted=old")
}

func TestUndoLeavesEachSideOfAConflictUnderItsName(t *testing.T) {
	a, thief := pair(t, "d/1", "d/2", "d/3", "d/4")
	for _, path := range []string{"d/1", "d/2", "d/3", "d/4", "d/5", "d/6"} {
		a.put(path, "a")
		thief.put(path, "b")
		thief.skew = int64(time.Second) - thief.skew
	}
	meet(a, thief)
	a.put("d/1", "final")
	a.remove("d/2")
	meet(a, thief)
	thief.skew = 0
	thief.wait(time.Hour)
	before, since := a.listing(), thief.clock
	thief.remove("d")
	meet(a, thief)
	if a.undo(thief, since); !slices.Equal(a.listing(), before) {
		t.Errorf("the folder has\n%q, want\n%q", a.listing(), before)
	}
}

func TestUndoKeepsACopyThatTheDeviceOnlySetApart(t *testing.T) {
	a, thief := pair(t, "f")
	a.put("f", "a")
	thief.wait(time.Second)
	thief.put("f", "b")
	meet(a, thief)
	since := thief.clock + 1
	thief.chmod("f", 0o700)
	meet(a, thief)
	a.put("f", "later")
	a.undo(thief, since)
	a.want("f=later", "f~A=a")
}

func TestUndoLeavesAFileThatWasRestoredAndEdited(t *testing.T) {
	a, thief := pair(t, "d/f")
	since := thief.clock + 1
	thief.remove("d")
	meet(a, thief)
	a.restore("d", "")
	a.put("d/f", "later")
	a.undo(thief, since)
	a.want("d/", "d/f=later")
}

func TestUndoBringsBackAFileThatOnlyAMoveKept(t *testing.T) {
	a, thief := pair(t, "f")
	a.move("f", "g")
	thief.remove("f")
	meet(a, thief)
	since := thief.clock + 1
	thief.put("g", "junk")
	meet(a, thief)
	a.undo(thief, since)
	a.want("g=old")
}

func TestUndoSeesThroughAClockTurnedBack(t *testing.T) {
	a, thief := pair(t, "f")
	thief.put("early", "honest")
	meet(a, thief)
	thief.put("late", "honest") // reaches the others only after the theft
	thief.wait(time.Hour)
	since := thief.clock
	thief.skew = -int64(365 * day)
	thief.put("f", "junk")
	thief.put("early", "junk")
	meet(a, thief)
	a.undo(thief, since)
	a.want("f=old", "early=honest", "late=honest")
}

func TestUndoBeyondHistoryDeletesNothing(t *testing.T) {
	a, b := pair(t, "f")
	since := b.clock
	b.put("f", "b")
	meet(a, b)
	a.wait(31 * day)
	a.sweep(Retention{})
	if report := a.undo(b, since); !slices.Equal(report, []Undone{{Path: "f", Action: Beyond}}) {
		t.Errorf("report: %v", report)
	}
	a.want("f=b")
}

func TestThiefCannotFlushHistory(t *testing.T) {
	for name, attack := range map[string]func(thief *device){
		"plainly":           func(*device) {},
		"with an old clock": func(thief *device) { thief.skew = -int64(365 * day) },
		"by way of a move": func(thief *device) {
			thief.move("f", "g")
			thief.put("g", "junk")
			thief.move("g", "f")
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, thief := pair(t, "f")
			id := a.stat("f").ID.String()
			attack(thief)
			for i := range 200 {
				thief.put("f", fmt.Sprint(i))
			}
			meet(a, thief)
			a.wait(29 * day)
			a.sweep(Retention{Bytes: 1})
			a.restore("f", id)
			a.want("f=old")
		})
	}
}

func TestHistoryIsThinnedAndEnds(t *testing.T) {
	a, _ := pair(t, "f")
	for i := range 100_000 {
		a.wait(time.Second)
		if a.put("f", fmt.Sprint(i)); i%5000 == 0 {
			a.sweep(Retention{})
		}
	}
	a.sweep(Retention{})
	if n := a.Past.Len(); n < 60 || n > keepNewest+61+25+2 {
		t.Errorf("%d versions kept", n)
	}
	a.sweep(Retention{Bytes: 3*versionCost + 100})
	a.wantHistory("f", "99999", "99998", "99997", "99996")
	a.wait(DefaultAge + time.Second)
	a.sweep(Retention{})
	a.wantHistory("f", "99999")
}

func TestTemporaryFilesLeaveNoHistory(t *testing.T) {
	a, _ := pair(t, "f")
	for i := range 1000 {
		tmp := fmt.Sprint(".f.", i)
		a.put(tmp, fmt.Sprint(i))
		a.move(tmp, "f")
	}
	a.wait(2 * time.Minute)
	if a.sweep(Retention{}); a.Past.Len() != keepNewest+1 {
		t.Errorf("%d versions kept", a.Past.Len())
	}
}

func TestOneHugeVersionDoesNotEmptyHistory(t *testing.T) {
	a, _ := pair(t, "small")
	a.put("small", "new")
	huge := ref("huge")
	huge.Size, huge.Level = 2*DefaultBytes, 3
	a.do(func(p *Plan) error { return p.Put("huge", Write{Content: huge}) })
	a.move("huge", "renamed")
	a.remove("renamed")
	a.sweep(Retention{})
	a.wantHistory("small", "new", "old")
	if a.Past.Len() != 1 {
		t.Errorf("history has %d versions, so the huge one's content is still kept", a.Past.Len())
	}
}

func TestDeletionHoldsAfterHistoryIsGone(t *testing.T) {
	a, b := pair(t, "gone", "kept")
	a.put("gone", "2")
	a.remove("gone")
	b.put("kept", "unsynced")
	a.wait(2 * 365 * day)
	a.sweep(Retention{})

	fresh := a.fromCheckpoint("A2")
	clear(fresh.has)
	fresh.pull(b)
	b.pull(a)
	fresh.want("kept=unsynced")
	b.want("kept=unsynced")
}
