package sheet

import (
	"fmt"
	"regexp"
)

const address = `[^\s@<>()\[\],;:"]+@[^\s@<>()\[\],;:".]+(\.[^\s@<>()\[\],;:".]+)*`

var (
	plainAddress = regexp.MustCompile(`^` + address + `$`)
	someAddress  = regexp.MustCompile(address + `\.\pL{2}`)
	// footer is what a sheet, a query or a person puts below a column, or in a gap in it.
	footer = regexp.MustCompile(`(?i)^((grand |sub-? ?)?totals?( result)?|sum|count|n/a|null|none|tbd|tbc|\(blank\)|\(?\d+ (rows?|users?|people)( affected| selected)?\)?)(:.*| \d+)?$`)
)

// CheckPeople marks the rows whose first cell does not look like a person's
// name, as the rest of the list writes them.
func CheckPeople(rows []Row) {
	addresses, others := 0, 0
	for i, row := range rows {
		switch name := row.Cells[0]; {
		case row.Err != nil:
		case plainAddress.MatchString(name):
			addresses++
		case someAddress.MatchString(name):
			rows[i].Err = fmt.Errorf("%q has more than an address in it: leave only the address", name)
		case footer.MatchString(name):
			rows[i].Err = fmt.Errorf("%q is not a person: remove the row, or if it is one, enrol them by name", name)
		default:
			others++
		}
	}
	for i, row := range rows {
		if row.Err == nil && addresses >= others && !plainAddress.MatchString(row.Cells[0]) {
			rows[i].Err = fmt.Errorf("%q is not an address, as other rows are: correct it, or enrol them by name", row.Cells[0])
		}
	}
}
