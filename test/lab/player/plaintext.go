package player

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"slices"

	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
)

// telltale is a name that is long enough to search disks for. The plan's paths are not.
const telltale = "a name that no disk may show "

// leaveName has a device that is used make one empty directory with a telltale name.
func (l *life) leaveName() {
	uses := l.circle.Uses()
	i := slices.IndexFunc(uses, func(u plan.Use) bool { return u.Slot == l.slot })
	if i < 0 || l.born() > uses[i].From || !l.clock.Until(l.ctx, (uses[i].From+uses[i].To)/2) {
		return
	}
	if r, err := l.device(l.ctx); err == nil {
		_, _ = r.Files().Mkdir(l.ctx, telltale+l.circle.Name(l.slot), files.Attrs{}, true) // It is not among the calls that are judged.
	}
}

// findPlaintext returns a file under home that holds the start of something that one of
// the circles wrote, or a telltale name, or else "".
func findPlaintext(home string, circles ...*plan.Circle) (found string, err error) {
	known := newWords(circles)
	err = filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		var data []byte
		if err == nil && entry.Type().IsRegular() {
			data, err = os.ReadFile(path)
		}
		if known.in(data) || bytes.Contains(data, []byte(telltale)) || bytes.Contains([]byte(path), []byte(telltale)) {
			found = path
		}
		return err
	})
	return found, err
}

// words has the eight bytes at each of the first eight offsets of every blob.
// Wherever a blob lies in a file, one of those is then at a multiple of eight.
type words struct {
	all    []uint64 // sorted
	filter []uint64 // a bit for each, to spare the search; its length is a power of two
}

const wordSize = 8

func newWords(circles []*plan.Circle) *words {
	w := new(words)
	for _, c := range circles {
		for blob := range c.Files + len(c.Ops()) {
			start := c.Bytes(blob, 2*wordSize)
			for offset := range wordSize {
				w.all = append(w.all, binary.LittleEndian.Uint64(start[offset:]))
			}
		}
	}
	slices.Sort(w.all)
	w.filter = make([]uint64, 1<<bits.Len(uint(len(w.all)/4+1<<13)))
	for _, word := range w.all {
		cell, bit := w.locate(word)
		*cell |= bit
	}
	return w
}

func (w *words) locate(word uint64) (cell *uint64, bit uint64) {
	return &w.filter[word/64&uint64(len(w.filter)-1)], 1 << (word % 64)
}

func (w *words) in(data []byte) bool {
	for ; len(data) >= wordSize; data = data[wordSize:] {
		word := binary.LittleEndian.Uint64(data)
		if cell, bit := w.locate(word); *cell&bit == 0 {
			continue
		}
		if _, found := slices.BinarySearch(w.all, word); found {
			return true
		}
	}
	return false
}
