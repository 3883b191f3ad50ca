package sqlite

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

// SQLite's backup calls, as in .restore, copy one database over another in a transaction that builds on
// nothing. It writes every page, and counts as a change of the schema. So does VACUUM, but that keeps every row.

// Supplants reports whether the transaction that made next of prev has put another database in its place. wrote says
// whether it wrote all of a range. Only then are both read whole. It knows nothing of an encrypted database.
func Supplants(prev, next File, wrote func(from, to int64) bool) (bool, error) {
	before, errBefore := readHeader(prev)
	after, errAfter := readHeader(next)
	if err := errors.Join(errBefore, errAfter); errors.Is(err, errUnsound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	size := int64(after.pages) * int64(after.page)
	if before.schemas == after.schemas || !wrote(0, min(size, LockOffset)) || size > LockOffset+maxPage && !wrote(LockOffset+maxPage, size) {
		return false, nil
	}
	had, errBefore := sumRows(prev, before)
	has, errAfter := sumRows(next, after)
	err := errors.Join(errBefore, errAfter)
	if errors.Is(err, errUnsound) {
		return true, nil
	}
	return err == nil && had != has, err
}

// A rowSum stands for some rows, in any order and under any row ids.
type rowSum [sha256.Size / 8]uint64

func (s *rowSum) add(of string, row []byte) {
	h := sha256.New()
	h.Write([]byte(of))
	h.Write(row)
	sum := h.Sum(nil)
	for i := range s {
		s[i] += binary.BigEndian.Uint64(sum[8*i:])
	}
}

// sumRows covers the schema's statements, and the rows of each table and index.
func sumRows(db File, h header) (sum rowSum, err error) {
	c, err := newChecker(db, h)
	if err != nil {
		return sum, err
	}
	schema, err := c.readSchema()
	for _, e := range schema {
		sum.add(e.sql, nil)
		if err == nil && e.root != 0 {
			t := tree{checker: c, visit: func(row []byte) { sum.add(e.table, row) }}
			err = t.walk(e.root, 0)
		}
	}
	return sum, err
}

// Covers reports whether the patch has every page of a range.
func (p Patch) Covers(from, to int64) bool {
	for at := from; at < to; at += p.page {
		if _, has := p.pages[uint32(at/p.page+1)]; !has {
			return false
		}
	}
	return true
}
