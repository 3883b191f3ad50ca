// Package sqlite folds a SQLite database and its logs into one file, which is what SQLite itself
// would make of them after a crash. It follows https://sqlite.org/fileformat2.html, and reads only
// the files that it is given.
package sqlite

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"strings"
)

// A database's logs have its name and one of these.
const (
	// Journal has the pages that a transaction has changed, as they were before it.
	Journal = "-journal"
	// WAL, the write-ahead log, has commits that may not be in the database yet.
	WAL = "-wal"
	// Index is that of the WAL. SQLite can make it again.
	Index = "-shm"
)

// Unmatched is added to the name of a log that does not fit its database, so that SQLite passes it by.
const Unmatched = ".unmatched-"

// Logs are the three suffixes, in the order in which SQLite looks at them.
var Logs = [...]string{Journal, WAL, Index}

// The first bytes of each kind of file. An index starts with its version, in the writer's byte order.
const (
	databaseMagic    = "SQLite format 3\x00"
	walMagic         = "\x37\x7f\x06"
	journalMagic     = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"
	littleIndexMagic = "\x18\xe2\x2d\x00"
	bigIndexMagic    = "\x00\x2d\xe2\x18"
)

const (
	minPage = 512
	maxPage = 64 << 10
	// LockOffset is where the lock of a writer starts, in the one page that SQLite never uses.
	LockOffset = 1 << 30
	// ReaderLockOffset is where that of a reader starts. While anyone has it, nobody is writing to the database.
	ReaderLockOffset = LockOffset + 2
)

// A File is a database or a log.
type File interface {
	io.ReaderAt
	Size() int64
}

// SplitName returns the name of the database whose log would have this one, and the rest.
// Both are empty for any other name. It may be a path.
func SplitName(log string) (db, suffix string) {
	for _, suffix := range Logs {
		if db, ok := strings.CutSuffix(log, suffix); ok && db != "" && !strings.HasSuffix(db, "/") {
			return db, suffix
		}
	}
	return "", ""
}

// MayBeDatabase reports whether a database can have a size.
func MayBeDatabase(size int64) bool { return size > 0 && size%minPage == 0 }

// IsDatabase goes by a file's size and first bytes. It does not know an encrypted one.
func IsDatabase(file File) (bool, error) {
	if !MayBeDatabase(file.Size()) {
		return false, nil
	}
	start := make([]byte, len(databaseMagic))
	whole, err := readFull(file, start, 0)
	return whole && string(start) == databaseMagic, err
}

// A Look is what the first bytes say of a file that has a log's name.
type Look uint8

// The looks.
const (
	// Other is not SQLite's, such as a diary called travel-journal.
	Other Look = iota
	// Blank is empty or starts with zeros, as a log does that is new or spent.
	Blank
	// Begun has a log's header. A journal has that from the start of a transaction to its end.
	Begun
)

// LookSize is how much of a file LookAt reads.
const LookSize = journalHeader

// LookAt reads the start of a file whose name ends in a suffix.
func LookAt(suffix string, file io.ReaderAt) (Look, error) {
	var start [journalHeader]byte
	if _, err := readFull(file, start[:], 0); err != nil {
		return Other, err
	}
	has := func(magic string) bool { return bytes.HasPrefix(start[:], []byte(magic)) }
	switch {
	case start == [journalHeader]byte{}:
		return Blank, nil
	case suffix == WAL && has(walMagic),
		suffix == Index && (has(littleIndexMagic) || has(bigIndexMagic)),
		suffix == Journal && isJournalHeader(start[:]):
		return Begun, nil
	}
	return Other, nil
}

// readFull reports whether the file was long enough to fill p.
func readFull(file io.ReaderAt, p []byte, off int64) (whole bool, err error) {
	n, err := file.ReadAt(p, off)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return n == len(p), err
}

func isPageSize(n uint32) bool { return n >= minPage && n <= maxPage && bits.OnesCount32(n) == 1 }

func uint32At(p []byte, off int) uint32 { return binary.BigEndian.Uint32(p[off:]) }
