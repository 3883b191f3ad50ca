package web

import (
	"reflect"
	"testing"
	"time"

	"lockbox/internal/front/api"
)

func TestAListHasOneRowForEachUnit(t *testing.T) {
	step := func(action, path string) api.Undone { return api.Undone{Path: path, Action: action} }
	rows := stepRows([]api.Undone{
		step("restore", "p/.git/HEAD"), step("remove", "p/.git/modules/m.app/f"), step("restore", "p/readme"),
		step("remove", "q/.git"), step("remove", "q/.git/HEAD"), step("built-on", "r/.git"),
	})
	want := []stepRow{{step("restore", "p/.git"), 2}, {step("restore", "p/readme"), 0}, {step("remove", "q/.git"), 1}, {step("built-on", "r/.git"), 0}}
	if !reflect.DeepEqual(rows, want) {
		t.Errorf("the steps give %v", rows)
	}

	early, late := time.Unix(1, 0), time.Unix(2, 0)
	left := leftRows([]api.LeftChange{
		{Path: "thesis/text", Type: "file", Time: late, Takes: []string{"thesis/old", "draft"}}, {Path: "thesis/.lockbox-state", Type: "deleted", Time: early},
		{Path: "p/.git/HEAD", Type: "file", Time: early}, {Path: "note", Type: "file", Time: early},
	})
	wantLeft := []leftRow{
		{api.LeftChange{Path: "thesis", Type: "dir", Time: late, Takes: []string{"draft"}}, 2},
		{api.LeftChange{Path: "p/.git", Type: "dir", Time: early}, 1}, {api.LeftChange{Path: "note", Type: "file", Time: early}, 0},
	}
	if !reflect.DeepEqual(left, wantLeft) {
		t.Errorf("what was left gives %v", left)
	}
}
