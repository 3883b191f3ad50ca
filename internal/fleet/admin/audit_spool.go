package admin

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"os"
)

// spoolBuffer is the most that a spool keeps in memory.
const spoolBuffer = 1 << 20

// A spool takes rows, and then gives them back in order. Its first failure sticks.
type spool struct {
	dir    string // for its file, if it needs one
	rows   int
	file   *os.File
	filed  int64
	buffer []byte
	err    error
}

func (s *spool) add(rows ...Row) {
	for i := range rows {
		for _, cell := range rows[i].fields() {
			s.buffer = append(binary.AppendUvarint(s.buffer, uint64(len(*cell))), *cell...)
		}
		if s.rows++; len(s.buffer) >= spoolBuffer {
			s.spill()
		}
	}
}

func (s *spool) spill() {
	if s.file == nil && s.err == nil {
		if s.file, s.err = os.CreateTemp(s.dir, "lockbox-audit"); s.err == nil {
			_ = os.Remove(s.file.Name()) // Windows refuses, until it is closed.
		}
	}
	if s.err == nil {
		_, s.err = s.file.Write(s.buffer)
	}
	s.filed, s.buffer = s.filed+int64(len(s.buffer)), s.buffer[:0]
}

// all yields the rows, or stops at a failure.
func (s *spool) all(yield func(Row) bool) {
	in := bufio.NewReaderSize(io.MultiReader(io.NewSectionReader(s.file, 0, s.filed), bytes.NewReader(s.buffer)), int(min(s.filed, spoolBuffer)))
	var text []byte
	for range s.rows {
		var row Row
		for _, cell := range row.fields() {
			size, err := binary.ReadUvarint(in)
			if s.err = cmp.Or(s.err, err); s.err != nil {
				return
			}
			text = append(text[:0], make([]byte, size)...)
			_, s.err = io.ReadFull(in, text)
			*cell = string(text)
		}
		if s.err != nil || !yield(row) {
			return
		}
	}
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is wanted.
		_ = os.Remove(s.file.Name())
	}
}

// A cursor reads a spool, and can look at the next row.
type cursor struct {
	row    Row
	more   bool // there is a row
	number int  // its number in the report
	next   func() (Row, bool)
	stop   func()
}

func newCursor(s *spool, first int) *cursor {
	c := &cursor{number: first}
	c.next, c.stop = iter.Pull(s.all)
	c.row, c.more = c.next()
	return c
}

func (c *cursor) pop() Row {
	row := c.row
	c.row, c.more = c.next()
	c.number++
	return row
}

// A passage is some rows that follow each other.
type passage struct {
	first int
	rows  []Row
}

// take pops rows for as long as they pass a test.
func (c *cursor) take(wanted func(Row) bool) passage {
	p := passage{first: c.number}
	for c.more && wanted(c.row) {
		p.rows = append(p.rows, c.pop())
	}
	return p
}

// The sections of a report, in order. What people read comes first, and the evidence after it.
const (
	inHead = iota
	inEvictions
	inChanges
	inRegister
	inRecords
	inNotices
	inWitnesses
	inLocks
	inSignature
	sectionCount
)

// sectionOf says where each kind of row belongs.
var sectionOf = map[string]int{
	rowReport: inHead, rowAbsent: inHead, rowForgotten: inHead, rowSince: inHead,
	rowEviction: inEvictions, rowMember: inEvictions, rowRemoved: inEvictions,
	rowJoin: inChanges, rowLeave: inChanges, rowPhrase: inChanges, rowRequest: inChanges,
	rowAdmin: inRegister, rowEnrolment: inRegister, rowEnding: inRegister, rowPolicy: inRegister, rowRelease: inRegister,
	rowAsked: inRegister, rowAnswer: inRegister,
	rowRecord: inRecords, rowNotice: inNotices,
	rowHubs: inWitnesses, rowSilent: inWitnesses, rowLock: inLocks, rowAccount: inLocks,
	rowSignature: inSignature,
}

// sections let a report be made and checked a few circles at a time, though a circle has rows in several.
type sections [sectionCount]spool

func newSections(dir string) *sections {
	var s sections
	for i := range s {
		s[i].dir = dir
	}
	return &s
}

func (s *sections) all(yield func(Row) bool) {
	for i := range s {
		for row := range s[i].all {
			if !yield(row) {
				return
			}
		}
		if s[i].err != nil {
			return
		}
	}
}

func (s *sections) err() error {
	for i := range s {
		if s[i].err != nil {
			return fmt.Errorf("keep the report in a temporary file: %w", s[i].err)
		}
	}
	return nil
}

func (s *sections) close() {
	for i := range s {
		s[i].close()
	}
}
