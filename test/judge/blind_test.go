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
