package folder

import (
	"cmp"
	"fmt"
	"slices"
)

// CheckReport tests the report of an undo or a restore against all the entries before and after
// it: what is listed as removed has gone, and no file's bytes have left or come unlisted.
func CheckReport(report []Undone, before, after []Entry) error {
	listsPath := func(e Entry) bool {
		return slices.ContainsFunc(report, func(step Undone) bool {
			names := func(path string) bool { return path == e.Path || path == cmp.Or(e.ConflictOf, e.Path) }
			return (step.Action == Restored || step.Action == Removed) && (names(step.Path) || names(step.From))
		})
	}
	lists := func(all []Entry, e *Entry) bool {
		return slices.ContainsFunc(all, func(same Entry) bool { return same.File == e.File && listsPath(same) })
	}
	hasBytes := func(all []Entry, e *Entry) bool {
		return e.IsDir() || slices.ContainsFunc(all, func(other Entry) bool { return other.body() == e.body() })
	}
	for _, e := range before {
		stays := func(now Entry) bool {
			return now.Path == e.Path && now.object() == e.object() && now.body() == e.body()
		}
		if !hasBytes(after, &e) && !lists(before, &e) {
			return fmt.Errorf("%s has gone, and is not listed", e.Path)
		} else if slices.Contains(report, Undone{Path: e.Path, Action: Removed}) && slices.ContainsFunc(after, stays) {
			return fmt.Errorf("%s is listed as removed, and stays", e.Path)
		}
	}
	for _, e := range after {
		if !hasBytes(before, &e) && !lists(after, &e) {
			return fmt.Errorf("%s has come back, and is not listed", e.Path)
		}
	}
	return nil
}
