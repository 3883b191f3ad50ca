package depot

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// An Input is a frame whose hash or signature has been checked, which needs no Book.
type Input struct {
	Frame  parcel.Frame   // nil if it is malformed
	parcel *parcel.Parcel // nil if it is unsound
}

// Read parses and checks the next frame of a conversation. The result aliases b.
func Read(codec *parcel.Codec, b []byte) Input {
	frame, _ := codec.Parse(b) // A nil frame is refused.
	switch f := frame.(type) {
	case *parcel.Chunk:
		if len(f.Data) > 0 && content.HashChunk(f.Data) != f.ID {
			return Input{}
		}
	case *parcel.Deposit:
		p, err := parcel.Parse(f.Data)
		if err == nil && p.ID == f.ID && p.Whole() && !slices.ContainsFunc(f.Slips, func(s parcel.Slip) bool { return !p.Issued(s) }) {
			return Input{Frame: f, parcel: p}
		}
	}
	return Input{Frame: frame}
}

func (b *Book) wants(c *parcel.Chunk, after int, u *upload) bool {
	return len(c.Data) > int(parcel.MaxMark) && b.lacks(c.ID) && b.room(after+len(c.Data), true, u) == 0
}

// Enter takes a chunk that has been stored. Chunks belong to no epoch.
func (b *Book) Enter(id content.ChunkID, place Place) {
	c := b.chunk(id)
	c.time = b.now
	b.placeChunk(c, place)
	if c.users == 0 && len(c.claims) == 0 {
		c.fresh = true
		c.loosen(b.unknown())
	}
	b.recordChunk(c)
}

func (b *Book) lacks(id content.ChunkID) bool {
	return b.chunks[id] == nil || b.chunks[id].place.lost()
}

// offer returns the chunks that are not here, and keeps the others from expiring.
func (b *Book) offer(ids ...content.ChunkID) (lacking []content.ChunkID) {
	for _, id := range ids {
		if c := b.chunks[id]; b.lacks(id) {
			lacking = append(lacking, id)
		} else if c.users == 0 && b.past(c.time, offerEvery) {
			c.time = b.now
			b.recordChunk(c)
		}
	}
	return lacking
}

func (b *Book) addChunk(f *parcel.Chunk, bulk bool, u *upload, put Put) parcel.Code {
	defer b.adopt(u, f.ID)
	if len(f.Data) == 0 || b.marks.has(f.ID) || b.offer(f.ID) == nil {
		return 0
	} else if code := b.room(len(f.Data), bulk, u); code != 0 {
		return code
	}
	place := put(f.Data)
	if place.lost() {
		return parcel.Full
	}
	b.Enter(f.ID, place)
	return 0
}

// chunk returns the book's chunk of that id, which is a lost one if it is new.
func (b *Book) chunk(id content.ChunkID) *chunk {
	c := b.chunks[id]
	if c == nil {
		c = &chunk{id: id}
		b.chunks[id] = c
		b.weight += chunkWeight
	}
	return c
}

// An arrival is a parcel with its whole list.
type arrival struct {
	*parcel.Parcel // nil if it is unsound
	parcel.Deposit
	tooLarge bool
	time     int64
	receipts []parcel.Receipt
	baseOnly bool // it has no slips, and is wanted for its chunks
	// deposited says that it comes from another keeper.
	deposited bool
}

// A gatherer puts together the frames of one parcel after another.
type gatherer struct {
	list     []content.ChunkID
	overflow bool
}

func (g *gatherer) add(b *Book, ids []content.ChunkID) {
	if g.overflow = g.overflow || int64(len(g.list)) > b.maxWeight()/chunkWeight; !g.overflow {
		g.list = append(g.list, ids...)
	}
}

// finish follows the adding of the Deposit's own part of the list.
func (g *gatherer) finish(b *Book, f *parcel.Deposit, p *parcel.Parcel) *arrival {
	a := &arrival{Deposit: *f, tooLarge: g.overflow || p == nil && len(f.Data) > parcel.MaxBody}
	if a.Chunks = g.list; p != nil && p.Circle == b.log.ID() && p.Lists(g.list) {
		a.Parcel = p
	}
	*g = gatherer{}
	return a
}

func (a *arrival) slip(to circle.DeviceID) int {
	return slices.IndexFunc(a.Slips, func(s parcel.Slip) bool { return s.To == to })
}

// deposit takes a parcel from the member that has just sealed it.
func (b *Book) deposit(from circle.DeviceID, a *arrival, put Put) *parcel.Refusal {
	stranger := func(r parcel.Recipient) bool {
		d, _ := b.log.Device(r.Device)
		return d.State != circle.Member && !b.log.Serves(d.ID) || parcel.SumKEM(d.KEM) != r.KEM
	}
	switch {
	case a.tooLarge:
		return &parcel.Refusal{Code: parcel.TooLarge}
	case a.Parcel == nil || a.Depositor != from || !slices.Equal(a.Heads, b.log.Heads()) || slices.ContainsFunc(a.Recipients, stranger):
		return &parcel.Refusal{Code: parcel.Bad}
	}
	// Keepers' clocks differ, and a parcel must count as later than those that it builds on or replaces.
	b.latest = max(b.now, b.latest+1)
	a.time = b.latest
	for _, id := range a.Bases {
		if base := b.parcels[id]; base != nil {
			a.time = max(a.time, base.time+1)
		}
	}
	for _, note := range b.notes {
		if note.depositor == from && a.IsNote() {
			a.time = max(a.time, note.time+1)
		}
	}
	return b.admit(a, put)
}

// admit takes a sound parcel, or mends the one that is here. It changes nothing that is listed if it refuses.
func (b *Book) admit(a *arrival, put Put) *parcel.Refusal {
	e := &entry{id: a.Parcel.ID, depositor: a.Depositor, time: a.time, note: a.IsNote(), gone: true}
	e.holders = make([]holder, 0, len(a.Recipients))
	removed := b.log.RemovedSince(a.Heads)
	for _, r := range a.Recipients {
		h := holder{Tenure: Tenure{r.Device, r.KEM}}
		h.removed = b.isRemoved(h.Tenure, removed)
		if !h.removed && !b.log.Live(r.Device) && !b.isStandby(r.Device) {
			return &parcel.Refusal{Code: parcel.Bad}
		} else if !h.removed && !a.baseOnly && !e.note && a.slip(r.Device) < 0 {
			return &parcel.Refusal{Code: parcel.Bad}
		}
		e.holders = append(e.holders, h)
	}
	marks := b.marks.read(e, a.Chunks)
	a.baseOnly = a.baseOnly && !e.marks.Inventory
	if !b.wellAddressed(e) || !b.wellLinked(e, a) || e.marks.Alone && !a.deposited && len(b.log.Members()) > 1 {
		return &parcel.Refusal{Code: parcel.Bad}
	} else if old := b.parcels[e.id]; old == nil || old.place.lost() {
		if code := b.makeRoom(e, a, len(marks) > 0); code != 0 {
			return &parcel.Refusal{Code: code}
		}
	}
	if refusal := b.missing(a); refusal != nil {
		return refusal
	} else if !b.storeMarks(marks, put) {
		return &parcel.Refusal{Code: parcel.Full}
	}
	old := b.parcels[e.id]
	if old != nil && !old.cleared {
		e = old
	}
	if e.place.lost() {
		b.placeParcel(e, put(a.Data))
	}
	if e.place.lost() {
		return &parcel.Refusal{Code: parcel.Full}
	}
	b.changes.Records = slices.Grow(b.changes.Records, 256+64*len(e.holders))
	b.changes.Slips = slices.Grow(b.changes.Slips, cellSize*len(a.Slips))
	if e != old {
		b.add(e, old, a)
	}
	b.address(e, a)
	b.assess()
	return nil
}

// makeRoom says why a parcel that is not here does not fit, or returns zero.
func (b *Book) makeRoom(e *entry, a *arrival, marked bool) parcel.Code {
	if e.marks.Inventory {
		return b.roomForInventory(e, a)
	} else if !e.note {
		said := &parcel.Entry{Depositor: e.depositor, Marks: e.marks, Receipts: a.receipts, Slips: make([]circle.DeviceID, 0, len(e.holders))}
		for i := range e.holders {
			if h := &e.holders[i]; !h.removed {
				said.Slips = append(said.Slips, h.Device)
			}
		}
		return b.roomFor(a, &upload{said: said, marked: marked, deposited: a.deposited})
	}
	switch { // Notes are few, and must pass a full depot, or no member would hear what the others have.
	case b.quota == 0 && !a.deposited:
		return parcel.Off
	case b.ordinaryWeight() > 2*weightFor(b.quota) && (!a.deposited || b.ordinaryWeight() > weightFor(DefaultQuota)):
		return parcel.Full
	}
	return 0
}

// absent is offer for a parcel's list, whose marks the depot can make itself.
func (b *Book) absent(list []content.ChunkID) []content.ChunkID {
	return slices.DeleteFunc(b.offer(list...), b.marks.has)
}

func (b *Book) missing(a *arrival) *parcel.Refusal {
	r := &parcel.Refusal{Code: parcel.Missing, Chunks: b.absent(a.Chunks), Bases: b.missingBases(a)}
	r.Chunks = r.Chunks[:min(len(r.Chunks), parcel.MaxIDs)]
	if len(r.Chunks)+len(r.Bases) == 0 {
		return nil
	}
	r.Chunks = slices.Clone(r.Chunks) // The refusal may wait, and must not hold the whole list.
	return r
}

func (b *Book) missingBases(a *arrival) []parcel.ID {
	return slices.DeleteFunc(slices.Clone(a.Bases), func(id parcel.ID) bool {
		base := b.parcels[id]
		return base != nil && !base.cleared && !base.damaged
	})
}

// add enters an entry, in place of any that has been cleared.
func (b *Book) add(e, old *entry, a *arrival) {
	if old != nil {
		e.holders, e.guests, e.seq = old.holders, old.guests, old.seq
		b.weight -= old.weight()
	}
	e.room, e.size = b.roomOf(e), int64(len(a.Data))
	e.chunks = make([]*chunk, len(a.Chunks))
	for i, id := range a.Chunks {
		e.chunks[i] = b.chunks[id]
		e.size += int64(e.chunks[i].place.Size)
	}
	for _, id := range a.Bases {
		e.bases = append(e.bases, b.parcels[id])
	}
	b.parcels[e.id] = e
	b.count(e)
	b.recordParcel(e)
}

func (b *Book) count(e *entry) {
	b.use(e, 1)
	b.weight += e.weight()
	b.callers.hear(e)
	if e.marks.Inventory {
		b.stock(e)
	}
}

func (b *Book) use(e *entry, more int) {
	for _, c := range e.chunks {
		b.useChunk(c, more)
	}
	for _, base := range e.bases {
		base.users += more
	}
}

// address gives an entry the slips that came with it.
func (b *Book) address(e *entry, a *arrival) {
	if a.baseOnly {
		b.settle(e)
		return
	}
	for i := range e.holders {
		if h, at := &e.holders[i], a.slip(e.holders[i].Device); at >= 0 && h.capsule == nil && !h.removed && !e.excuses(h) {
			b.addSlip(e, h, a.Slips[at])
		}
	}
	b.noteStandbys(e)
	if e.gone && e.note {
		b.replaceNotes(e)
	}
	e.gone = false
	b.settle(e)
}
