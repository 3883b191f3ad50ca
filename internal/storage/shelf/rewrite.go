package shelf

import (
	"slices"
	"sync"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// Every run and epoch starts a segment. Small ones are merged when there are more
// than this.
const maxSmallSegments = 8

// A Rewrite copies what is needed of some neighbouring segments into a new one,
// under today's wraps. It serves for rewrapping and for compaction. Its steps are
// Read, Encode, Write, Sync, Replace, Swap, Remove and End, and only Swap and End need the
// use of the Shelf. There is one at a time. However far it gets, Wait comes last.
type Rewrite struct {
	// Epochs says that an input is of another epoch.
	Epochs bool
	// Replayed says that the next run would replay an input.
	Replayed bool
	// Flawed says, after Read, that an input has damage.
	Flawed bool

	shelf       *Shelf
	inputs      []*segment
	items       []Item
	marks, firm causal.Set
	out         *segment
	records     []byte
	successor   *store.Successor
	// next is the segment that the rewrite after this will begin with, if that is plain.
	next    *segment
	reading sync.WaitGroup
}

// readAhead is a segment that one rewrite has read for the next.
type readAhead struct {
	segment  *segment
	contents *Contents
}

// Plan returns the rewrite that is most needed, or nil. Only segments before
// position are merged, since the next run replays from there. With thorough, any
// waste at all is worth a rewrite.
func (s *Shelf) Plan(epoch circle.Epoch, position uint32, thorough bool) *Rewrite {
	small := 0
	isSmall := func(g *segment) bool { return g.num < position && g.needed() < store.SegmentSize/4 }
	for _, g := range s.segments {
		if isSmall(g) {
			small++
		}
	}
	for _, due := range [...]func(i int, g *segment) bool{
		func(_ int, g *segment) bool { return g.epoch != epoch },
		func(_ int, g *segment) bool { return g.dead > g.count/2 || thorough && g.dead > 0 },
		func(i int, g *segment) bool {
			return small > maxSmallSegments && isSmall(g) && i+1 < len(s.segments) && isSmall(s.segments[i+1])
		},
	} {
		for i, g := range s.segments {
			if g == s.active || !due(i, g) {
				continue
			}
			w, size := &Rewrite{shelf: s, inputs: []*segment{g}, Epochs: g.epoch != epoch, Replayed: g.num >= position}, g.needed()
			for _, next := range s.segments[i+1:] {
				if size += next.needed(); size > store.SegmentSize || next.num >= position || next == s.active {
					break
				}
				w.inputs = append(w.inputs, next)
			}
			if i += len(w.inputs); w.Epochs && i < len(s.segments) && s.segments[i].epoch != epoch && s.segments[i].size > store.SegmentSize/2 {
				w.next = s.segments[i]
			}
			return w
		}
	}
	return nil
}

// needed estimates the bytes that a rewrite would keep.
func (g *segment) needed() int64 {
	return max(g.size/8, g.size*int64(g.count-g.dead)/int64(max(g.count, 1)))
}

// Condemn has a segment rewritten, since it has damage.
func (s *Shelf) Condemn(num uint32) {
	if g := s.find(num); g != nil {
		if g.dead, g.count = max(g.count, 1), max(g.count, 1); g == s.active {
			s.Finish()
		}
	}
}

// Read reads the inputs, and returns the dots that they mention.
func (w *Rewrite) Read() (dots causal.Set, err error) {
	s, ahead := w.shelf, w.shelf.ahead
	if s.ahead = (readAhead{}); w.next != nil {
		w.reading.Go(func() {
			if c, err := s.Contents(w.next.num); err == nil {
				s.ahead = readAhead{w.next, c}
			}
		})
	}
	for _, g := range w.inputs {
		c := ahead.contents
		if g != ahead.segment {
			if c, err = s.Contents(g.num); err != nil {
				return nil, err
			}
		}
		all, _ := c.Dots()
		if w.items == nil {
			w.items = c.Items
		} else {
			w.items = append(w.items, c.Items...)
		}
		w.firm.AddAll(c.Firm)
		w.marks, w.Flawed, dots = w.marks.Union(c.Marks), w.Flawed || c.Flawed, dots.Union(all)
	}
	return dots.Union(w.marks).Union(w.firm), nil
}

// Needs says what is to be kept of each version.
type Needs struct {
	// Whole has those whose envelopes are needed, and Headers those whose headers are.
	Whole, Headers causal.Set
	// Marked has those whose marks are, and Firm those that are firm.
	Marked, Firm causal.Set
}

// Encode builds the new segment, with each envelope as wrap returns it.
func (w *Rewrite) Encode(wrapper *envelope.Wrapper, needs Needs, wrap func(*Item) error) error {
	w.out = &segment{num: w.inputs[0].num, epoch: wrapper.Epoch}
	w.records = AppendTable(make([]byte, 0, len(w.items)*(usualRecord+len(wrapper.Recipients)*envelope.WrapSize)), wrapper)
	var whole, headers causal.Set // written so far
	for i := range w.items {
		it := &w.items[i]
		d := it.Header.Dot
		switch {
		// After a fork, the branch that a checkpoint means may come second.
		case needs.Whole.Has(d) && !it.Envelope.IsStub() && (!whole.Has(d) || it.Covered):
			if err := wrap(it); err != nil {
				return err
			}
			whole.Add(d)
		case (needs.Whole.Has(d) || needs.Headers.Has(d)) && !headers.Has(d):
			it.Envelope = it.Envelope.Stub()
		default:
			continue
		}
		headers.Add(d)
		it.Proven, it.Firm = false, it.Firm || needs.Firm.Has(d)
		w.records = it.append(w.records)
		w.out.count++
	}
	marks := appendSet(appendSet(nil, store.KindMark, w.marks.Intersect(needs.Marked)), store.KindFirm, w.firm.Intersect(needs.Firm).Minus(headers))
	if w.records = append(w.records, marks...); marks == nil && w.out.count == 0 {
		w.records = nil
	}
	w.items, w.out.size = nil, int64(len(w.records))
	return nil
}

// Write writes the new segment, unless there is nothing to keep.
func (w *Rewrite) Write() (err error) {
	if w.records != nil {
		w.successor, err = w.shelf.cfg.Index.WriteSuccessor(w.records)
	}
	return err
}

// Size is that of the new segment, once it is encoded.
func (w *Rewrite) Size() int64 { return int64(len(w.records)) }

// Sync makes the new segment durable.
func (w *Rewrite) Sync() error {
	if w.successor == nil {
		return nil
	}
	return w.successor.Sync()
}

// Replace gives the new segment the name of the first input. That frees the old one's
// blocks, which can take milliseconds, so it holds up only those who read it.
func (w *Rewrite) Replace() error {
	if w.successor == nil {
		return nil
	}
	g := w.inputs[0]
	g.file.Lock()
	defer g.file.Unlock()
	w.shelf.dropAtlas(g)
	return w.successor.Replace(g.num)
}

// Swap has the new segment stand for all the inputs. Until End they still count as
// stale, but nothing is read from them.
func (w *Rewrite) Swap() {
	s := w.shelf
	first := slices.Index(s.segments, w.inputs[0])
	s.segments = slices.Delete(s.segments, first, first+len(w.inputs))
	if w.successor != nil {
		s.segments = slices.Insert(s.segments, first, w.out)
	}
	s.leaving = w.inputs
}

// Remove durably deletes the old segments.
func (w *Rewrite) Remove() error {
	var nums []uint32
	for i, g := range w.inputs {
		if i > 0 || w.successor == nil {
			nums = append(nums, g.num)
		}
	}
	return w.shelf.cfg.Index.Remove(nums...)
}

// End follows a Remove that has succeeded.
func (w *Rewrite) End() { w.shelf.leaving = nil }

// Wait returns once the rewrite has no work left running.
func (w *Rewrite) Wait() { w.reading.Wait() }
