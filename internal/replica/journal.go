package replica

import (
	"crypto/ed25519"
	"errors"
	"iter"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/envelope"
	"lockbox/internal/store"
)

// segment is one file of the index. All its wraps are under one table.
type segment struct {
	num    uint32
	table  *envelope.Table // nil if unreadable
	opener *envelope.Opener
	// entries were stored here, in order. Those whose loc has moved are gone.
	entries    []*entry
	live       int
	size, dead int64
	// lost are marks whose envelopes were not found.
	lost []mark
	// withdrawn is set if it has marks that the next run must not find.
	withdrawn bool
}

func (s *segment) stale(epoch circle.Epoch) bool { return s.table == nil || s.table.Epoch != epoch }

func (s *segment) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, e := range s.entries {
			if e.loc.File == s.num && !yield(e) {
				return
			}
		}
	}
}

func (s *segment) place(e *entry, off, length uint32) {
	e.loc = store.Loc{File: s.num, Off: off, Len: length}
	s.entries = append(s.entries, e)
	s.live++
}

// journal knows which envelope lies in which segment.
type journal struct {
	index    *store.Index
	segments []*segment // by number
	active   *segment   // takes appends; nil until the next one
	wrapper  *envelope.Wrapper
	owed     []mark // of durable versions, and not yet written
}

func (j *journal) segment(num uint32) *segment {
	if i, ok := j.find(num); ok {
		return j.segments[i]
	}
	return nil
}

func (j *journal) find(num uint32) (int, bool) {
	return slices.BinarySearchFunc(j.segments, num, func(s *segment, num uint32) int { return int(s.num) - int(num) })
}

func (j *journal) insert(s *segment) {
	i, _ := j.find(s.num)
	j.segments = slices.Insert(j.segments, i, s)
}

// all yields every stored entry, in an order that depends on the store alone.
func (j *journal) all() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for _, s := range j.segments {
			for e := range s.all() {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (j *journal) size() (n int64) {
	for _, s := range j.segments {
		n += s.size
	}
	return n
}

// staleEnvelopes is zero only when no file holds a wrap of another epoch.
func (j *journal) staleEnvelopes(epoch circle.Epoch) (n int) {
	for _, s := range j.segments {
		if s.stale(epoch) {
			n += max(1, s.live)
		}
	}
	return n
}

// discard gives up e's record.
func (j *journal) discard(e *entry) {
	if s := j.segment(e.loc.File); s != nil {
		s.live--
		s.dead += int64(e.loc.Len)
	}
	e.loc = store.Loc{}
}

// shrink notes that only the header of e's record is needed.
func (j *journal) shrink(e *entry) {
	if s := j.segment(e.loc.File); s != nil {
		s.dead += int64(e.loc.Len) / 2
	}
}

// wrapperFor returns this run's wrapper for log's epoch.
func (j *journal) wrapperFor(log *circle.Log, signer ed25519.PrivateKey) (w *envelope.Wrapper, err error) {
	if j.wrapper == nil {
		j.wrapper, err = envelope.NewWrapper(log, signer)
	}
	return j.wrapper, err
}

func (j *journal) finish() {
	if j.active != nil {
		j.index.Finish()
		j.active = nil
	}
}

// appendTable starts a segment. The table is written twice, since every
// envelope in the file depends on it.
func appendTable(b []byte, w *envelope.Wrapper) []byte {
	for range 2 {
		b = store.AppendRecord(b, store.KindTable, func(b []byte) []byte { return append(b, w.Signed...) })
	}
	return b
}

// segmentTable returns a segment's table, or nil if both copies are damaged.
func segmentTable(data []byte) (*envelope.Table, error) {
	for record := range store.Records(data) {
		if record.Kind != store.KindTable {
			break
		}
		table, err := envelope.ParseTable(slices.Clone(record.Payload))
		if err == nil || errors.Is(err, envelope.ErrNewerFormat) {
			return table, err
		}
	}
	return nil, nil
}

// append writes records under w, and returns where they start.
func (j *journal) append(w *envelope.Wrapper, records []byte) (*segment, uint32, error) {
	if j.active != nil && j.active.size >= store.SegmentSize {
		j.finish()
	}
	if j.active == nil {
		num, err := j.index.Start()
		if err != nil {
			return nil, 0, err
		}
		j.active = &segment{num: num, table: &w.Table, opener: w.Own}
		j.insert(j.active)
	}
	s, length := j.active, len(records)
	if s.size == 0 {
		records = append(appendTable(nil, w), records...)
	}
	if _, err := j.index.Append(records); err != nil {
		return nil, 0, err
	}
	s.size += int64(len(records))
	return s, uint32(s.size) - uint32(length), nil
}
