package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"

	"lockbox/internal/fleet/admin/sheet"
	"lockbox/internal/rules/org"
)

// ErrNotAReport is a file that cannot be read as one.
var ErrNotAReport = errors.New("not an audit report")

// ParseReport reads a report in either form. It verifies nothing.
func ParseReport(data []byte) (*Report, error) {
	r := &Report{}
	return r, readReport(bytes.NewReader(data), func(row Row) { r.Rows = append(r.Rows, row) })
}

func readReport(file io.Reader, add func(Row)) error {
	in, visit := bufio.NewReaderSize(file, spoolBuffer), refusingEmpty(add)
	if start, _ := in.Peek(spoolBuffer); bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		if err := readJSON(in, visit); err != nil {
			return fmt.Errorf("%w: %w", ErrNotAReport, err)
		}
	} else if err := readCSV(in, visit); err != nil {
		return fmt.Errorf("%w, or one that a spreadsheet has saved again: use the file as it was written: %w", ErrNotAReport, err)
	}
	return nil
}

// refusingEmpty passes on no row that is too empty to be real. Those would take far more memory than
// their file does. Policies and silent hubs have their evidence in other rows, and so are bounded
// by the size of those.
func refusingEmpty(add func(Row)) func(Row) error {
	const hexID = 64
	var rows, size int
	return func(row Row) error {
		for _, cell := range row.fields() {
			size += len(*cell)
		}
		limit := org.MaxHubs
		if row.Kind == rowPolicy || row.Kind == rowSilent {
			limit += size / hexID
		}
		if rows > limit && len(row.Circle)+len(row.DeviceID)+len(row.MemberID)+len(row.Evidence) < hexID {
			return fmt.Errorf("row %d names no id, and has no evidence", rows+1)
		}
		rows++
		add(row)
		return nil
	}
}

func readCSV(file io.Reader, visit func(Row) error) error {
	headed := false
	err := sheet.ReadExact(file, base64.StdEncoding.EncodedLen(org.MaxNotice), func(cells []string) error {
		if !headed {
			if headed = slices.Equal(cells, auditHeader); !headed {
				return errors.New("its headings differ")
			}
			return nil
		}
		var row Row
		for i, field := range row.fields() {
			*field = cells[i]
		}
		return visit(row)
	})
	if err == nil && !headed {
		return io.ErrUnexpectedEOF
	}
	return err
}

func readJSON(file io.Reader, visit func(Row) error) error {
	in := json.NewDecoder(transform.NewReader(file, encoding.UTF8Validator))
	expect := func(tokens ...json.Token) error {
		for _, want := range tokens {
			if got, _ := in.Token(); got != want {
				return errors.New("it has something other than rows")
			}
		}
		return nil
	}
	if err := expect(json.Delim('{'), "rows", json.Delim('[')); err != nil {
		return err
	}
	for in.More() {
		if err := expect(json.Delim('{')); err != nil {
			return err
		}
		row, err := readCells(in)
		if err := cmp.Or(err, expect(json.Delim('}')), visit(row)); err != nil {
			return err
		}
	}
	if err := expect(json.Delim(']'), json.Delim('}')); err != nil {
		return err
	}
	if _, err := in.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows its end")
	}
	return nil
}

// readCells reads the members of one row. Readers of JSON differ over a name that comes twice
// or in another case, so it takes each heading once, as it is spelt, and nothing else.
func readCells(in *json.Decoder) (row Row, err error) {
	fields := row.fields()
	for in.More() {
		name, nameErr := in.Token()
		value, valueErr := in.Token()
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return row, err
		}
		i := slices.IndexFunc(auditHeader, func(heading string) bool { return name == heading })
		cell, isText := value.(string)
		if i < 0 || fields[i] == nil || !isText {
			return row, fmt.Errorf("a row has a member %q that is unknown, repeated or not text", name)
		}
		*fields[i], fields[i] = cell, nil
	}
	return row, nil
}
