package web

import (
	"strings"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/unit"
)

// A unit changes only as a whole, so a list has one row for it. The page knows one by its name, or by the
// note that it keeps, which no user has made.

const unitNote = "/.lockbox-state"

// unitsOf returns a function that gives the outermost unit which one of some paths is or is in, or nothing.
func unitsOf(paths []string) func(path string) string {
	noted := map[string]bool{}
	for _, path := range paths {
		if top, ok := strings.CutSuffix(path, unitNote); ok {
			noted[top] = true
		}
	}
	return func(path string) string {
		end := -1
		for name := range strings.SplitSeq(path, "/") {
			end += 1 + len(name)
			if noted[path[:end]] || unit.Named(name) != unit.None {
				return path[:end]
			}
		}
		return ""
	}
}

// A stepRow is a step, or with Inside all those that change a unit's entries.
type stepRow struct {
	api.Undone
	Inside int
}

func stepRows(steps []api.Undone) (rows []stepRow) {
	unitOf, places := unitsOf(nil), map[string]int{}
	for _, step := range steps {
		top := unitOf(step.Path)
		if top == "" || step.Action != "restore" && !step.Removes() {
			rows = append(rows, stepRow{Undone: step})
			continue
		}
		i, met := places[top]
		if !met {
			i, places[top], rows = len(rows), len(rows), append(rows, stepRow{Undone: api.Undone{Path: top, Action: "restore"}})
		}
		if step.Path != top {
			rows[i].Inside++
		} else if step.From != "" || rows[i].From == "" {
			rows[i].Undone = step
		}
	}
	return rows
}

// A leftRow is a change that a removed device left, or with Inside all those to a unit's entries.
type leftRow struct {
	api.LeftChange
	Inside int
}

func leftRows(changes []api.LeftChange) (rows []leftRow) {
	paths := make([]string, len(changes))
	for i := range changes {
		paths[i] = changes[i].ExactPath()
	}
	unitOf, places := unitsOf(paths), map[string]int{}
	for i, change := range changes {
		top := unitOf(paths[i])
		if top == "" || top == paths[i] {
			rows = append(rows, leftRow{LeftChange: change})
			continue
		}
		at, met := places[top]
		if !met {
			at, places[top], rows = len(rows), len(rows), append(rows, leftRow{LeftChange: api.LeftChange{Path: top, Type: "dir"}})
		}
		row := &rows[at]
		row.Inside++
		if change.Time.After(row.Time) {
			row.Time = change.Time
		}
		for _, taken := range change.Takes {
			if !strings.HasPrefix(taken, top+"/") {
				row.Takes = append(row.Takes, taken)
			}
		}
	}
	return rows
}
