// Package sqlite knows the files that make up a SQLite database.
package sqlite

import (
	"io"
	"strings"

	"lockbox/internal/rules/order"
)

// A database's logs have its name and one of these.
const (
	WAL     = order.LogSuffix
	Journal = "-journal"
	// Index is that of the WAL. SQLite can make it again.
	Index = "-shm"
)

var (
	// Logs are all of those.
	Logs = [...]string{WAL, Journal, Index}
	// Changes are those without which a database may be old or torn.
	Changes = [...]string{WAL, Journal}
)

// The first bytes of a database, a write-ahead log, and a journal that has something to roll back.
const (
	Magic        = "SQLite format 3\x00"
	WALMagic     = "\x37\x7f\x06"
	JournalMagic = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"
)

// MinPage divides the size of every database.
const MinPage = 512

// DatabaseOf returns the name of the database whose log would have this one.
func DatabaseOf(log string) (db string, ok bool) {
	for _, suffix := range Logs {
		if db, ok = strings.CutSuffix(log, suffix); ok {
			break
		}
	}
	return db, ok
}

// IsOther reports whether a file with a log's name is something else, such as a diary called
// travel-journal. One that is empty or cannot be read is not, and SQLite zeroes the start of a spent journal.
func IsOther(file io.ReaderAt) bool {
	const indexLittle, indexBig = "\x18\xe2\x2d\x00", "\x00\x2d\xe2\x18" // its version, in the writer's byte order
	start := make([]byte, len(JournalMagic))
	n, _ := file.ReadAt(start, 0)
	for _, magic := range [...]string{WALMagic, JournalMagic, indexLittle, indexBig} {
		if strings.HasPrefix(string(start[:n]), magic) {
			return false
		}
	}
	return strings.Trim(string(start[:n]), "\x00") != ""
}

// Starts reports whether a file starts with magic. One that cannot be read does not.
func Starts(file io.ReaderAt, magic string) bool {
	start := make([]byte, len(magic))
	_, err := file.ReadAt(start, 0)
	return err == nil && string(start) == magic
}
