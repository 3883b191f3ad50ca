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
