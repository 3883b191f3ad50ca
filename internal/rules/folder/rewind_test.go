package folder

import (
	"slices"
	"strings"
	"testing"
)

func (d *device) rewind(at int64, reach func(*Version) Reach) (report []Undone) {
	d.do(func(p *Plan) error {
		p.Bound(reach, func(step Undone) { report = append(report, step) })
		return p.RestoreAt("/", at)
	})
	return SortUndone(report)
}

func TestRestoreTakesNoFileAwayThatItCannotPutBack(t *testing.T) {
	for _, now := range []string{"archive/letter", "outbox/letter", "a"} {
		a, _ := pair(t, "a")
		a.put("inbox/letter", "second")
		then := a.clock
		a.mkdir("archive")
		a.mkdir("outbox")
		a.remove("a")
		a.move("inbox/letter", now)
		a.put(now, "third")
		report := a.rewind(then, func(v *Version) Reach { return Reach(btoi(v.Content == ref("second"))) })
		if e, _ := a.Lookup(now); e.Content != ref("third") || !slices.Contains(report, Undone{Path: "inbox/letter", Action: NotHere}) {
			t.Errorf("%s has %v after %v", now, e.Content, report)
		}
	}
}

func TestRestoreListsTheConflictCopiesThatGoAndComeBack(t *testing.T) {
	a, b := pair(t, "f")
	before := max(a.clock, b.clock)
	play(a, b, "a put f ours, b put f theirs, meet")
	a.clock = max(a.clock, b.clock)
	during, entries := a.clock, walk(t, a.Tree, "")
	spare := entries[slices.IndexFunc(entries, func(e Entry) bool { return strings.Contains(e.Path, "conflict") })].Path
	if report := a.rewind(before, nil); !slices.Contains(report, Undone{Path: spare, Action: Removed}) {
		t.Errorf("going back lists %v", report)
	}
	if report := a.rewind(during, nil); !slices.Contains(report, Undone{Path: spare, Action: Restored}) {
		t.Errorf("going forward lists %v", report)
	}
}

func TestRestoreInANewCircleNamesNoFileThatHadGoneBefore(t *testing.T) {
	old, _ := pair(t, "f")
	old.put("f.new", "second")
	old.do(func(p *Plan) error { return p.Rename("f.new", "f", RenameOptions{}) })
	founder := newDevice(t, "A")
	founder.clock = old.clock
	founder.commit(old.Carriers(func(*Version) *Version { return nil }, func(*Version) bool { return false }))
	then := founder.clock
	founder.put("f", "mistake")
	if report := founder.rewind(then, nil); !slices.Equal(report, []Undone{{Path: "f", Action: Restored}}) {
		t.Errorf("the restore lists %v", report)
	}
}

func TestRestoreInANewCircleBringsBackNothingThatWasRenamedAndThenDeleted(t *testing.T) {
	old, _ := pair(t, "f")
	old.mkdir("first")
	old.move("first", "second")
	old.put("g", "one")
	old.put("g", "two")
	founder := newDevice(t, "A")
	founder.clock = old.clock
	founder.commit(old.Carriers(func(*Version) *Version { return nil }, func(*Version) bool { return false }))
	founder.remove("second")
	founder.remove("g")
	then := founder.clock
	founder.put("f", "mistake")
	if report := founder.rewind(then, nil); !slices.Equal(report, []Undone{{Path: "f", Action: Restored}}) {
		t.Errorf("the restore lists %v", report)
	}
}

func TestAUnitThatIsDeletedInANewCircleComesBackWithItsEmptyDirectories(t *testing.T) {
	old, _ := pair(t, "u/a")
	old.mkdir("u/refs")
	old.mark("u")
	founder := newDevice(t, "A")
	founder.clock = old.clock
	founder.commit(old.Carriers(func(*Version) *Version { return nil }, func(*Version) bool { return false }))
	want := founder.listing()
	founder.do(func(p *Plan) (err error) {
		if err = p.Remove("u", true); err == nil { // Its directories then stand until its last note.
			p.Drafts, err = founder.Stamp(p.Drafts, Author{Device: founder.id, Rand: founder.rand, Bulk: true})
		}
		return err
	})
	founder.stamping(func(p *Plan) error { return p.Restore("u", "") })
	founder.want(want...)
}
