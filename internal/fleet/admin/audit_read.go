package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"

	"lockbox/internal/fleet/admin/sheet"
	"lockbox/internal/rules/org"
)

// ParseReport reads a report in either form. It verifies nothing.
func ParseReport(data []byte) (*Report, error) {
	r := &Report{}
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		if err := r.readJSON(data); err != nil {
			return nil, fmt.Errorf("not an audit report: %w", err)
		}
	} else if err := r.readCSV(data); err != nil {
		return nil, fmt.Errorf("not an audit report, or one that a spreadsheet has saved again: use the file as it was written: %w", err)
	}
	return r, nil
}

// add refuses rows that are too empty to be real, which would take far more memory than
// their file does. Policies and silent hubs have theirs in other rows, and so are bounded
// by the file's size.
func (r *Report) add(row Row, size int) error {
	const hexID = 64
	limit := org.MaxHubs
	if row.Kind == rowPolicy || row.Kind == rowSilent {
		limit += size / hexID
	}
	if len(r.Rows) > limit && len(row.Circle)+len(row.DeviceID)+len(row.MemberID)+len(row.Evidence) < hexID {
		return fmt.Errorf("row %d names no id, and has no evidence", len(r.Rows)+1)
	}
	r.Rows = append(r.Rows, row)
	return nil
}

func (r *Report) readCSV(data []byte) error {
	headed := false
	err := sheet.ReadExact(bytes.NewReader(data), func(cells []string) error {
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
		return r.add(row, len(data))
	})
	if err == nil && !headed {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *Report) readJSON(data []byte) error {
	if !utf8.Valid(data) {
		return errors.New("it is not UTF-8")
	}
	in := json.NewDecoder(bytes.NewReader(data))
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
		if err := cmp.Or(err, expect(json.Delim('}')), r.add(row, len(data))); err != nil {
			return err
		}
	}
	if err := expect(json.Delim(']'), json.Delim('}')); err != nil {
		return err
	}
	if len(bytes.TrimSpace(data[in.InputOffset():])) > 0 {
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
