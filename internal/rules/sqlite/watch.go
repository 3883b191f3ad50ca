package sqlite

import (
	"bytes"
	"encoding/binary"
)

// SQLite reads a write-ahead log by its checksums only after a crash. Otherwise it knows where the last commit ends.
//
// That differs. Once a transaction has overwritten the page of one of its frames, it leaves the salt and checksum of
// new frames zero, and its commit fills them in from the overwritten frame on. Before 3.50.2, ROLLBACK TO can
// go back past that frame, and those that are then written ahead of it stay unsummed for good.

func isUnsummed(frame []byte) bool { return [16]byte(frame[8:]) == [16]byte{} }

// A Watch follows SQLite's writes to a write-ahead log, and so knows what is committed. The zero Watch has seen none.
type Watch struct {
	committed int64
	cut       bool  // no commit need end there
	last      int64 // where the last write ended
	// These are the starts of frames, or zero: the first that the transaction has overwritten, and an unsummed commit.
	overwritten, unsummed int64
}

// Committed returns how much of the log is known to be in use, whatever its checksums say.
func (w *Watch) Committed() int64 { return w.committed }

// Cut is told that the log has changed from an offset on.
func (w *Watch) Cut(at int64) {
	if at < w.committed {
		w.committed, w.cut = at, true
	}
}

// Misses reports whether a reading of the log has stopped short of its last commit.
func (w *Watch) Misses(t Tail) bool { return !w.cut && t.end < w.committed }

// Wrote is told of each write once it is made, and reports whether that has ended a commit. A header or page may come in pieces.
func (w *Watch) Wrote(log File, from, to int64) (commits bool, err error) {
	w.Cut(from)
	follows := from == w.last
	w.last = to
	var header [frameHeader]byte
	if whole, err := readFull(log, header[:], 0); !whole || to <= walHeader || !bytes.HasPrefix(header[:], []byte(walMagic)) {
		return false, err
	}
	size := frameHeader + int64(uint32At(header[:], 8))
	frame := to - 1 - (to-walHeader-1)%size
	page := frame + frameHeader
	if from == page && !follows && (w.overwritten == 0 || frame < w.overwritten) {
		w.overwritten = frame
	}
	if to != page && to != frame+size {
		return false, nil
	} else if whole, err := readFull(log, header[:], frame); !whole {
		return false, err
	}
	switch isLast, summed := uint32At(header[:], 4) != 0, !isUnsummed(header[:]); {
	case to == page && summed:
		commits, w.overwritten = isLast && w.unsummed == frame, 0
	case to == page:
	case isLast && !summed:
		commits, w.unsummed = w.overwritten == 0 || w.overwritten > frame, frame
	default:
		commits, w.unsummed = isLast, 0
	}
	if commits {
		w.committed, w.cut = frame+size, false
	}
	return commits, nil
}

// Indexed is Watch.Committed for a log that was written elsewhere. It goes by the log's index, and is zero if that is torn or another's.
func Indexed(log, index File) (int64, error) {
	const indexHeader = 48 // It is there twice.
	var h [2 * indexHeader]byte
	var header [walHeader]byte
	if whole, err := readFull(index, h[:], 0); !whole || !bytes.Equal(h[:indexHeader], h[indexHeader:]) {
		return 0, err
	} else if whole, err := readFull(log, header[:], 0); !whole || !bytes.Equal(h[32:40], header[16:24]) || binary.NativeEndian.Uint32(h[:]) != walVersion {
		return 0, err
	}
	return walHeader + int64(binary.NativeEndian.Uint32(h[16:]))*(frameHeader+int64(min(maxPage, uint32At(header[:], 8)))), nil
}
