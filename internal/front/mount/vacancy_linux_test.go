package mount

import (
	"testing"

	"lockbox/internal/rules/folder"
)

func TestOwnVacancyOutlastsTheMinute(t *testing.T) {
	editor, other := lifeOf(7, 1), lifeOf(8, 1)
	v := vacancy{unseen: &folder.Entry{}, by: editor}
	if !v.owes(other, saveTime) || v.owes(other, saveTime+1) || !v.owes(editor, 60*saveTime) {
		t.Error("a vacancy must hold for anyone within the minute, and later for its taker")
	}
}
