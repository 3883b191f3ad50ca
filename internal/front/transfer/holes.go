package transfer

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
)

// maxExtents keeps a file's map within the 1 MiB that tar readers accept.
const maxExtents = 20_000

// An Extent is a run of a file that may hold data. What lies between them is zeros.
type Extent struct{ Offset, Size int64 }

func (e Extent) end() int64 { return e.Offset + e.Size }

// An extentMap collects a file's extents in order. When they grow too many, it
// fills in the smallest holes.
type extentMap struct {
	extents []Extent
	minHole int64
}

func (m *extentMap) add(e Extent) {
	if n := len(m.extents); n > 0 && e.Offset-m.extents[n-1].end() <= m.minHole {
		m.extents[n-1].Size = e.end() - m.extents[n-1].Offset
		return
	}
	m.extents = append(m.extents, e)
	for len(m.extents) > maxExtents {
		all := m.extents
		m.extents, m.minHole = nil, max(2*m.minHole, blockSize)
		for _, e := range all {
			m.add(e)
		}
	}
}

// finish returns Item.Extents for a file of the given size.
func (m *extentMap) finish(size int64) []Extent {
	m.add(Extent{Offset: size})
	if m.extents[0] == (Extent{Size: size}) {
		return nil
	}
	return m.extents
}

func (it *Item) dataExtents() []Extent {
	if it.Extents == nil {
		return []Extent{{Size: it.Size}}
	}
	return it.Extents
}

func dataSize(extents []Extent) (size int64) {
	for _, e := range extents {
		size += e.Size
	}
	return size
}

// formatExtents ends each number with a separator.
func formatExtents(extents []Extent, separator string) string {
	var b strings.Builder
	for _, e := range extents {
		fmt.Fprint(&b, e.Offset, separator, e.Size, separator)
	}
	return b.String()
}

// parseExtents reads offsets and sizes in turn, of a file of the given size.
func parseExtents(numbers []string, base int, size int64) ([]Extent, error) {
	var extents []Extent
	for end := int64(0); len(numbers) >= 2; numbers = numbers[2:] {
		offset, err1 := strconv.ParseInt(numbers[0], base, 64)
		n, err2 := strconv.ParseInt(numbers[1], base, 64)
		if err1 != nil || err2 != nil || offset < end || n < 0 || n > size-offset {
			return nil, fmt.Errorf("its map of holes is wrong at %q", numbers[:2])
		}
		extents, end = append(extents, Extent{offset, n}), offset+n
	}
	return append(extents, Extent{Offset: size}), nil
}

// An expander puts the holes back between the data of a file's extents, the last
// of which ends the file.
type expander struct {
	data    io.Reader
	extents []Extent
	at      int64
}

func (x *expander) holeAhead() int64 {
	for len(x.extents) > 0 && x.at >= x.extents[0].end() {
		x.extents = x.extents[1:]
	}
	if len(x.extents) == 0 {
		return 0
	}
	return max(0, x.extents[0].Offset-x.at)
}

// SkipHole implements content.HoleSkipper.
func (x *expander) SkipHole() int64 {
	n := x.holeAhead()
	x.at += n
	return n
}

func (x *expander) Read(p []byte) (n int, err error) {
	switch hole := x.holeAhead(); {
	case hole > 0:
		n = int(min(hole, int64(len(p))))
		clear(p[:n])
	case len(x.extents) == 0:
		return 0, io.EOF
	default:
		n, err = x.data.Read(p[:min(x.extents[0].end()-x.at, int64(len(p)))])
	}
	x.at += int64(n)
	if err == io.EOF && n == 0 {
		err = io.ErrUnexpectedEOF
	} else if err == io.EOF {
		err = nil
	}
	return n, err
}

// blockSize is the smallest hole that disks commonly keep.
const blockSize = 4096

var zeroBlock [blockSize]byte

// A placer writes the data of extents to their places in a new file. It leaves
// out blocks of zeros too.
type placer struct {
	file    *os.File
	extents []Extent
	at      int64
	length  int64 // the file's
}

func (w *placer) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		for len(w.extents) > 1 && w.at >= w.extents[0].end() {
			w.extents = w.extents[1:]
		}
		n := int64(len(rest))
		if w.at = max(w.at, w.extents[0].Offset); len(w.extents) > 1 {
			n = min(n, w.extents[0].end()-w.at)
		}
		if err := w.writeRuns(rest[:n]); err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(p), nil
}

func (w *placer) writeRuns(p []byte) error {
	for len(p) > 0 {
		run, zeros := 0, 0
		for run < len(p) && zeros == 0 {
			n := min(len(p)-run, blockSize-int((w.at+int64(run))%blockSize))
			if bytes.Equal(p[run:run+n], zeroBlock[:n]) {
				zeros = n
			} else {
				run += n
			}
		}
		if run > 0 {
			if _, err := w.file.WriteAt(p[:run], w.at); err != nil {
				return err
			}
			w.length = w.at + int64(run)
		}
		p, w.at = p[run+zeros:], w.at+int64(run+zeros)
	}
	return nil
}

// finish adds the hole at the end, if there is one.
func (w *placer) finish(size int64) error {
	if size = max(size, w.at); w.length < size {
		return w.file.Truncate(size)
	}
	return nil
}
