package files

import (
	"context"
	"time"

	"lockbox/internal/rules/sqlite"
)

// One author does not make one history. A home that is restored from a backup, or that joins again,
// has the author of versions that it has never seen. Only the versions on one chain know of each other.

// madeApart reports whether a database has been written without regard to a log that has the same author, and
// is tied to other bytes. logged and wrote are the versions that gave the log and the database theirs.
func (f *Folder) madeApart(ctx context.Context, name string, log *File, tied [16]byte, logged, wrote *Entry) bool {
	if logged.Dot.Chain == wrote.Dot.Chain || log.Ignored || log.Size() <= sqlite.WALHeader {
		return false
	}
	earlier := wrote.Time < logged.Time // It then has nothing of the log. That much is known without the bytes.
	db, err := f.Open(ctx, name)
	if err != nil {
		return earlier
	}
	defer db.Close()
	if !log.Local || !db.Local {
		return earlier
	} else if sqlite.SizeAfter(log, log.Size()) == db.Size() && sqlite.Folded(log, log.Size(), db) {
		return false
	}
	base, err := f.OpenBytes(ctx, name, tied)
	if err != nil {
		return earlier
	}
	defer base.Close()
	if !base.Local {
		return earlier
	}
	return !sqlite.Checkpointed(log, log.Size(), base, db, db.Size())
}

// wasWrittenWithout reports whether this home wrote a log while it lacked a database, which it has lost
// to a backup and got back since. The log's own database has then been here, and is not on its way.
func (f *Folder) wasWrittenWithout(log, db *Entry) bool {
	return log.Author == db.Author && f.WroteHere(log) && !f.WroteHere(db)
}

// savedWith reports whether a journal was saved with one side of a database, and not with another by its author.
func savedWith(journal, side, other *Entry) bool {
	gap := func(db *Entry) time.Duration { return time.Duration(db.Time - journal.Time).Abs() }
	return side.Dot.Chain == journal.Dot.Chain && other.Dot.Chain != journal.Dot.Chain && gap(side) < gap(other)
}
