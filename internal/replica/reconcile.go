package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync"

	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

// reconciler finds which of our essential versions the peer lacks, and offers
// them. Each end sums its keys by range and asks about the ranges that differ,
// so the traffic follows the differences. It trusts nothing from before the
// flow, which is why an old, empty or cloned disk needs no special case.
type reconciler struct {
	// items is what was essential and durable about when the flow began, by key.
	// Versions that became durable later are announced as they come.
	items    []item
	surveyed sync.Once
	// acked is what the peer has said it holds since the flow began, which is
	// newer than its summaries.
	acked map[*entry]bool

	answers []protocol.Range // to summarise for the peer
	asks    []protocol.Range // to send
	open    int              // summaries that the peer still owes
	lacking []*entry
	// lost is set if the peer lacks something that it once said it held.
	lost bool

	offers     []*entry
	unsorted   bool
	offersDue  bool // the offers are complete, and their end is unsent
	madeOffers bool
	gotOffers  bool
}

type item struct {
	key   protocol.Key
	entry *entry
}

// maxAsks bounds the summaries that a peer may have waiting here.
const maxAsks = 1 << 20

// surveyStep is how many entries a survey looks at in one hold of the lock.
const surveyStep = 512

func (c *reconciler) begin() {
	// The whole range is summarised unasked.
	c.answers, c.open, c.acked = []protocol.Range{{}}, 1, map[*entry]bool{}
}

// survey fills items, in steps that let saves pass. It is called without the
// lock, before anything reads or frees items.
func (f *flow) survey() {
	f.surveyed.Do(func() {
		r := f.session.r
		// A rewrite leaves these lists as they are, so none is missed as it moves.
		var lists [][]*entry
		var count int
		r.locked(func() {
			count = len(r.catalog.entries)
			for _, s := range r.journal.segments {
				lists = slices.AppendSeq(lists, slices.Chunk(s.entries, surveyStep))
			}
		})
		items := make([]item, 0, count)
		for _, list := range lists {
			r.locked(func() {
				for _, e := range list {
					if e.durable && e.loc.File != 0 && r.catalog.essential(e) {
						items = append(items, item{e.key(), e})
					} else if e.durable && e.next != nil && !e.next.durable {
						f.lacking = append(f.lacking, e) // until its successor can be offered
					} else if !e.durable && !f.acked[e] && f.live() {
						r.catalog.dropHolder(e, f.slot) // the peer offers it, if it has it
					}
				}
			})
		}
		r.locked(r.awaitReplacements)
		slices.SortFunc(items, byKey)
		f.items = slices.Compact(items)
	})
}

// byKey is bytes.Compare, which the first word nearly always settles sooner.
func byKey(a, b item) int {
	if c := cmp.Compare(binary.BigEndian.Uint64(a.key[:]), binary.BigEndian.Uint64(b.key[:])); c != 0 {
		return c
	}
	return bytes.Compare(a.key[:], b.key[:])
}

func within(items []item, g protocol.Range) []item {
	items = items[sort.Search(len(items), func(i int) bool { return g.Compare(items[i].key) >= 0 }):]
	return items[:sort.Search(len(items), func(i int) bool { return g.Compare(items[i].key) > 0 })]
}

func sumOf(items []item) protocol.Sum {
	if len(items) == 0 {
		return protocol.Sum{}
	}
	h := sha256.New()
	buf := make([]byte, 0, min(len(items), 256)*len(protocol.Key{}))
	for part := range slices.Chunk(items, 256) {
		buf = buf[:0]
		for i := range part {
			buf = append(buf, part[i].key[:]...)
		}
		h.Write(buf)
	}
	return protocol.Sum(h.Sum(buf[:0]))
}

func summarise(items []item, g protocol.Range) protocol.Summary {
	s := protocol.Summary{Range: g}
	if items = within(items, g); len(items) <= protocol.MaxListed || g.Depth == protocol.MaxDepth {
		for _, it := range items[:min(len(items), protocol.MaxListed)] {
			s.Keys = append(s.Keys, it.key)
		}
		return s
	}
	s.Sums = new([protocol.Fanout]protocol.Sum)
	for i := range s.Sums {
		s.Sums[i] = sumOf(within(items, g.Part(i)))
	}
	return s
}

// appendReconciliation may let go of the lock for a while.
func (f *flow) appendReconciliation(frame []byte) []byte {
	r := f.session.r
	for len(f.asks) > 0 && len(frame) < frameTarget {
		frame = protocol.AppendAsk(frame, pop(&f.asks))
	}
	if n := min(len(f.answers), 1024); n > 0 {
		answers := f.answers[:n]
		frame = unlocked(r, func() []byte {
			f.survey()
			for _, g := range answers {
				frame = protocol.AppendSummary(frame, summarise(f.items, g))
			}
			return frame
		})
		f.answers = f.answers[n:] // only now may items be freed
	}
	if offers := f.offers; f.unsorted {
		f.unsorted = false
		f.offers = unlocked(r, func() []*entry { return oldestFirst(offers) })
	}
	f.offerDeferred()
	for n := 0; n < maxHaves && len(f.offers) > 0; {
		if e := pop(&f.offers); e.durable {
			if e.Content.Size <= smallFile && r.catalog.essential(e) {
				f.last = e
			}
			frame = protocol.AppendHave(frame, e.have(true))
			n++
		}
	}
	if f.offersDue && len(f.offers) == 0 {
		frame, f.offersDue = protocol.AppendOffered(frame), false
	}
	return frame
}

// reconcile takes the peer's part in the comparison. It may let go of the lock
// for a while.
func (f *flow) reconcile(d *protocol.Data) error {
	r := f.session.r
	if f.answers = append(f.answers, d.Asks...); len(f.answers) > maxAsks {
		return errors.New("the peer has asked about too many ranges")
	}
	for _, s := range d.Summaries {
		if f.open--; f.open < 0 {
			return errors.New("the peer sent a summary that was not asked for")
		}
		if f.compare(s); !f.live() {
			return nil
		}
	}
	if f.open == 0 && !f.madeOffers {
		f.makeOffers()
		r.noteHolders()
	}
	if d.Offered && !f.gotOffers {
		f.gotOffers = true
		r.noteOffers()
	}
	if f.madeOffers && f.gotOffers && len(f.answers) == 0 {
		f.items = nil
	}
	if len(f.asks)+len(f.answers) > 0 || f.offersDue {
		f.wake(lane.Bulk)
	}
	return nil
}

func (f *flow) compare(s protocol.Summary) {
	r := f.session.r
	items := unlocked(r, func() []item {
		f.survey()
		return within(f.items, s.Range)
	})
	if s.Sums == nil {
		f.learn(items, func(key protocol.Key) bool { return slices.Contains(s.Keys, key) })
		return
	}
	for i, theirs := range s.Sums {
		g := s.Range.Part(i)
		part := within(items, g)
		if same := unlocked(r, func() bool { return sumOf(part) == theirs }); same || theirs == (protocol.Sum{}) {
			f.learn(part, func(protocol.Key) bool { return same })
		} else if len(part) > 0 {
			f.asks = append(f.asks, g)
			f.open++
		}
	}
}

// learn replaces whatever the peer said of some versions in earlier flows.
func (f *flow) learn(items []item, held func(protocol.Key) bool) {
	r := f.session.r
	for step := range slices.Chunk(items, 4*surveyStep) {
		if r.yield(); !f.live() {
			return
		}
		for _, it := range step {
			e := it.entry
			if held(it.key) {
				e.holders |= f.slot
				continue
			}
			if !f.acked[e] {
				f.lost = f.lost || e.holders&f.slot != 0
				r.catalog.dropHolder(e, f.slot)
			}
			// Even if it has arrived since, the offer is how the peer learns of our copy.
			f.lacking = append(f.lacking, e)
		}
	}
}

// makeOffers offers what the peer lacks along with its history, oldest first.
func (f *flow) makeOffers() {
	c := &f.session.r.catalog
	// A save that was replaced in its absence still needs an answer.
	for _, e := range c.thinEntries() {
		if e.durable && e.holders&f.slot == 0 && !c.essential(e) {
			f.lacking = append(f.lacking, e)
		}
	}
	held := func(e *entry) bool { return e.holders&f.slot != 0 && !f.lost }
	f.offers = slices.DeleteFunc(c.withHistory(append(f.lacking, f.deferred...), held), f.deferring)
	f.lacking, f.acked, f.unsorted, f.madeOffers, f.offersDue = nil, nil, true, true, true
	if f.lost {
		f.session.r.saveHoldersSoon()
	}
}
