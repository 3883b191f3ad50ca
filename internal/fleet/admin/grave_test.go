package admin

import "testing"

func TestACountThatChangesIsNoNewWarning(t *testing.T) {
	warnings := func(unsynced, ignored int) []string {
		d := Device{Unsynced: &unsynced}
		d.Ignored = ignored
		return grave(d.fileWarnings())
	}
	if err := newWarnings(warnings(1, 1), warnings(2, 12_000)); err != nil {
		t.Error(err)
	}
	if newWarnings(warnings(0, 1), warnings(1, 1)) == nil || newWarnings(warnings(1, 0), warnings(1, 1)) == nil {
		t.Error("a first such file is no news")
	}
}
