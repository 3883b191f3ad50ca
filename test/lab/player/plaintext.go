package player

import (
	"encoding/binary"
	"io/fs"
	"os"
	"path/filepath"

	"lockbox/test/lab/plan"
)

// findPlaintext returns a file under home that holds the start of something
// that the circle wrote, or "".
func findPlaintext(home string, c *plan.Circle) (found string, err error) {
	known := newWords(c)
	err = filepath.WalkDir(home, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if known.in(data) {
			found = path
		}
		return err
	})
	return found, err
}

// words has the eight bytes at each of the first eight offsets of every blob.
// Wherever a blob lies in a file, one of those is then at a multiple of eight.
type words struct {
	all    map[uint64]bool
	filter [1 << 14]uint64 // a bit for the low 20 bits of each, to spare the map
}

const wordSize = 8

func newWords(c *plan.Circle) *words {
	w := &words{all: map[uint64]bool{}}
	for blob := range c.Files + len(c.Ops()) {
		start := c.Bytes(blob, 2*wordSize)
		for offset := range wordSize {
			word := binary.LittleEndian.Uint64(start[offset:])
			cell, bit := w.locate(word)
			*cell |= bit
			w.all[word] = true
		}
	}
	return w
}

func (w *words) locate(word uint64) (cell *uint64, bit uint64) {
	return &w.filter[word/64%uint64(len(w.filter))], 1 << (word % 64)
}

func (w *words) in(data []byte) bool {
	for ; len(data) >= wordSize; data = data[wordSize:] {
		word := binary.LittleEndian.Uint64(data)
		if cell, bit := w.locate(word); *cell&bit != 0 && w.all[word] {
			return true
		}
	}
	return false
}
