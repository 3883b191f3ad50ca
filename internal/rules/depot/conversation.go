package depot

import (
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

const (
	// pageEntries of the largest kind fit in a frame.
	pageEntries = 256
	// The chunks of a tinyParcel go to a keeper unasked, which is cheaper than a round trip.
	tinyParcel = 128 << 10
)

// A Party is a depot's side of a connection: a Conversation or a Collector.
type Party interface {
	Receive(*Book, Input, Put)
	// Wants reports whether the book would take a chunk of the bulk lane, after so many bytes that are on their way.
	// If so, a shell may store the chunk at its leisure, call Book.Enter, and then pass Receive a Chunk with no Data.
	Wants(b *Book, c *parcel.Chunk, after int) bool
	Next(*Book) []Output
	End(parcel.Code)
	Over() bool
}

// A Conversation is a depot's side of one with a member, or with a keeper that
// collects. It holds no part of the Book, which may be loaded afresh between calls.
type Conversation struct {
	// Before5, if set before any use, says that the caller knows nothing of marks or guests.
	Before5 bool

	device circle.DeviceID
	keeper bool
	// standby is that of the last Take.
	standby circle.DeviceID

	hello    *parcel.Hello
	last     *parcel.Refusal // that ends it
	over     bool
	gatherer gatherer
	upload   *upload
	marks    *parcel.Marks // the last that were sent
	asking   bool          // the last frame was an Ask
	dropping parcel.Code   // why chunks have been dropped since the last deposit
	replies  []parcel.Frame
	wanted   []want
	owed     int

	listed      bool   // a listing has been sent to its end
	paging      bool   // and one is under way
	seq         uint64 // that has been listed
	listedFrom  uint64 // where the first listing began
	resetAt     uint64 // the book's seq at the last reset
	quota       int64  // as last told
	inventories int64
	partial     bool
	short       bool

	lastPage *parcel.Listing // follows a Coming, and passes the gate by itself

	mark      int64 // of the chunks that a keeper has been offered ahead
	moreAhead bool
}

type want struct {
	id          [32]byte
	chunk, head bool
}

// Serve starts a conversation with a device that has proved its key.
func Serve(device circle.DeviceID) *Conversation { return &Conversation{device: device} }

// ServeKeeper starts one with another of the circle's keepers, which runs a Collector.
// It gets one listing, and every member's slips. The mark is zero, or from Ahead.
func ServeKeeper(mark int64) *Conversation { return &Conversation{keeper: true, mark: mark} }

// Over reports whether the conversation's last frame has been returned.
func (c *Conversation) Over() bool { return c.over }

// open is the gate: nothing passes unless the caller is a member, in the book's epoch.
func (c *Conversation) open(b *Book) bool {
	switch {
	case c.last != nil || c.hello == nil:
		return false
	case c.hello.Epoch != b.log.Epoch():
		c.End(parcel.Stale)
	case !c.keeper && !b.log.Live(c.device):
		c.End(parcel.Denied)
	}
	return c.last == nil
}

// End drops all that is unanswered, and makes a refusal the next frame and the last.
func (c *Conversation) End(code parcel.Code) {
	if c.last == nil {
		*c = Conversation{last: &parcel.Refusal{Code: code}}
	}
}

// Receive takes the caller's next frame, and calls put at most once.
func (c *Conversation) Receive(b *Book, in Input, put Put) {
	if hello, ok := in.Frame.(*parcel.Hello); c.hello == nil {
		if c.hello = hello; !ok {
			c.End(parcel.Broken)
		}
		return
	} else if !c.open(b) {
		return
	}
	if get, ok := in.Frame.(*parcel.Get); ok {
		c.want(get)
	} else if c.keeper || !c.take(b, in, put) {
		c.End(parcel.Broken)
	}
	if c.owed+len(c.wanted) > parcel.MaxOwed {
		c.End(parcel.Broken)
	}
}

func (c *Conversation) want(f *parcel.Get) {
	for _, id := range f.Heads {
		c.wanted = append(c.wanted, want{id: id, head: true})
	}
	for _, id := range f.Parcels {
		c.wanted = append(c.wanted, want{id: id})
	}
	for _, id := range f.Chunks {
		c.wanted = append(c.wanted, want{id: id, chunk: true})
	}
}

// Wants is part of Party.
func (c *Conversation) Wants(b *Book, chunk *parcel.Chunk, after int) bool {
	return c.open(b) && !c.keeper && b.wants(chunk, after, c.uploading())
}

// uploading returns the upload that the next chunks are part of.
func (c *Conversation) uploading() *upload {
	if c.upload == nil {
		c.upload = &upload{said: &parcel.Entry{Depositor: c.device}}
	}
	if c.marks != nil {
		c.upload.said.Marks, c.upload.marked = *c.marks, true
	}
	return c.upload
}

// takeMark notes a chunk that is one.
func (c *Conversation) takeMark(b *Book, f *parcel.Chunk) {
	var marks parcel.Marks
	if c.marks != nil {
		marks = *c.marks
	}
	if marks.Add(f.Data) {
		c.marks = new(marks)
		for _, m := range b.log.Members() {
			b.marks.meet(m.ID)
		}
	}
}

// take reports whether the frame is one that a member may send.
func (c *Conversation) take(b *Book, in Input, put Put) bool {
	_, asks := in.Frame.(*parcel.Ask)
	if asks && !c.asking { // A large file starts so.
		c.upload = nil
	}
	switch c.asking = asks; f := in.Frame.(type) {
	case *parcel.Ask:
		b.adopt(c.uploading(), f.Chunks...)
		b.bring(f.Chunks...)
		c.reply(&parcel.Lacks{Chunks: b.offer(f.Chunks...)})
	case *parcel.Chunk:
		c.takeMark(b, f)
		if code := b.addChunk(f, c.hello.Bulk, c.uploading(), put); code != 0 && c.dropping == 0 && !c.uploading().said.Marks.Inventory {
			c.dropping = code
			c.reply(&parcel.Refusal{Code: code})
		}
		b.bring(f.ID)
	case *parcel.List:
		c.gatherer.add(b, f.Chunks)
	case *parcel.Deposit:
		c.gatherer.add(b, f.Chunks)
		switch refusal := b.deposit(c.device, c.gatherer.finish(b, f, in.parcel), put); {
		case refusal == nil:
			c.reply(&parcel.Held{ID: f.ID})
		case len(refusal.Chunks) > 0 && c.dropping != 0:
			c.reply(&parcel.Refusal{Code: c.dropping, ID: f.ID})
		default:
			refusal.ID = f.ID
			c.reply(refusal)
		}
		if c.dropping = 0; !c.hello.Bulk { // In the bulk lane, small parcels pass a large one.
			c.upload = nil
		}
	case *parcel.Release:
		b.heed(f.ID, f.Receipt)
	case *parcel.Take:
		c.takeStock(b, f)
	case *parcel.Poll: // The shell answers.
		return !c.hello.Bulk
	default:
		return false
	}
	return true
}

// Answer sends the answer to a Poll, after a listing of all that the book has by then.
func (c *Conversation) Answer(f *parcel.Polled) { c.reply(f) }

func (c *Conversation) reply(f parcel.Frame) {
	c.replies, c.owed = append(c.replies, f), c.owed+cost(f)
}

// cost bounds the memory in replies to a caller that does not read them.
func cost(f parcel.Frame) int {
	switch f := f.(type) {
	case *parcel.Lacks:
		return max(1, len(f.Chunks))
	case *parcel.Stocked:
		return 1 + len(f.Parcels)/2
	case *parcel.Refusal:
		return 1 + (len(f.Chunks)+len(f.Bases))/16
	}
	return 1
}

// An Output is a frame to send. Unless its Place is zero, it must first be filled with the bytes from there.
type Output struct {
	Frame parcel.Frame
	Place Place
	head  bool
}

// Fill reports whether data is what was stored. If not, the frame says that the
// depot lacks it, and the shell reports the loss with Book.Move.
func (o *Output) Fill(data []byte) (sound bool) {
	if !o.Place.Holds(data) {
		return false
	} else if o.head {
		data = parcel.Head(data)
	}
	switch f := o.Frame.(type) {
	case *parcel.Chunk:
		f.Data = data
	case *parcel.Delivery:
		f.Data = data
	case *parcel.Deposit:
		f.Data = data
	}
	return true
}

// Next returns the next frames to send, which are none if the depot has nothing to say.
func (c *Conversation) Next(b *Book) []Output {
	if !c.open(b) {
		if c.last == nil || c.over {
			return nil
		}
		c.over = true
		return []Output{{Frame: c.last}}
	}
	switch {
	case c.lastPage != nil:
		page := c.lastPage
		c.lastPage = nil
		return []Output{{Frame: page}}
	case c.owesListing(b):
		first := !c.listed
		out, page := c.offerAhead(b), c.list(b)
		if first && c.listed && c.hello.Eager && !c.keeper && len(c.wanted) == 0 {
			if coming := c.foresee(b); coming != nil {
				c.lastPage = page
				return []Output{{Frame: coming}}
			}
		}
		return append(out, Output{Frame: page})
	case len(c.replies) > 0:
		f := c.replies[0]
		c.replies[0], c.replies, c.owed = nil, c.replies[1:], c.owed-cost(f)
		return []Output{{Frame: f}}
	case len(c.wanted) > 0:
		w := c.wanted[0]
		if c.wanted = c.wanted[1:]; len(c.wanted) == 0 {
			c.wanted = nil
		}
		return c.answer(b, w)
	}
	return nil
}

func (c *Conversation) owesListing(b *Book) bool {
	if c.keeper {
		return !c.listed
	}
	return !c.hello.Bulk && (!c.listed || c.paging || c.seq != b.seq || c.quota != b.quota || c.inventories != b.Inventories || c.partial != b.Partial || c.short != b.Short)
}

func (c *Conversation) list(b *Book) *parcel.Listing {
	l := &parcel.Listing{Quota: b.quota, Used: max(0, b.used-b.loose-b.stranded.bytes), Partial: b.Partial, Short: b.Short, Reset: b.floor > max(c.seq, c.resetAt)}
	if !c.listed && !c.paging {
		c.seq, l.Reset = c.hello.Cursor.Seq, !b.remembers(c.hello.Cursor)
		c.listedFrom = c.seq
	}
	if l.Reset {
		c.seq, c.resetAt, c.listedFrom = 0, b.seq, 0
	}
	b.changed.Ascend(c.seq+1, func(seq uint64, e *entry) bool {
		if l.More = len(l.Entries) == pageEntries; l.More {
			return false
		}
		c.seq = seq
		if hidden := e.marks.Inventory && (!c.keeper || c.Before5); !hidden && (!e.cleared || seq > c.resetAt || c.keeper) {
			l.Entries = append(l.Entries, e.listed())
		}
		return true
	})
	c.inventories = b.Inventories
	if c.paging, c.quota, c.partial, c.short = l.More, b.quota, b.Partial, b.Short; !l.More {
		c.listed, c.seq = true, b.seq
	}
	l.Cursor = b.cursor(c.seq)
	if c.Before5 {
		// It takes all that has no receipt for room that it cannot have, and tries another keeper only if it is refused within the quota.
		l.Used, l.Quota = max(0, l.Used-b.unsigned), max(l.Quota, b.Elsewhere)
	} else if !c.keeper && !l.More {
		l.Rooms, l.Inventories = b.rooms(c.device), b.ownInventories(c.device)
	}
	return l
}

func (c *Conversation) answer(b *Book, w want) (out []Output) {
	if w.chunk {
		return []Output{b.chunkOutput(w.id)}
	}
	e := b.parcels[w.id]
	if e == nil {
		e = &entry{id: w.id}
	}
	if c.keeper {
		for _, chunk := range e.chunks {
			if !c.hello.Bulk && e.size <= tinyParcel && (c.Before5 || !b.marks.has(chunk.id)) {
				out = append(out, b.chunkOutput(chunk.id))
			}
		}
		s := e.sealed()
		if c.hello.Bulk && !c.Before5 {
			b.sortByPlace(s.Chunks)
		}
		for _, f := range s.Frames() {
			out = append(out, Output{Frame: f})
		}
		out[len(out)-1].Place = e.place
		return out
	} else if h := c.opener(b, e); h != nil {
		return []Output{{Frame: &parcel.Delivery{ID: e.id, Slip: h.slip()}, Place: e.place, head: w.head}}
	} else if !c.Before5 && !e.gone && e.hosts(c.device) { // It may have been given the key.
		return []Output{{Frame: &parcel.Delivery{ID: e.id}, Place: e.place, head: w.head}}
	}
	return []Output{{Frame: &parcel.Delivery{ID: e.id}}}
}

// chunkOutput reads no mark. Each is stored once, so it may lie in a store that fails while its parcel is in the home.
func (b *Book) chunkOutput(id content.ChunkID) Output {
	o := Output{Frame: &parcel.Chunk{ID: id, Data: b.marks.data[id]}}
	if held := b.chunks[id]; held != nil && !b.marks.has(id) {
		o.Place = held.place
	}
	return o
}

func (e *entry) list() []content.ChunkID {
	ids := make([]content.ChunkID, len(e.chunks))
	for i, c := range e.chunks {
		ids[i] = c.id
	}
	return ids
}

// sealed returns all of a parcel but its bytes.
func (e *entry) sealed() *parcel.Sealed {
	s := &parcel.Sealed{ID: e.id, Chunks: e.list(), Slips: make([]parcel.Slip, 0, len(e.holders))}
	for i := range e.holders {
		if h := &e.holders[i]; h.capsule != nil {
			s.Slips = append(s.Slips, h.slip())
		}
	}
	return s
}
