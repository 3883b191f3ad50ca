package parcel

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

// A Frame is a pointer to one of the types in frame.go, or to Take or Stocked.
type Frame interface {
	append(b []byte, sent *capsules) []byte
}

const (
	kindHello = 1 + iota
	kindListing
	kindAsk
	kindLacks
	kindChunk
	kindList
	kindDeposit
	kindHeld
	kindGet
	kindDelivery
	kindRelease
	kindRefusal
	kindVisit
	kindDone
	kindPoll
	kindPolled
	kindComing
	kindTake
	kindStocked
)

// A Codec is one end of one conversation. It sends a capsule once and then
// refers to it, so each frame that it encodes must be parsed, in order. The zero
// Codec is ready. One goroutine may call Append while another calls Parse.
type Codec struct {
	// Before5 leaves out what a peer of protocol 4 could not parse.
	Before5 bool

	sent, got capsules
}

// Append appends a frame's bytes to b.
func (c *Codec) Append(b []byte, f Frame) []byte {
	b = f.append(b, &c.sent)
	if l, ok := f.(*Listing); ok && !c.Before5 {
		b = l.appendFields(b)
	}
	return b
}

// Parse decodes a frame, whose Data aliases b. It checks no hash or signature.
func (c *Codec) Parse(b []byte) (Frame, error) {
	r := compact.NewReader(b)
	f := c.read(r)
	if f == nil || r.Finish() != nil || len(b) > MaxFrame {
		return nil, fmt.Errorf("depot frame: %w", compact.ErrMalformed)
	}
	return f, nil
}

// IsChunk reports whether Parse, unless it fails, makes a *Chunk of a frame.
func IsChunk(frame []byte) bool { return len(frame) > 0 && frame[0] == kindChunk }

// Brings reports whether a frame is part of a deposit, and whether more of that must follow.
func Brings(frame []byte) (part, more bool) {
	more = len(frame) > 0 && (frame[0] == kindChunk || frame[0] == kindList)
	return more || len(frame) > 0 && frame[0] == kindDeposit, more
}

func (c *Codec) read(r *compact.Reader) Frame {
	chunks := func() []content.ChunkID { return readIDs[content.ChunkID](r, MaxIDs) }
	switch r.Byte() {
	case kindHello:
		f := &Hello{Epoch: readID[circle.Epoch](r), Cursor: readCursor(r)}
		r.Flags(&f.Bulk, &f.Eager)
		return f
	case kindListing:
		f := &Listing{Cursor: readCursor(r), Quota: readSize(r), Used: readSize(r), Entries: readUpTo(r, MaxIDs, readEntry)}
		r.Flags(&f.Reset, &f.More, &f.Partial, &f.Short)
		f.readFields(r)
		return f
	case kindAsk:
		return &Ask{chunks()}
	case kindLacks:
		return &Lacks{chunks()}
	case kindChunk:
		return &Chunk{readID[content.ChunkID](r), r.BytesUpTo(content.MaxChunk)}
	case kindList:
		return &List{chunks()}
	case kindDeposit:
		return &Deposit{readID[ID](r), r.Bytes(), chunks(), readUpTo(r, MaxRecipients, c.got.readSlip)}
	case kindHeld:
		return &Held{readID[ID](r)}
	case kindGet:
		return &Get{readIDs[ID](r, MaxIDs), readIDs[ID](r, MaxIDs), chunks()}
	case kindDelivery:
		f := &Delivery{ID: readID[ID](r), Data: r.Bytes()}
		if len(f.Data) > 0 && r.More() {
			f.Slip = c.got.readSlip(r)
		}
		return f
	case kindRelease:
		return &Release{readID[ID](r), readReceipt(r)}
	case kindRefusal:
		return &Refusal{Code(r.Byte()), readID[ID](r), chunks(), readIDs[ID](r, MaxBases)}
	case kindVisit:
		f := &Visit{Circle: readID[circle.ID](r), Epoch: readID[circle.Epoch](r)}
		r.Flags(&f.Bulk, &f.Pull)
		return f
	case kindDone:
		return &Done{Code(r.Byte())}
	case kindComing:
		return &Coming{readIDs[ID](r, MaxIDs), r.UpTo(MaxIDs)}
	case kindTake:
		return &Take{readID[circle.DeviceID](r)}
	case kindStocked:
		return readStocked(r)
	case kindPoll:
		return &Poll{r.Uvarint()}
	case kindPolled:
		f := &Polled{Number: r.Uvarint()}
		r.Flags(&f.Short)
		return f
	}
	return nil
}

func (f *Hello) append(b []byte, _ *capsules) []byte {
	return compact.AppendFlags(appendCursor(appendID(append(b, kindHello), f.Epoch), f.Cursor), f.Bulk, f.Eager)
}

func (f *Listing) append(b []byte, _ *capsules) []byte {
	b = appendSize(appendSize(appendCursor(append(b, kindListing), f.Cursor), f.Quota), f.Used)
	return compact.AppendFlags(compact.AppendList(b, f.Entries, appendEntry), f.Reset, f.More, f.Partial, f.Short)
}

func (f *Ask) append(b []byte, _ *capsules) []byte { return appendIDs(append(b, kindAsk), f.Chunks) }

func (f *Lacks) append(b []byte, _ *capsules) []byte {
	return appendIDs(append(b, kindLacks), f.Chunks)
}

func (f *Chunk) append(b []byte, _ *capsules) []byte {
	return compact.AppendBytes(appendID(append(b, kindChunk), f.ID), f.Data)
}

func (f *List) append(b []byte, _ *capsules) []byte { return appendIDs(append(b, kindList), f.Chunks) }

func (f *Deposit) append(b []byte, sent *capsules) []byte {
	b = compact.AppendBytes(appendID(append(b, kindDeposit), f.ID), f.Data)
	return compact.AppendList(appendIDs(b, f.Chunks), f.Slips, sent.appendSlip)
}

func (f *Held) append(b []byte, _ *capsules) []byte { return appendID(append(b, kindHeld), f.ID) }

func (f *Get) append(b []byte, _ *capsules) []byte {
	return appendIDs(appendIDs(appendIDs(append(b, kindGet), f.Heads), f.Parcels), f.Chunks)
}

func (f *Delivery) append(b []byte, sent *capsules) []byte {
	b = compact.AppendBytes(appendID(append(b, kindDelivery), f.ID), f.Data)
	if len(f.Data) == 0 || f.Slip.Capsule == nil {
		return b
	}
	return sent.appendSlip(b, f.Slip)
}

func (f *Release) append(b []byte, _ *capsules) []byte {
	return appendReceipt(appendID(append(b, kindRelease), f.ID), f.Receipt)
}

func (r *Refusal) append(b []byte, _ *capsules) []byte {
	return appendIDs(appendIDs(appendID(append(b, kindRefusal, byte(r.Code)), r.ID), r.Chunks), r.Bases)
}

func (f *Visit) append(b []byte, _ *capsules) []byte {
	return compact.AppendFlags(appendID(appendID(append(b, kindVisit), f.Circle), f.Epoch), f.Bulk, f.Pull)
}

func (f *Done) append(b []byte, _ *capsules) []byte { return append(b, kindDone, byte(f.Code)) }

func (f *Poll) append(b []byte, _ *capsules) []byte {
	return binary.AppendUvarint(append(b, kindPoll), f.Number)
}

func (f *Polled) append(b []byte, _ *capsules) []byte {
	return compact.AppendFlags(binary.AppendUvarint(append(b, kindPolled), f.Number), f.Short)
}

func (f *Coming) append(b []byte, _ *capsules) []byte {
	return binary.AppendUvarint(appendIDs(append(b, kindComing), f.Parcels), f.Chunks)
}

// capsules are those that have been sent in full, in one direction. It starts again when it is full.
type capsules []*Capsule

func (c *capsules) add(capsule *Capsule) {
	if len(*c) == MaxRecipients {
		*c = nil
	}
	*c = append(*c, capsule)
}

func (c *capsules) appendSlip(b []byte, s Slip) []byte {
	place := slices.IndexFunc(*c, func(sent *Capsule) bool { return *sent == *s.Capsule })
	b = append(append(appendID(b, s.To), s.Wrap[:]...), byte(place+1))
	if place >= 0 {
		return b
	}
	c.add(s.Capsule)
	return append(b, s.Capsule[:]...)
}

func (c *capsules) readSlip(r *compact.Reader) Slip {
	s := Slip{To: readID[circle.DeviceID](r), Wrap: [WrapSize]byte(r.Fixed(WrapSize))}
	if place := r.UpTo(uint64(len(*c))); place > 0 {
		s.Capsule = (*c)[place-1]
	} else {
		s.Capsule = new(Capsule(r.Fixed(CapsuleSize)))
		c.add(s.Capsule)
	}
	return s
}

func appendEntry(b []byte, e Entry) []byte {
	b = appendSize(binary.AppendVarint(appendID(appendID(b, e.ID), e.Depositor), e.Time), e.Size)
	b = compact.AppendList(appendIDs(b, e.Slips), e.Receipts, appendReceipt)
	return compact.AppendFlags(b, e.Note, e.Left, e.Gone, e.Base, e.Damaged)
}

func readEntry(r *compact.Reader) Entry {
	e := Entry{
		ID: readID[ID](r), Depositor: readID[circle.DeviceID](r), Time: r.Varint(), Size: readSize(r),
		Slips: readIDs[circle.DeviceID](r, MaxRecipients), Receipts: readUpTo(r, MaxRecipients, readReceipt),
	}
	r.Flags(&e.Note, &e.Left, &e.Gone, &e.Base, &e.Damaged)
	return e
}

func appendCursor(b []byte, c Cursor) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, c.Run), c.Seq)
}

func readCursor(r *compact.Reader) Cursor { return Cursor{r.Uint64(), r.Uvarint()} }

func appendSize(b []byte, n int64) []byte { return binary.AppendUvarint(b, uint64(n)) }

func readSize(r *compact.Reader) int64 { return int64(r.UpTo(math.MaxInt64)) }

func appendID[T ~[32]byte](b []byte, id T) []byte { return append(b, id[:]...) }

func readID[T ~[32]byte](r *compact.Reader) T { return T(r.Fixed(32)) }

func appendIDs[T ~[32]byte](b []byte, ids []T) []byte { return compact.AppendList(b, ids, appendID) }

func readIDs[T ~[32]byte](r *compact.Reader, limit uint64) []T { return readUpTo(r, limit, readID[T]) }

func readUpTo[T any](r *compact.Reader, limit uint64, read func(*compact.Reader) T) (items []T) {
	for n := r.UpTo(limit); n > 0 && r.OK(); n-- {
		items = append(items, read(r))
	}
	return items
}
