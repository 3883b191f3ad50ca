package depot

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// An urgent visit takes no parcel over smallParcel, and at most roundBytes in all.
// Any visit asks for that much at a time, which bounds its memory.
const (
	smallParcel = 2 << 20
	roundBytes  = 8 << 20
)

// A Collector takes from another keeper what a Book lacks, in one visit.
//
// It believes only what members have signed. That the other has dropped a parcel
// is no reason to, so a keeper that lies or has lost its disk takes nothing with it.
type Collector struct {
	Partial bool // as the other keeper's listing says
	Held    bool // if set at the start, it asks for nothing until Proceed

	bulk   bool
	cursor parcel.Cursor
	epoch  circle.Epoch // zero before the hello
	code   parcel.Code  // of the first failure
	over   bool
	out    []Output

	listed   bool
	withheld bool // the other keeper lists a parcel that is not here, and misses some of its bytes
	wanted   []parcel.Entry
	due      int64              // bytes of all that were, and of the chunks ahead
	asked    []parcel.Entry     // whose parcels have yet to come
	round    map[parcel.ID]bool // all that have been asked for with them
	weight   int64              // of those that have come
	gatherer gatherer
	upload   *upload
	arrived  []*arrival
	lacking  []content.ChunkID                 // of those, and not yet asked for
	wanters  map[content.ChunkID]*parcel.Entry // the parcel for which each was first lacking
	awaited  int                               // chunks that have been
	ahead    []content.ChunkID                 // offered, and in no parcel yet
	spare    bool                              // only those are left, and they may be done without
}

// Collect starts a visit. The cursor is from the last whole one on that lane, or zero.
func Collect(cursor parcel.Cursor, bulk bool) *Collector {
	return &Collector{cursor: cursor, bulk: bulk, upload: &upload{deposited: true}}
}

// Over reports whether the visit's last frame has been returned.
func (c *Collector) Over() bool { return c.over && c.out == nil }

// Awaited returns how many chunks are on their way. For one that has gone to Book.Enter,
// the shell passes a Chunk with no Data to Receive.
func (c *Collector) Awaited() int { return c.awaited }

// Listed reports whether the other keeper's listing has come.
func (c *Collector) Listed() bool { return c.listed }

// Due returns about how many bytes the visit brings after that.
func (c *Collector) Due() int64 { return c.due }

// Result returns the code of the visit's Done, and if that is zero, the cursor for the next.
func (c *Collector) Result() (parcel.Cursor, parcel.Code) { return c.cursor, c.code }

// Next returns the next frames to send, which need no filling.
func (c *Collector) Next(b *Book) (out []Output) {
	if c.epoch == (circle.Epoch{}) {
		c.epoch = b.log.Epoch()
		c.send(&parcel.Hello{Epoch: c.epoch, Cursor: c.cursor, Bulk: c.bulk})
	} else if c.epoch != b.log.Epoch() {
		c.End(parcel.Stale)
	}
	out, c.out = c.out, nil
	return out
}

func (c *Collector) send(f parcel.Frame) { c.out = append(c.out, Output{Frame: f}) }

// End makes Done the visit's last frame. Unless it came to its own end, answers may still be on their way.
func (c *Collector) End(code parcel.Code) {
	if !c.over {
		c.over, c.code = true, code
		c.send(&parcel.Done{Code: code})
	}
}

// Receive takes the other keeper's next frame.
func (c *Collector) Receive(b *Book, in Input, put Put) {
	if c.epoch != b.log.Epoch() {
		c.End(parcel.Stale)
	}
	if c.over {
		return
	} else if !c.take(b, in, put) {
		c.End(parcel.Broken)
	}
	c.advance(b, put)
}

// Proceed follows the listing of a visit that is Held. It asks only for what no other visit has brought since.
func (c *Collector) Proceed(b *Book, put Put) {
	c.Held = false
	if c.epoch != b.log.Epoch() {
		c.End(parcel.Stale)
		return
	}
	for _, theirs := range c.wanted {
		b.heed(theirs.ID, theirs.Receipts...)
	}
	c.wanted = slices.DeleteFunc(c.wanted, func(theirs parcel.Entry) bool { return !b.needs(&theirs) })
	c.advance(b, put)
}

func (c *Collector) advance(b *Book, put Put) {
	for !c.over && !c.Held && c.listed && len(c.asked) == 0 {
		for len(c.lacking) > 0 && c.awaited <= parcel.MaxIDs {
			n := min(len(c.lacking), parcel.MaxIDs)
			c.send(&parcel.Get{Chunks: c.lacking[:n]})
			c.lacking, c.awaited = c.lacking[n:], c.awaited+n
		}
		if c.awaited > 0 {
			return
		}
		c.admit(b, put)
		c.ask(b)
	}
}

// take reports whether the frame has its place in the visit.
func (c *Collector) take(b *Book, in Input, put Put) bool {
	switch f := in.Frame.(type) {
	case *parcel.Listing:
		if c.listed || int64(len(c.wanted)) > 2*b.maxWeight()/parcelWeight {
			return false
		}
		c.read(b, f)
	case *parcel.Ask:
		if c.listed || !c.bulk {
			return false
		}
		c.ahead = f.Chunks
	case *parcel.List:
		c.gatherer.add(b, f.Chunks)
	case *parcel.Deposit:
		if len(c.asked) == 0 || c.asked[0].ID != f.ID {
			return false
		}
		c.gatherer.add(b, f.Chunks)
		order := c.gatherer.list
		if in.parcel != nil && !in.parcel.Lists(order) {
			c.gatherer.list = slices.SortedFunc(slices.Values(order), circle.Compare)
		}
		c.arrive(b, c.gatherer.finish(b, f, in.parcel), order)
	case *parcel.Chunk:
		if len(c.asked) == 0 {
			c.awaited--
		}
		if c.awaited < 0 {
			return false
		} else if code := b.addChunk(f, c.bulk, c.uploading(f.ID), put); code != 0 {
			if c.lacking = nil; !c.spare {
				c.fail(code)
			}
		}
	case *parcel.Refusal:
		c.End(min(max(f.Code, parcel.Stale), parcel.Broken))
	default:
		return false
	}
	return true
}

// Wants is part of Party.
func (c *Collector) Wants(b *Book, chunk *parcel.Chunk, after int) bool {
	return !c.over && b.wants(chunk, after, c.uploading(chunk.ID))
}

// uploading returns the upload, set for one chunk. One that comes unasked is for the next parcel.
func (c *Collector) uploading(id content.ChunkID) *upload {
	c.upload.said = c.wanters[id]
	if c.upload.said == nil && len(c.asked) > 0 {
		c.upload.said = &c.asked[0]
	}
	return c.upload
}

func (c *Collector) fail(code parcel.Code) { c.code = cmp.Or(c.code, code) }

func (c *Collector) read(b *Book, l *parcel.Listing) {
	for _, theirs := range l.Entries {
		b.heed(theirs.ID, theirs.Receipts...)
		if b.needs(&theirs) {
			c.wanted = append(c.wanted, theirs)
		}
		c.withheld = c.withheld || theirs.Damaged && !theirs.Note && b.parcels[theirs.ID] == nil && (!theirs.Gone || b.mayBeStranded(&theirs))
	}
	if c.cursor, c.listed, c.Partial = l.Cursor, !l.More, l.Partial; l.More {
		return
	}
	slices.SortStableFunc(c.wanted, func(x, y parcel.Entry) int { return cmp.Compare(x.Time, y.Time) })
	var total int64
	c.wanted = slices.DeleteFunc(c.wanted, func(e parcel.Entry) bool {
		if c.bulk || e.Size <= smallParcel && total < roundBytes {
			total += e.Size
			return false
		}
		c.fail(parcel.TooLarge)
		return true
	})
	c.due = total
	for _, id := range c.ahead {
		if b.lacks(id) {
			c.due += content.MaxChunk
		}
	}
}

// needs reports whether another keeper's copy of a parcel would add to the book.
func (b *Book) needs(theirs *parcel.Entry) bool {
	e := b.parcels[theirs.ID]
	switch {
	case theirs.Damaged:
		return false
	case theirs.Gone:
		return (e == nil || e.damaged) && b.mayBeStranded(theirs)
	case e == nil || e.damaged:
		return true
	case theirs.Marks.Inventory:
		return !e.gone && slices.ContainsFunc(theirs.Slips, func(id circle.DeviceID) bool { return e.holder(id) != nil && e.slipOf(id) == nil })
	case e.gone && (e.mayGo() || !b.expect(theirs).sealed): // A book that is loaded has lost the marks of what has gone.
		return false
	}
	return slices.ContainsFunc(e.holders, func(h holder) bool {
		return h.capsule == nil && e.awaits(&h) && slices.Contains(theirs.Slips, h.Device)
	})
}

// ask starts the next round, or ends the visit.
func (c *Collector) ask(b *Book) {
	if len(c.wanted) == 0 && len(c.ahead) > 0 {
		c.lacking = slices.DeleteFunc(c.ahead, func(id content.ChunkID) bool { return !b.lacks(id) })
		c.ahead, c.spare, c.upload.deposited = nil, true, false
		return
	}
	n := 0
	for total := int64(0); n < min(len(c.wanted), parcel.MaxIDs) && total < roundBytes; n++ {
		total += min(c.wanted[n].Size, roundBytes)
	}
	if c.round, c.weight = map[parcel.ID]bool{}, 0; n == 0 {
		if c.withheld { // Its store may give them back.
			c.fail(parcel.Missing)
		}
		c.End(c.code)
		return
	}
	c.request(c.wanted[:n]...)
	c.wanted = c.wanted[n:]
}

func (c *Collector) request(entries ...parcel.Entry) {
	get := &parcel.Get{}
	for _, e := range entries {
		c.asked, get.Parcels, c.round[e.ID] = append(c.asked, e), append(get.Parcels, e.ID), true
	}
	c.send(get)
}

// arrive takes a parcel, and the order in which to ask for its chunks.
func (c *Collector) arrive(b *Book, a *arrival, order []content.ChunkID) {
	listed := c.asked[0]
	c.asked = c.asked[1:]
	c.weight += int64(len(a.Data) + len(a.Chunks)*len(content.ChunkID{}) + len(a.Slips)*holderWeight)
	if a.Parcel == nil || c.weight > 2*b.maxWeight() || slices.ContainsFunc(a.Heads, func(id circle.RecordID) bool { return !b.log.Has(id) }) {
		c.fail(parcel.Missing)
		return
	}
	a.Data = slices.Clone(a.Data) // The shell may read the next frame into the same buffer.
	a.time, a.receipts, a.baseOnly = listed.Time, listed.Receipts, listed.Base || len(a.Slips) == 0
	a.deposited = true
	c.upload.said = &listed
	b.adopt(c.upload, a.Chunks...)
	for _, r := range a.Recipients {
		if b.log.Live(r.Device) {
			b.marks.meet(r.Device)
		}
	}
	lacking := b.absent(order)
	if c.wanters == nil && len(lacking) > 0 {
		c.wanters = map[content.ChunkID]*parcel.Entry{}
	}
	for _, id := range lacking {
		if c.wanters[id] == nil { // An inventory lists much the same chunks as the parcels that brought them.
			c.wanters[id], c.lacking = &listed, append(c.lacking, id)
		}
	}
	c.arrived = append(c.arrived, a)
	for _, id := range b.missingBases(a) {
		switch {
		case c.round[id]:
		case c.bulk:
			c.request(parcel.Entry{ID: id, Time: a.time - 1, Base: true})
		default:
			c.fail(parcel.TooLarge)
		}
	}
}

// admit takes the round's parcels, each after its bases.
func (c *Collector) admit(b *Book, put Put) {
	waiting := map[parcel.ID]*arrival{}
	for _, a := range c.arrived {
		waiting[a.Parcel.ID] = a
	}
	var admit func(parcel.ID)
	admit = func(id parcel.ID) {
		if a := waiting[id]; a != nil {
			delete(waiting, id)
			for _, base := range a.Bases {
				admit(base)
			}
			if refusal := b.admit(a, put); refusal != nil {
				c.fail(refusal.Code)
			}
		}
	}
	for _, a := range c.arrived {
		admit(a.Parcel.ID)
	}
	for _, a := range c.arrived { // Only now, or a base might go before the parcel that needs it has come.
		b.heed(a.Parcel.ID, a.receipts...)
	}
	c.arrived, c.wanters = nil, nil
}
