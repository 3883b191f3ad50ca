package sheet

// A row is told from a title, a heading or a note by having a person in it. These checks refuse
// a file in which such a row would be passed over, or read under the wrong headings.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// ErrTitle refuses a file for a row with nobody in it.
var ErrTitle = errors.New("could be the title of another list")

// isPerson reports whether a cell has an address, or a name that the organisation knows.
func (t *table) isPerson(cell string) bool {
	return someAddress.MatchString(cell) || t.known(clean(cell))
}

// user returns a row's cell in the first column that is wanted.
func (t *table) user(record []string) string {
	if at := t.indexes[0]; at < len(record) {
		return clean(record[at])
	}
	return ""
}

// isOnlyPerson reports whether a cell has a person, and no more.
func (t *table) isOnlyPerson(cell string) bool {
	return plainAddress.MatchString(clean(cell)) || t.known(clean(cell))
}

// isUsers reports whether a row has such a cell where the users are.
func (t *table) isUsers(record []string) bool { return t.isOnlyPerson(t.user(record)) }

// followsRows fails if the lines above the header may be rows, as in a list that was sorted with
// its headings. Call it after the last row: if none had a person, then only a blank line tells a title from a row.
func (t *table) followsRows() error {
	for _, row := range t.above {
		if t.isUsers(row.cells) || row.loose && slices.ContainsFunc(row.cells, t.isOnlyPerson) {
			return fmt.Errorf("line %d may be a row, but is above the headings in line %d: move the headings to the top or, if it is a title, remove it", row.line, t.line)
		} else if user := t.user(row.cells); !t.peopled && row.line >= t.gap && user != "" && user != "sep=" {
			return fmt.Errorf("line %d may be a row, but is above the headings in line %d: move the headings to the top or, if it is a title, leave a blank line under it", row.line, t.line)
		}
	}
	return nil
}

// followsOtherHeadings fails if a row with a person is below one that could head another list in
// other words. That shows by a word of the header, or by a second column that could be the users'.
func (t *table) followsOtherHeadings(record []string, line int) error {
	odd := t.odd
	if t.newcomers && !t.addressed {
		odd = numbered{} // Nothing tells a newcomer's login from a heading.
	}
	t.addressed = t.addressed || someAddress.MatchString(t.user(record))
	if t.odd = (numbered{}); !slices.ContainsFunc(record, t.isPerson) {
		if cells := slices.DeleteFunc(slices.Clone(record), func(cell string) bool { return clean(cell) == "" }); t.peopled && len(cells) > 1 {
			t.odd = numbered{cells: cells, line: line}
		}
		return nil
	}
	if t.peopled = t.peopled || t.isPerson(t.user(record)); odd.cells == nil {
		return nil
	}
	likely := slices.ContainsFunc(strings.Fields(strings.ToLower(strings.Join(odd.cells, " "))), func(word string) bool { return slices.Contains(t.header, word) })
	for i, cell := range record {
		likely = likely || i != t.indexes[0] && t.isPerson(cell)
	}
	if !likely {
		return nil
	}
	return fmt.Errorf("line %d has no address or known user, and could be the headings of another list: give the file one order of columns, and remove that line", odd.line)
}

// followsTitle fails if a person's row is below what could be the title of another list, such as of those who stay.
// That is any row with nobody in it, unless it has the shape of a row. A mistyped login that stands alone is one too.
func (t *table) followsTitle(record []string, line int) error {
	if t.newcomers || t.lastLine == 0 {
		return nil
	} else if t.stranger != 0 && line > t.lastLine+1 {
		t.title = t.stranger // A blank line sets it apart.
	}
	t.stranger = 0
	hasText := strings.ContainsFunc(strings.Join(record, ""), func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) })
	switch {
	case t.title != 0 && t.isUsers(record):
		return fmt.Errorf("line %d %w, since it has no address or known user: correct it, or remove it with any rows below it that are not meant", t.title, ErrTitle)
	case !hasText || t.isUsers(record):
	case line == t.lastLine+1 && (t.hasRowsShape(record) || slices.ContainsFunc(record, t.isOnlyPerson)): // Its cells may have moved.
		t.stranger = line
	default:
		t.title = line
	}
	return nil
}

// hasRowsShape reports whether a row has every cell that is wanted, none beyond the headings, and more than a title's one text. Where a list
// has only addresses to go by, a row without one has not.
func (t *table) hasRowsShape(record []string) bool {
	lacks := func(at int) bool { return at >= len(record) || clean(record[at]) == "" }
	differs := func(cell string) bool { return clean(cell) != "" && clean(cell) != t.user(record) }
	return blank(record[min(len(record), len(t.header)):]) && !slices.ContainsFunc(t.indexes, lacks) && slices.ContainsFunc(record, differs) && (len(t.indexes) > 1 || !t.addressed)
}

// swallowsRows fails if a quoted cell runs over lines that are rows by themselves, as between two ditto marks.
// That has put a user inside the cell, or has joined two rows into one that is too wide.
func (t *table) swallowsRows(raw []byte, record []string, line int) error {
	lines := strings.Split(strings.Trim(string(raw), "\r\n"), "\n")
	if len(lines) == 1 {
		return nil
	}
	hasDitto := func(line string) bool {
		return slices.ContainsFunc(strings.Split(line, string(t.Comma)), func(cell string) bool { return clean(cell) == `"` })
	}
	isInside := func(user string) bool {
		return slices.ContainsFunc(record, func(cell string) bool { return strings.Contains(cell, "\n") && strings.Contains(clean(cell), user) })
	}
	own, _ := t.FieldPos(min(t.indexes[0], len(record)-1))
	for i, text := range lines {
		cells := strings.Split(text, string(t.Comma))
		user := strings.Trim(t.user(cells), `"`)
		isRow := line+i != own && len(cells) > 1 && (plainAddress.MatchString(user) || t.known(user))
		if isRow && (len(record) > len(t.header) || isInside(user)) || i > 0 && hasDitto(text) && hasDitto(lines[0]) {
			return fmt.Errorf("line %d opens a quotation mark that takes in the rows below it: write out any ditto mark, and keep the cell on one line", line)
		}
	}
	return nil
}
