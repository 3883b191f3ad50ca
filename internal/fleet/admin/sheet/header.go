package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A table is a file that has been read up to its header.
type table struct {
	reader
	header  []string // as headings gives it
	line    int      // of the header
	indexes []int    // of the columns that are wanted
	doubt   error    // why the header cannot be used

	known   func(name string) bool
	above   []numbered // the rows before the header that are not blank
	gap     int        // the first line after the last blank one among them
	peopled bool       // some row has had a person in the first column that is wanted
	odd     numbered   // the last row, if it then had several cells and no person

	title    int // the line of what could be another list's, or 0
	stranger int // that of the last row, if it had the shape of a row and nobody in it
	lastLine int // on which the last row that is not blank ended
	shifts   shifts

	newcomers bool // the list may name people who are not known
	addressed bool // some row has had an address in the first column that is wanted
}

// A numbered is a row as it was read, with its line.
type numbered struct {
	cells []string
	line  int
	loose bool // it has a stray quotation mark, so its cells may be in other columns
}

// openTable tries every separator, and takes the one that gives the earliest header.
func openTable(data []byte, columns []string) (first *table, err error) {
	for _, separator := range separators {
		t := &table{reader: newReader(bytes.NewReader(data), maxRow)}
		t.Comma, t.FieldsPerRecord, t.TrimLeadingSpace = separator, -1, separator != '\t'
		last := maxPreamble
		if first != nil {
			last = min(last, first.line)
		}
		if err := t.findHeader(data, columns, last); err != nil && first == nil {
			return nil, err
		} else if t.header != nil && (first == nil || t.line < first.line) {
			first = t
		}
	}
	if first == nil {
		return nil, fmt.Errorf("no row has the headings %q: add them above the data, and save the file as CSV UTF-8", columns)
	}
	return first, first.doubt
}

// headings returns a row's cells in the form in which headings are compared, or nil unless it
// could be a header with some columns. A row with an address in it is somebody's, and no header.
func headings(record, columns []string) []string {
	for _, column := range columns {
		if !slices.ContainsFunc(record, func(cell string) bool { return len(cell) >= len(column) && strings.EqualFold(clean(cell), column) }) {
			return nil
		}
	}
	if slices.ContainsFunc(record, someAddress.MatchString) {
		return nil
	}
	cells := make([]string, len(record))
	for i, cell := range record {
		cells[i] = strings.ToLower(clean(cell))
	}
	return cells
}

// findHeader looks for the header in some first rows.
func (t *table) findHeader(data []byte, columns []string, rows int) error {
	for next := 0; rows > 0; rows-- {
		start := t.InputOffset()
		record, err := t.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if errors.Is(err, errLongRow) {
			return err
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			if bad.StartLine != next {
				t.gap = bad.StartLine
			}
			t.noteLoose(data[start:t.InputOffset()], bad.StartLine)
			next, rows = bad.Line+1, rows-(bad.Line-bad.StartLine)
			continue
		}
		if t.line, _ = t.FieldPos(0); t.line != next {
			t.gap = t.line
		}
		if t.header = headings(record, columns); t.header == nil {
			if !blank(record) {
				t.above = append(t.above, numbered{cells: slices.Clone(record), line: t.line})
				next = t.line + 1 + strings.Count(strings.Join(record, ""), "\n")
			}
			continue
		}
		if n := len(t.above); n > 0 && t.above[n-1].line >= t.gap && fillsTheSame(t.above[n-1].cells, t.header) {
			t.doubt = fmt.Errorf("line %d has the headings %q, but may be a row under those in line %d: rename the heading there or, if that line is a title, remove it", t.line, columns, t.above[n-1].line)
		}
		for _, column := range columns {
			i := slices.Index(t.header, column)
			if t.indexes = append(t.indexes, i); slices.Contains(t.header[i+1:], column) {
				t.doubt = fmt.Errorf("line %d has two columns headed %q: rename one", t.line, column)
			}
		}
		break
	}
	return nil
}

// noteLoose keeps some lines above the header that cannot be read as a row. They are split at each separator.
func (t *table) noteLoose(raw []byte, line int) {
	for text := range strings.Lines(strings.TrimLeft(string(raw), "\r\n")) {
		cells := strings.Split(strings.ReplaceAll(text, `"`, ""), string(t.Comma))
		t.above = append(t.above, numbered{cells: cells, line: line, loose: true})
		line++
	}
}

// fillsTheSame reports whether a row has text in every column that a header has, and those are several.
func fillsTheSame(row, header []string) bool {
	filled := 0
	for i, heading := range header {
		if heading == "" {
			continue
		}
		if filled++; i >= len(row) || clean(row[i]) == "" {
			return false
		}
	}
	return filled > 1
}

// repeatsHeader reports whether the row that has just been read is the header again. It fails
// if the row could be another header, since the rows below would then mean something else.
func (t *table) repeatsHeader(record, columns []string) (bool, error) {
	cells := headings(record, columns)
	if cells != nil && slices.Equal(trimBlanks(cells), trimBlanks(t.header)) {
		return true, nil
	}
	if record = trimBlanks(record); cells == nil && len(record) == 1 { // Its separator may be another.
		cells = headings(strings.FieldsFunc(record[0], func(r rune) bool { return strings.ContainsRune(separators, r) }), columns)
	}
	if cells == nil && !t.misplacesHeading(record) {
		return false, nil
	}
	line, _ := t.FieldPos(0)
	return false, fmt.Errorf("lines %d and %d could each be the headings, and they differ: give the file one order of columns, and no other cell that reads %q", t.line, line, columns[0])
}

// misplacesHeading reports whether a row has no address, and another column's heading in the first column that is wanted.
func (t *table) misplacesHeading(record []string) bool {
	at := t.indexes[0]
	if at >= len(record) {
		return false
	}
	cell := strings.ToLower(clean(record[at]))
	return cell != "" && cell != t.header[at] && slices.Contains(t.header, cell) && !slices.ContainsFunc(record, someAddress.MatchString)
}

// hidesHeader fails if a line that cannot be read as a row has the headings in it. Where two files
// are joined, the second's header may have run into the first's last row.
func hidesHeader(raw []byte, line int, columns []string) error {
	cells := strings.FieldsFunc(strings.ToLower(string(raw)), func(r rune) bool { return strings.ContainsRune(separators+"\"\n", r) })
	for _, column := range columns {
		if !slices.ContainsFunc(cells, func(cell string) bool { return strings.HasSuffix(clean(cell), column) }) {
			return nil
		}
	}
	return fmt.Errorf("line %d cannot be read, and may hold the headings of another list: fix that line", line)
}

func trimBlanks(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}
