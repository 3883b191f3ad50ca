package judge

import (
	"testing"

	"lockbox/test/trace"
)

func TestRenamesLoseOnlyToAnotherDevicesOfTheSameFile(t *testing.T) {
	ours := all(renames("first", "second"), renames("second", "third"))
	byAnother := func(t *trace.Trace) { t.Namings[2].Node = "a" }
	for name, c := range map[string]struct {
		rival   doctor
		excuses bool
	}{
		"another device's":               {all(renames("first", note.Path), byAnother), true},
		"another device's, and lost too": {all(renames("first", "fourth"), byAnother), false},
		"its own":                        {renames("first", note.Path), false},
		"of another file":                {all(renames("other", note.Path), byAnother), false},
	} {
		if found := doctored(ours, c.rival); breaks(found, namingUndone) == c.excuses {
			t.Errorf("a rival rename that is %s: got %v", name, found)
		}
	}
}

func TestRenameOfALostFileMustStandUntilTheAuditDeletesIt(t *testing.T) {
	gaveUp := func(round int, name string, restored bool) doctor {
		return func(t *trace.Trace) {
			t.Salvages = append(t.Salvages, trace.Salvage{Span: trace.Span{Round: round}, File: trace.File{Name: name}, Restored: restored})
		}
	}
	for name, c := range map[string]struct {
		audit   doctor
		excuses bool
	}{
		"deleted it by its new name":    {gaveUp(1, "new", false), true},
		"deleted it by its old name":    {gaveUp(1, "old", false), false},
		"deleted it by both names":      {all(gaveUp(1, "new", false), gaveUp(1, "old", false)), false},
		"deleted another":               {gaveUp(1, "other", false), false},
		"deleted one a round before":    {gaveUp(0, "new", false), false},
		"restored it, and it then went": {gaveUp(1, "new", true), false},
	} {
		if found := doctored(renames("old", "new"), c.audit); breaks(found, namingUndone) == c.excuses {
			t.Errorf("the audit %s: got %v", name, found)
		}
	}
}

func TestRenameLosesToAnEarlierOneOnlyFromAnOldDisk(t *testing.T) {
	earlier := func(from string) doctor {
		return all(renames(from, note.Path), func(t *trace.Trace) { t.Namings[1].Span = span(1200) })
	}
	for name, c := range map[string]struct {
		before  doctor
		excuses bool
	}{
		"lost its disk in between":         {all(earlier("first"), emptied(1300, "b")), true},
		"kept its disk":                    {earlier("first"), false},
		"lost it before both":              {all(earlier("first"), emptied(1100, "b")), false},
		"had missed that of another file":  {all(earlier("other"), emptied(1300, "b")), false},
		"kept it, and another lost theirs": {all(earlier("first"), emptied(1300, "a")), false},
	} {
		if found := doctored(renames("first", "second"), c.before); breaks(found, namingUndone) == c.excuses {
			t.Errorf("the device %s: got %v", name, found)
		}
	}
}

func TestOldNameMayHoldOnlyWhatAReturningDeviceBrought(t *testing.T) {
	renamed := all(renames("old", note.Path), func(t *trace.Trace) { t.Namings[0].Span = span(2200) })
	joins := func(t *trace.Trace) {
		t.Memberships = append(t.Memberships, trace.Membership{Span: span(2100), Kind: trace.Join, Node: "c", Device: "c2", By: "a"})
	}
	holds := func(sum string) doctor { return adds(2, trace.Item{Path: "old", Sum: sum}) }
	for name, c := range map[string]struct {
		old     doctor
		excuses bool
	}{
		"what only the returning device had": {all(holds("own"), loot("own"), joins), true},
		"what it did not have":               {all(holds("own"), loot("other"), joins), false},
		"what the members had too":           {all(holds(note.Sum), loot(note.Sum), joins), false},
		"what a device had that stayed out":  {all(holds("own"), loot("own")), false},
	} {
		if found := doctored(renamed, c.old); breaks(found, namingUndone) == c.excuses {
			t.Errorf("the old name has %s: got %v", name, found)
		}
	}
}
