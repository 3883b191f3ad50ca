package sheet

// An export that does not quote moves the rest of a row to the right at each separator in a cell.
// If the row's last cells are empty, it may still seem to fit, with a manager where the user should be.

import (
	"fmt"
	"slices"
)

// shifts gathers the signs of that. Some count only beside the other rows.
type shifts struct {
	wide    []int // the rows that are wider than the header, and could be read further right
	fitting bool  // some row is no wider than the header

	late  []int // the rows that have a person just after the user, and none just before
	early bool  // some row leaves out its empty cells, and has a person just before the user, and none after
}

// cellAt returns a cell, or "" past either end of the row.
func cellAt(record []string, at int) string {
	if at < 0 || at >= len(record) {
		return ""
	}
	return record[at]
}

// noteShift looks at the row with some index, and reports whether it shows by itself that it may have moved.
func (t *table) noteShift(record []string, index int) bool {
	user, last, extra := t.indexes[0], slices.Max(t.indexes), len(record)-len(t.header)
	t.shifts.fitting = t.shifts.fitting || extra <= 0
	if user > 0 && (extra < 0 && !t.shifts.early || cellAt(record, user+1) != "") {
		before, after := t.isPerson(cellAt(record, user-1)), t.isPerson(cellAt(record, user+1))
		t.shifts.early = t.shifts.early || before && !after && extra < 0
		if after && !before {
			t.shifts.late = append(t.shifts.late, index)
		}
	}
	if extra <= 0 || last == 0 {
		return false
	}
	if !blank(record[last+1:][:extra]) {
		t.shifts.wide = append(t.shifts.wide, index)
	}
	return user > 0 && slices.ContainsFunc(record[user+1:][:extra], t.isPerson)
}

// markShifts marks the rows that stand out from the rest. Where every row is too wide, each merely ends in a separator.
func (t *table) markShifts(rows []Row) {
	var moved []int
	if t.shifts.fitting {
		moved = t.shifts.wide
	}
	if t.shifts.early {
		moved = append(moved, t.shifts.late...)
	}
	for _, i := range moved {
		if rows[i].Err == nil {
			rows[i].Err = fmt.Errorf("its cells may have moved to the right: quote any cell that contains %q, and give the row one cell for each heading", t.Comma)
		}
	}
}
