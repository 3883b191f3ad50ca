package replica

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/compact"
	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/protocol"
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

// opened is an envelope together with its content key.
type opened struct {
	entry    *entry
	envelope envelope.Envelope
	key      content.Key
}

// read returns e's stored envelope and key. A stub has no key.
func (j *journal) read(e *entry) (opened, error) {
	s := j.segment(e.loc.File)
	if s == nil {
		return opened{}, store.ErrDamaged
	}
	payload, err := j.index.Read(e.loc)
	if err != nil {
		return opened{}, err
	}
	return s.open(e, e.Kind == folder.Stub, payload)
}

func (s *segment) open(e *entry, stub bool, payload []byte) (o opened, err error) {
	o.entry = e
	if o.envelope, err = envelope.Parse(payload); err == nil && stub {
		o.envelope = o.envelope.Stub()
	} else if err == nil {
		o.key, err = s.opener.Unwrap(e.ID, o.envelope.Wraps)
	}
	if err != nil {
		return opened{}, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return o, nil
}

// wrap replaces o's wraps with w's, and reports the result to the tap.
func (r *Replica) wrap(w *envelope.Wrapper, o opened, event EventKind, peer circle.DeviceID) (e envelope.Envelope, err error) {
	if e = o.envelope; !e.IsStub() {
		if e.Wraps, err = w.Wrap(o.entry.ID, o.key, r.cfg.Rand); err == nil {
			r.tapEnvelope(event, peer, o.entry.ID, e, &w.Table)
		}
	}
	return e, err
}

// storeEnvelopes wraps envelopes for today's members and appends them. Unless
// it fails, each entry then has its new loc.
func (r *Replica) storeEnvelopes(list []opened) error {
	w, err := r.journal.wrapperFor(r.log, r.cfg.Sign)
	if err != nil {
		return err
	}
	var records []byte
	ends := make([]uint32, len(list))
	deletions := true
	for i, o := range list {
		e, err := r.wrap(w, o, EnvelopeStored, r.self)
		if err != nil {
			return err
		}
		if records == nil {
			records = make([]byte, 0, len(list)*(len(e.Header)+len(e.Proof)+len(e.Body)+len(e.Wraps)+48))
		}
		records = store.AppendRecord(records, store.KindEnvelope, e.Append)
		ends[i] = uint32(len(records))
		deletions = deletions && o.entry.deletion()
	}
	var s *segment
	var base uint32
	write := func() (err error) {
		s, base, err = r.journal.append(w, records)
		return err
	}
	if deletions {
		err = r.store.Reserve.ForDeletion(write)
	} else if err = r.store.Reserve.Check(); err == nil {
		err = write()
	}
	if err != nil {
		r.diskError(err)
		return err
	}
	start := uint32(0)
	for i, o := range list {
		r.journal.discard(o.entry)
		s.place(o.entry, base+start, ends[i]-start)
		start = ends[i]
	}
	r.noteGrowth()
	return nil
}

// A mark is written after a commit, for each version that it made durable. It
// lets the next run tell damage, which must be named, from a write that a crash
// cut short, which was promised to nobody.
type mark struct {
	key      protocol.Key
	shownAt  uint32
	place    folder.Place
	replaces []folder.Place
}

func (e *entry) mark() mark { return mark{e.key(), e.shownAt, e.Place, e.Replaces} }

func appendMarks(b []byte, marks []mark) []byte {
	return store.AppendRecord(b, store.KindMark, func(b []byte) []byte {
		for _, m := range marks {
			b = binary.AppendUvarint(append(b, m.key[:]...), uint64(m.shownAt))
			b = envelope.AppendPlaces(envelope.AppendPlace(b, m.place), m.replaces)
		}
		return b
	})
}

func parseMarks(marks []mark, payload []byte) []mark {
	for r := compact.NewReader(payload); r.More(); {
		m := mark{protocol.Key(r.Fixed(len(protocol.Key{}))), uint32(r.UpTo(math.MaxUint32)), envelope.ReadPlace(r), envelope.ReadPlaces(r)}
		if r.OK() {
			marks = append(marks, m)
		}
	}
	return marks
}

// supersedes reports whether a version at place, with that Replaces, directly
// replaces the one at old.
func supersedes(place folder.Place, replaces []folder.Place, old folder.Place) bool {
	return place.Line == old.Line && place.N > old.N ||
		slices.ContainsFunc(replaces, func(p folder.Place) bool { return p.Line == old.Line && p.N >= old.N })
}
