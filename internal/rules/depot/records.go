package depot

import (
	"encoding/binary"
	"fmt"
	"math"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// Pages are a book's stored form, or what has been added to it. Pages that are put end to end are Pages too.
type Pages struct {
	Records []byte
	Slips   []byte // never to leave the hub's home
}

// Append adds later pages.
func (p *Pages) Append(later Pages) {
	p.Records, p.Slips = append(p.Records, later.Records...), append(p.Slips, later.Slips...)
}

// Join puts some end to end, in new memory.
func Join(all []Pages) Pages {
	var records, slips int
	for _, p := range all {
		records, slips = records+len(p.Records), slips+len(p.Slips)
	}
	joined := Pages{make([]byte, 0, records), make([]byte, 0, slips)}
	for _, p := range all {
		joined.Append(p)
	}
	return joined
}

// Size returns the number of bytes.
func (p Pages) Size() int { return len(p.Records) + len(p.Slips) }

// Changes is what a shell must store, and the Places that the book has ceased to use.
type Changes struct {
	Pages
	Freed []Place
}

// Changes returns those since it was last called.
func (b *Book) Changes() Changes {
	changes := b.changes
	b.changes = Changes{}
	return changes
}

const (
	recordRuns = 1 + iota
	recordChunk
	recordParcel
	recordState
	recordForgotten
)

func (b *Book) recordRuns() {
	r := binary.AppendUvarint(append(b.changes.Records, recordRuns), b.floor)
	b.changes.Records = compact.AppendList(r, b.runs, func(r []byte, c parcel.Cursor) []byte {
		return binary.AppendUvarint(binary.BigEndian.AppendUint64(r, c.Run), c.Seq)
	})
}

func (b *Book) recordChunk(c *chunk) {
	b.changes.Records = binary.AppendVarint(appendPlace(b.begin(recordChunk, c.id), c.place), c.time)
}

func (b *Book) recordParcel(e *entry) {
	r := append(b.begin(recordParcel, e.id), e.depositor[:]...)
	r = compact.AppendFlags(binary.AppendVarint(binary.AppendVarint(r, e.time), e.size), e.note)
	r = compact.AppendList(r, e.holders, func(r []byte, h holder) []byte { return append(append(r, h.Device[:]...), h.KEM[:]...) })
	r = compact.AppendList(r, e.chunks, func(r []byte, c *chunk) []byte { return append(r, c.id[:]...) })
	b.changes.Records = compact.AppendList(r, e.bases, func(r []byte, base *entry) []byte { return append(r, base.id[:]...) })
}

func (b *Book) recordState(e *entry) {
	r := binary.AppendVarint(binary.AppendUvarint(b.begin(recordState, e.id), e.seq), e.touched)
	r = compact.AppendFlags(appendPlace(r, e.place), e.gone, e.cleared, e.damaged)
	for i := range e.holders {
		h := &e.holders[i]
		if r = append(compact.AppendFlags(r, h.removed, h.excused), byte(h.receipt.Verdict)); h.receipt.Verdict != 0 {
			r = append(r, h.receipt.Signature[:]...)
		}
	}
	b.changes.Records = r
}

func (b *Book) recordForgotten(e *entry) { b.changes.Records = b.begin(recordForgotten, e.id) }

func (b *Book) begin(kind byte, id [32]byte) []byte {
	return append(append(b.changes.Records, kind), id[:]...)
}

// missedBit is in no pack's id.
const missedBit = 1 << 63

func appendPlace(r []byte, p Place) []byte {
	if p.Missed {
		p.Pack |= missedBit
	}
	r = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(r, p.Pack), uint64(p.Offset)), uint64(p.Size))
	return binary.AppendUvarint(r, uint64(p.Sum))
}

func readPlace(r *compact.Reader) Place {
	pack := r.Uvarint()
	return Place{pack &^ missedBit, uint32(r.UpTo(math.MaxUint32)), uint32(r.UpTo(parcel.MaxFrame)), uint32(r.UpTo(math.MaxUint32)), pack&missedBit != 0}
}

// Snapshot returns pages that can take the place of all earlier ones.
func (b *Book) Snapshot() Pages {
	pending := b.Changes()
	defer func() { b.changes = pending }()
	b.recordRuns()
	for _, c := range b.sortedChunks(func(*chunk) bool { return true }) {
		b.recordChunk(c)
	}
	written := map[*capsule]bool{}
	for _, e := range b.basesFirst() {
		b.recordParcel(e)
		b.recordState(e)
		for i := range e.holders {
			if h := &e.holders[i]; h.capsule != nil {
				b.changes.Slips = appendSlip(b.changes.Slips, e, h, !written[h.capsule])
				written[h.capsule] = true
			}
		}
		for _, g := range e.guests {
			b.changes.Slips = appendGuest(b.changes.Slips, e, g)
		}
	}
	return b.changes.Pages
}

// Load is NewBook for one that has been stored. The result does not alias the pages.
func Load(run uint64, p Pages) (*Book, error) {
	b, r := NewBook(run), compact.NewReader(p.Records)
	for r.More() {
		b.replay(r)
	}
	if r.Finish() != nil || b.changed.Len() != len(b.parcels) {
		return nil, fmt.Errorf("a depot's book: %w", compact.ErrMalformed)
	}
	b.recount(p.Slips)
	return b, nil
}

// recount works out what the records that have been replayed do not say.
func (b *Book) recount(slips []byte) {
	b.seq = b.floor
	for _, e := range b.changed.Scan {
		b.marks.read(e, e.list())
		e.room = b.roomOf(e)
		b.count(e)
		b.reckon(e)
		b.seq, b.used, b.damaged = max(b.seq, e.seq), b.used+e.place.held(), b.damaged || e.damaged
		if e.note && !e.gone {
			b.notes = append(b.notes, e)
		}
	}
	for id, c := range b.chunks {
		if b.used, b.loose = b.used+c.place.held(), b.loose+c.place.held(); c.place.lost() && c.users == 0 {
			delete(b.chunks, id)
			b.weight -= chunkWeight
		} else if c.users == 0 {
			c.loosen(b.unknown())
		}
	}
	b.loadSlips(slips)
	for _, e := range b.changed.Scan {
		b.rank(e)
	}
}

func (b *Book) replay(r *compact.Reader) {
	kind := r.Byte()
	if kind == recordRuns {
		b.floor = r.Uvarint()
		b.runs = compact.ReadList(r, func(r *compact.Reader) parcel.Cursor { return parcel.Cursor{Run: r.Uint64(), Seq: r.Uvarint()} })
		return
	}
	id := parcel.ID(r.Fixed(32))
	switch e := b.parcels[id]; {
	case kind == recordChunk:
		c := b.chunk(content.ChunkID(id))
		c.place, c.time = readPlace(r), r.Varint()
	case kind == recordParcel:
		if e != nil {
			b.changed.Delete(e.seq)
		}
		b.parcels[id] = b.readParcel(r, id)
	case kind == recordState && e != nil:
		b.changed.Delete(e.seq)
		e.readState(r)
		b.changed.Set(e.seq, e)
	case kind == recordForgotten && e != nil:
		b.forget(e)
	default:
		r.Fail()
	}
}

func (b *Book) readParcel(r *compact.Reader, id parcel.ID) *entry {
	e := &entry{id: id, depositor: circle.DeviceID(r.Fixed(32)), time: r.Varint(), size: r.Varint(), room: b.shared}
	r.Flags(&e.note)
	e.holders = make([]holder, r.UpTo(parcel.MaxRecipients))
	for i := range e.holders {
		e.holders[i].Tenure = cell(r.Fixed(tenureSize)).tenure()
	}
	e.chunks = compact.ReadList(r, func(r *compact.Reader) *chunk { return b.chunk(content.ChunkID(r.Fixed(32))) })
	for _, id := range compact.ReadList(r, func(r *compact.Reader) parcel.ID { return parcel.ID(r.Fixed(32)) }) {
		if base := b.parcels[id]; base != nil {
			e.bases = append(e.bases, base)
		} else { // Its record is lost. A chunk that nobody has stands for those that it listed.
			e.chunks = append(e.chunks, b.chunk(content.ChunkID(id)))
		}
	}
	return e
}

func (e *entry) readState(r *compact.Reader) {
	e.seq, e.touched, e.place = r.Uvarint(), r.Varint(), readPlace(r)
	if r.Flags(&e.gone, &e.cleared, &e.damaged); e.cleared {
		e.chunks, e.bases = nil, nil
	}
	for i := range e.holders {
		h := &e.holders[i]
		r.Flags(&h.removed, &h.excused)
		h.receipt = parcel.Receipt{}
		if v := parcel.Verdict(r.UpTo(uint64(parcel.Discarded))); v != 0 {
			h.receipt = parcel.Receipt{Device: h.Device, Verdict: v, Signature: [64]byte(r.Fixed(64))}
		}
	}
}
