package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/store"
)

const (
	// Every run and epoch starts a segment. Small ones are merged when there
	// are more than this.
	maxSmallSegments = 8
	// retryTime is the wait before trying a full disk again.
	retryTime = 5 * time.Second
)

// rewrite copies what is live in some segments into a new one, under today's
// wraps, and deletes them. A crash at any point leaves the old or both, and the
// work left is simply the segments of other epochs. It serves for compaction too.
type rewrite struct {
	wrapper *envelope.Wrapper
	inputs  []*segment
	moves   []move
	marks   []mark
	lost    []mark
	epochs  bool // an input is of another epoch
}

type move struct {
	entry    *entry
	from     store.Loc
	stub     bool
	off, len uint32 // in the new segment; zero if the record was damaged
}

func (r *Replica) staleEnvelopes() int {
	return r.journal.staleEnvelopes(r.log.Epoch()) + len(r.upkeep.attic)
}

// rewrapped reports whether the home holds no wrap of another epoch.
func (r *Replica) rewrapped() bool {
	return r.staleEnvelopes() == 0
}

// rewrap does one rewrite, and asks to be run again for the next.
func (r *Replica) rewrap() time.Time {
	r.mu.Lock()
	w, err := r.planRewrite()
	r.mu.Unlock()
	if w == nil && err == nil {
		return time.Time{}
	}
	if err == nil {
		err = r.doRewrite(w)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.diskError(err); err != nil {
		return r.cfg.Now().Add(retryTime)
	}
	if w.epochs && r.rewrapped() {
		r.sayHello()
		r.signal(Membership)
	}
	r.moved.Add(1)
	r.saveHoldersSoon()
	r.signal(Progress)
	r.cfg.Wake(Rewrap)
	return time.Time{}
}

// chooseSegments returns the segments most in need of a rewrite.
func (r *Replica) chooseSegments() []*segment {
	var stale, wasteful, small []*segment
	for _, s := range r.journal.segments {
		switch {
		case s.stale(r.log.Epoch()):
			stale = append(stale, s)
		case s == r.journal.active:
		case s.dead > s.size/2 || s.withdrawn:
			wasteful = append(wasteful, s)
		case s.size < store.SegmentSize/4:
			small = append(small, s)
		}
	}
	switch {
	case len(stale) > 0:
		return stale
	case len(wasteful) > 0:
		return wasteful
	case len(small) > maxSmallSegments:
		return small
	}
	return nil
}

func (r *Replica) planRewrite() (*rewrite, error) {
	chosen := r.chooseSegments()
	if len(chosen) == 0 || r.usable() != nil {
		return nil, nil
	}
	wrapper, err := r.journal.wrapperFor(r.log, r.cfg.Sign)
	if err != nil {
		return nil, err
	}
	w := &rewrite{wrapper: wrapper, epochs: chosen[0].stale(wrapper.Epoch)}
	var size int64
	for _, s := range chosen {
		if size += max(s.size-s.dead, s.size/8); size > store.SegmentSize && len(w.inputs) > 0 {
			break
		}
		w.inputs, w.lost = append(w.inputs, s), append(w.lost, s.lost...)
		for e := range s.all() {
			w.moves = append(w.moves, move{entry: e, from: e.loc, stub: e.Kind == folder.Stub})
			if e.Kind != folder.Stub && (e.whole && e.durable || e.shown && !e.whole) || e.isLink() && r.catalog.replaced(e) {
				w.marks = append(w.marks, e.mark())
			}
		}
	}
	return w, nil
}

func (r *Replica) doRewrite(w *rewrite) error {
	old := map[uint32][]byte{}
	nums := make([]uint32, len(w.inputs))
	for i, s := range w.inputs {
		data, err := r.store.Index.ReadSegment(s.num, nil)
		if err != nil {
			return err
		}
		old[s.num], nums[i] = data, s.num
	}
	r.keepStrayMarks(w, old)
	if len(w.moves)+len(w.marks)+len(w.lost) > 0 {
		fresh, sync, err := r.writeSegment(w, old)
		if err != nil || fresh == nil {
			return err
		}
		if err := sync(); err != nil {
			return err
		}
		r.locked(func() { r.switchTo(fresh, w) })
	}
	if err := r.store.Index.Remove(nums...); err != nil {
		return err
	}
	r.locked(func() {
		r.journal.segments = slices.DeleteFunc(r.journal.segments, func(s *segment) bool { return slices.Contains(w.inputs, s) })
	})
	return nil
}

// keepStrayMarks carries over the marks of current versions whose envelopes lie
// in other segments, or have been lost during this run.
func (r *Replica) keepStrayMarks(w *rewrite, old map[uint32][]byte) {
	var marks []mark
	for _, s := range w.inputs {
		for record := range store.Records(old[s.num]) {
			if record.Kind == store.KindMark {
				marks = parseMarks(marks, record.Payload)
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range marks {
		e := r.catalog.entries[m.key]
		if e == nil || !e.shown || r.catalog.replaced(e) {
			continue
		}
		if _, moves := old[e.loc.File]; !moves {
			w.marks = append(w.marks, m)
		}
	}
}

// writeSegment wraps and writes behind the gate. It writes nothing if the
// epoch has moved on.
func (r *Replica) writeSegment(w *rewrite, old map[uint32][]byte) (s *segment, sync func() error, err error) {
	r.gate.Lock()
	defer r.gate.Unlock()
	if r.Log().Epoch() != w.wrapper.Epoch {
		return nil, nil, nil
	}
	records := appendTable(make([]byte, 0, len(old[w.inputs[0].num])*5/4), w.wrapper)
	input := 0
	for i := range w.moves {
		m := &w.moves[i]
		for w.inputs[input].num != m.from.File {
			input++
		}
		record := store.RecordAt(old[m.from.File], m.from.Off)
		o, err := w.inputs[input].open(m.entry, m.stub, record.Payload)
		if errors.Is(err, store.ErrDamaged) {
			continue
		}
		e, err := r.wrap(w.wrapper, o, EnvelopeStored, r.self)
		if err != nil {
			return nil, nil, err
		}
		m.off = uint32(len(records))
		records = store.AppendRecord(records, store.KindEnvelope, e.Append)
		m.len = uint32(len(records)) - m.off
	}
	records = appendMarks(records, slices.Concat(w.marks, w.lost))
	s = &segment{table: &w.wrapper.Table, opener: w.wrapper.Own, size: int64(len(records)), lost: w.lost}
	write := func() (err error) {
		s.num, sync, err = r.store.Index.Write(records)
		return err
	}
	if w.epochs {
		err = r.store.Reserve.ForEviction(write)
	} else {
		err = write()
	}
	return s, sync, err
}

// switchTo points the entries that are still where they were at their copies.
func (r *Replica) switchTo(fresh *segment, w *rewrite) {
	r.journal.insert(fresh)
	if len(fresh.lost) > 0 && !slices.ContainsFunc(w.inputs, func(s *segment) bool { return len(s.lost) > 0 }) {
		fresh.lost, fresh.withdrawn = nil, true // since the rewrite was planned
	}
	fresh.entries = make([]*entry, 0, len(w.moves))
	var damaged []*entry
	for _, m := range w.moves {
		switch {
		case m.entry.loc != m.from:
			fresh.dead += int64(m.len)
		case m.len == 0:
			damaged = append(damaged, m.entry)
		default:
			r.journal.discard(m.entry)
			fresh.place(m.entry, m.off, m.len)
		}
	}
	r.loseEnvelopes(damaged...)
}
