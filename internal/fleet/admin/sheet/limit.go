package sheet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
)

// A row costs many times its size in memory, however empty its cells.
const (
	maxRow  = 256 << 10
	maxRows = 200_000
)

var errLongRow = errors.New("or opens a quotation mark that does not close")

// A reader is a CSV reader that gives up on a row which is too long.
type reader struct {
	*csv.Reader
	budget *budget
}

type budget struct {
	io.Reader
	limit, left int
}

func (b *budget) Read(p []byte) (int, error) {
	if b.left <= 0 {
		return 0, errLongRow
	}
	n, err := b.Reader.Read(p[:min(len(p), b.left)])
	b.left -= n
	return n, err
}

func newReader(r io.Reader, longest int) reader {
	b := &budget{Reader: r, limit: longest}
	in := csv.NewReader(b)
	in.ReuseRecord = true
	return reader{in, b}
}

// Read returns a record that the next call overwrites.
func (r reader) Read() ([]string, error) {
	r.budget.left = r.budget.limit
	record, err := r.Reader.Read()
	if r.budget.left <= 0 && err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("a row is over %d KiB, %w", r.budget.limit>>10, errLongRow)
	}
	return record, err
}
