package sqlite

import (
	"bytes"
	"encoding/binary"
	"io"
)

const (
	// WALHeader is the size of a write-ahead log that has no commit.
	WALHeader   = 32
	frameHeader = 24
	maxPage     = 64 << 10
)

// Folded reports whether a database has every page that a write-ahead log's commits would give it.
// It says no if either cannot be read.
func Folded(log io.ReaderAt, size int64, db io.ReaderAt) bool {
	var header [WALHeader]byte
	if _, err := log.ReadAt(header[:], 0); err != nil {
		return false
	}
	page := int64(binary.BigEndian.Uint32(header[8:]))
	if page < MinPage || page > maxPage {
		return false
	}
	var (
		frame        [frameHeader]byte
		pages        uint32 // of the database, after the last commit
		seen         = map[uint32]bool{}
		want, stored = make([]byte, page), make([]byte, page)
	)
	for i := (size-WALHeader)/(frameHeader+page) - 1; i >= 0; i-- { // A page's last frame counts.
		at := WALHeader + i*(frameHeader+page)
		if _, err := log.ReadAt(frame[:], at); err != nil {
			return false
		} else if !bytes.Equal(frame[8:16], header[16:24]) { // Its salt is of an earlier use of the file.
			continue
		} else if pages == 0 {
			pages = binary.BigEndian.Uint32(frame[4:])
		}
		n := binary.BigEndian.Uint32(frame[:])
		if n == 0 || n > pages || seen[n] {
			continue
		}
		seen[n] = true
		got, _ := log.ReadAt(want, at+frameHeader) // The end of a file may come with the last byte.
		has, _ := db.ReadAt(stored, int64(n-1)*page)
		if int64(got+has) < 2*page || !bytes.Equal(want, stored) {
			return false
		}
	}
	return true
}
