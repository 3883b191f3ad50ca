package sqlite

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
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
	header, page, ok := readHeader(log)
	if !ok {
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

// FoldedInPart reports whether a database has the size, and every page, that
// a write-ahead log gives it up to some commit. It says no if either cannot be read.
func FoldedInPart(log io.ReaderAt, logSize int64, db io.ReaderAt, dbSize int64) bool {
	header, page, ok := readHeader(log)
	if !ok {
		return false
	}
	frame, stored, differ := make([]byte, frameHeader+page), make([]byte, page), map[uint32]bool{}
	for at := int64(WALHeader); at+frameHeader+page <= logSize; at += frameHeader + page {
		got, _ := log.ReadAt(frame, at) // The end of a file may come with the last byte.
		n := binary.BigEndian.Uint32(frame)
		if got < len(frame) || n == 0 || !bytes.Equal(frame[8:16], header[16:24]) {
			return false
		}
		if has, _ := db.ReadAt(stored, int64(n-1)*page); int64(has) == page && bytes.Equal(frame[frameHeader:], stored) {
			delete(differ, n)
		} else {
			differ[n] = true
		}
		if pages := binary.BigEndian.Uint32(frame[4:]); len(differ) == 0 && pages > 0 && int64(pages)*page == dbSize {
			return true
		}
	}
	return false
}

// SizeAfter returns the size of a database after a write-ahead log's last commit, or zero if it has none.
func SizeAfter(log io.ReaderAt, size int64) int64 {
	header, page, ok := readHeader(log)
	var frame [frameHeader]byte
	for i := (size-WALHeader)/(frameHeader+page) - 1; ok && i >= 0; i-- {
		if _, err := log.ReadAt(frame[:], WALHeader+i*(frameHeader+page)); err != nil {
			break
		} else if pages := binary.BigEndian.Uint32(frame[4:]); pages > 0 && bytes.Equal(frame[8:16], header[16:24]) {
			return int64(pages) * page
		}
	}
	return 0
}

// Checkpointed reports whether a database may be what folding some of a write-ahead log into base has
// made of that: each of its pages is base's, or is in the log. It says no if any cannot be read.
func Checkpointed(log io.ReaderAt, logSize int64, base, db io.ReaderAt, dbSize int64) bool {
	_, page, ok := readHeader(log)
	if !ok || dbSize%page != 0 {
		return false
	}
	frames := map[int64][]int64{} // where the log has each page
	for at := int64(WALHeader); at+frameHeader+page <= logSize; at += frameHeader + page {
		var n [4]byte
		if _, err := log.ReadAt(n[:], at); err != nil {
			return false
		}
		start := (int64(binary.BigEndian.Uint32(n[:])) - 1) * page
		frames[start] = append(frames[start], at+frameHeader)
	}
	stored, other := make([]byte, page), make([]byte, page)
	isIn := func(file io.ReaderAt, at int64) bool {
		got, _ := file.ReadAt(other, at) // The end of a file may come with the last byte.
		return int64(got) == page && bytes.Equal(stored, other)
	}
	hole := make([]byte, page)
	for at := int64(0); at < dbSize; at += page {
		if got, _ := db.ReadAt(stored, at); int64(got) < page {
			return false
		}
		logged := func(frame int64) bool { return isIn(log, frame) }
		if !isIn(base, at) && !slices.ContainsFunc(frames[at], logged) && !bytes.Equal(stored, hole) {
			return false
		}
	}
	return true
}

// readHeader returns a write-ahead log's header and the size of its pages.
func readHeader(log io.ReaderAt) (header [WALHeader]byte, page int64, ok bool) {
	_, err := log.ReadAt(header[:], 0)
	page = int64(binary.BigEndian.Uint32(header[8:]))
	return header, page, err == nil && page >= MinPage && page <= maxPage
}
