package admin

import (
	"testing"

	"lockbox/internal/rules/stakes"
)

func TestACountThatChangesIsNoNewWarning(t *testing.T) {
	warnings := func(unsynced, ignored int) []string {
		return grave(stakes.Eviction{Reported: true, Alone: stakes.Files{Count: unsynced}, Deposited: unsynced, Ignored: ignored}.Losses())
	}
	if err := newWarnings(warnings(1, 1), warnings(2, 12_000)); err != nil {
		t.Error(err)
	}
	if newWarnings(warnings(0, 1), warnings(1, 1)) == nil || newWarnings(warnings(1, 0), warnings(1, 1)) == nil {
		t.Error("a first such file is no news")
	}
}
