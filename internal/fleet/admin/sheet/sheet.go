// Package sheet reads named columns from CSV files as spreadsheets save them,
// and writes CSV that a spreadsheet will not run.
package sheet

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	xunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	maxFile = 32 << 20
	// maxPreamble is how many rows of titles and notes may precede the header.
	maxPreamble = 50
	maxCell     = 255
	separators  = ",;\t|"
	// filler is what people type for "none", or to rule a line.
	filler = "-–—_=*.?`~ "
)

// A Row is one row below the header that is not blank.
type Row struct {
	Line  int      // in the file, from 1
	Cells []string // one for each column asked for
	Err   error    // why the row cannot be used
}

// Read returns the named columns. The header is the first row that has all the names,
// in any case, and it settles the separator. A file that has no rows, or in which another
// row could be the header, is refused. The first column has people, and known
// says whether some text is the name of one.
func Read(r io.Reader, known func(name string) bool, columns ...string) ([]Row, error) {
	return read(r, known, false, columns)
}

// ReadNewcomers is Read for a list in which an unknown name is ordinary.
func ReadNewcomers(r io.Reader, known func(name string) bool, columns ...string) ([]Row, error) {
	return read(r, known, true, columns)
}

func read(r io.Reader, known func(name string) bool, newcomers bool, columns []string) ([]Row, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, xunicode.BOMOverride(transform.Nop)), maxFile+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFile {
		return nil, fmt.Errorf("the file is over %d MiB: split it", maxFile>>20)
	}
	for i, c := range data { // The CSV reader takes CR LF, but not CR alone.
		if c == '\r' && !bytes.HasPrefix(data[i+1:], []byte("\n")) {
			data[i] = '\n'
		}
	}
	data = bytes.ReplaceAll(data, []byte("\n\ufeff"), []byte("\n")) // Each of some joined files has its own mark.
	t, err := openTable(data, columns)
	if err != nil {
		return nil, err
	}
	t.known, t.newcomers = known, newcomers
	return t.rows(data, columns)
}

func (t *table) rows(data []byte, columns []string) ([]Row, error) {
	var rows []Row
	for {
		start := t.InputOffset()
		record, err := t.Read()
		raw := data[start:t.InputOffset()]
		if errors.Is(err, io.EOF) && len(rows) == 0 {
			return nil, fmt.Errorf("there are no rows below the headings in line %d", t.line)
		} else if errors.Is(err, io.EOF) {
			if err := t.followsRows(); err != nil {
				return nil, err
			}
			t.markShifts(rows)
			return rows, nil
		} else if errors.Is(err, errLongRow) {
			return nil, err
		} else if len(rows) > maxRows {
			return nil, fmt.Errorf("the file has over %d rows: split it", maxRows)
		}
		if err == nil && blank(record) {
			continue
		}
		row := Row{Cells: make([]string, len(columns))}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			if bad.Line > bad.StartLine { // The quote swallowed other rows.
				return nil, fmt.Errorf("line %d opens a quotation mark that does not close: fix that line", bad.StartLine)
			}
			if err := hidesHeader(raw, bad.Line, columns); err != nil {
				return nil, err
			}
			if err := t.followsTitle(strings.Split(strings.ReplaceAll(string(raw), `"`, ""), string(t.Comma)), bad.Line); err != nil {
				return nil, err
			}
			t.lastLine = bad.Line
			row.Line, row.Err = bad.Line, errors.New("a quotation mark is out of place: quote the whole cell, and double any mark inside it")
			rows = append(rows, row)
			continue
		}
		row.Line, _ = t.FieldPos(0)
		for i, at := range t.indexes {
			if at < len(record) {
				row.Cells[i] = strings.Clone(clean(record[at])) // or it would keep the whole line
			}
		}
		if repeats, err := t.repeatsHeader(record, columns); err != nil {
			return nil, err
		} else if repeats {
			continue // Pasting two lists together does that.
		}
		if err := cmp.Or(t.followsOtherHeadings(record, row.Line), t.followsTitle(record, row.Line), t.swallowsRows(raw, record, row.Line)); err != nil {
			return nil, err
		}
		t.lastLine = row.Line + strings.Count(strings.Join(record, ""), "\n")
		row.Err = check(row.Cells, columns)
		shifted := t.noteShift(record, len(rows))
		if width := len(t.header); shifted || len(record) > width && !blank(record[width:]) {
			if err := hidesHeader(raw, row.Line, columns); err != nil {
				return nil, err
			}
			row.Err = fmt.Errorf("it has %d cells under %d headings: quote any cell that contains %q", len(record), width, t.Comma)
		}
		rows = append(rows, row)
	}
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(c string) bool { return c != "" && clean(c) != "" })
}

// mangled is what a spreadsheet leaves of a long number or a failed formula.
var mangled = regexp.MustCompile(`^(\d([.,]\d+)?E\+\d+|#[\p{Lu}/0_¡¿]+[!?]|#N/[AD]|#NV|#+|#GETTING_DATA|Err:\d{3})$`)

func clean(cell string) string {
	cell = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) || r == '\x1a' })
	if text, forced := strings.CutPrefix(cell, `="`); forced && strings.HasSuffix(text, `"`) {
		cell = strings.TrimSuffix(text, `"`) // That is how exports keep a spreadsheet from reading a number.
	}
	cell = strings.ReplaceAll(cell, "\u00a0", " ")
	return norm.NFC.String(unescape(cell))
}

// unescape removes the apostrophe that Write adds.
func unescape(cell string) string {
	if rest, ok := strings.CutPrefix(cell, "'"); ok && runs(rest) {
		return rest
	}
	return cell
}

func check(cells, columns []string) error {
	for i, cell := range cells {
		switch {
		case cell == "":
			return fmt.Errorf("its %s is empty", columns[i])
		case len(cell) > maxCell:
			return fmt.Errorf("its %s is over %d bytes long", columns[i], maxCell)
		case !utf8.ValidString(cell) || strings.ContainsRune(cell, utf8.RuneError):
			return fmt.Errorf("its %s %q is not UTF-8: save the file as CSV UTF-8", columns[i], cell)
		case strings.ContainsAny(cell, "#E") && mangled.MatchString(cell):
			return fmt.Errorf("its %s %q was mangled by a spreadsheet: format the column as text and enter it again", columns[i], cell)
		case strings.Trim(cell, filler) == "":
			return fmt.Errorf("its %s %q is not a name: remove the row", columns[i], cell)
		}
	}
	return nil
}

// runs reports whether a spreadsheet would take cell for a formula.
func runs(cell string) bool {
	cell = strings.TrimLeft(cell, "'")
	return cell != "" && strings.ContainsRune("=+-@\t\r", rune(cell[0]))
}

// Write writes rows as CSV. A cell that would run as a formula gets a leading
// apostrophe, which Read removes.
func Write(w io.Writer, rows [][]string) error {
	out := csv.NewWriter(w)
	for _, row := range rows {
		row = slices.Clone(row)
		for i, cell := range row {
			if runs(cell) {
				row[i] = "'" + cell
			}
		}
		if err := out.Write(row); err != nil {
			return err
		}
	}
	out.Flush()
	return out.Error()
}

// ReadExact reverses Write, and forgives nothing. A row may have one cell of longestCell bytes. visit must not keep its slice.
func ReadExact(r io.Reader, longestCell int, visit func(cells []string) error) error {
	for in := newReader(r, maxRow+longestCell); ; {
		cells, err := in.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for i, cell := range cells {
			if cells[i] = unescape(cell); runs(cell) && cells[i] == cell {
				line, _ := in.FieldPos(i)
				return fmt.Errorf("line %d has a cell that a spreadsheet would run as a formula", line)
			}
		}
		if err := visit(cells); err != nil {
			return err
		}
	}
}
