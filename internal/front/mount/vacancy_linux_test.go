package mount

import (
	"testing"

	"lockbox/internal/rules/folder"
)

func TestOwnVacancyOutlastsTheMinute(t *testing.T) {
	editor, other := program{lifeOf(7, 1)}, program{lifeOf(8, 1)}
	v := vacancy{unseen: &folder.Entry{}, by: editor[0]}
	if !v.owes(other, saveTime) || v.owes(other, saveTime+1) || !v.owes(editor, 60*saveTime) {
		t.Error("an unseen version must be put back by anyone within the minute, and later only by its taker")
	}
}
