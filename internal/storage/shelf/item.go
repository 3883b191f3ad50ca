package shelf

import (
	"crypto/hpke"
	"errors"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// Item is an envelope, with its header read and its content key.
type Item struct {
	Envelope envelope.Envelope
	Header   causal.Signed
	Key      content.Key
	// Covered says that a checkpoint let it in, so it counts only beside that.
	Covered bool
	// Proven is set only by format 2, where it took effect without its content.
	Proven bool
	// Received says that a peer sent it, so that missing content is no torn write.
	Received bool
	// Borrowed says, unless it was Received, that it was written here with content that was not.
	Borrowed bool
	// Firm says that it was known to be synced when it was stored.
	Firm bool

	loc store.Loc
}

func (it *Item) append(b []byte) []byte {
	return store.AppendRecord(b, store.KindEnvelope, func(b []byte) []byte {
		return it.Envelope.Append(compact.AppendFlags(b, it.Covered, it.Proven, it.Received, it.Borrowed, it.Firm))
	})
}

func (it *Item) parse(id circle.ID, payload []byte) error {
	r := compact.NewReader(payload)
	r.Flags(&it.Covered, &it.Proven, &it.Received, &it.Borrowed, &it.Firm)
	return it.Read(id, r.Rest())
}

// Read fills the item's envelope and header from encoded bytes, which it aliases.
func (it *Item) Read(id circle.ID, encoded []byte) (err error) {
	if it.Envelope, err = envelope.Parse(encoded); err != nil {
		return err
	}
	if it.Envelope.IsStub() {
		it.Envelope = it.Envelope.Stub()
	}
	return it.Envelope.ReadHeader(id, &it.Header)
}

// Unwrap sets the item's key, unless it is a stub.
func (it *Item) Unwrap(opener *envelope.Opener) (err error) {
	if it.Envelope.IsStub() {
		return nil
	} else if opener == nil {
		return errors.New("an envelope has no wrap table")
	}
	it.Key, err = opener.Unwrap(it.Header.ID, it.Envelope.Wraps)
	return err
}

// appendSet appends a record of some dots, unless there are none.
func appendSet(b []byte, kind store.Kind, dots causal.Set) []byte {
	if len(dots) == 0 {
		return b
	}
	return store.AppendRecord(b, kind, func(b []byte) []byte { return causal.AppendSet(b, dots) })
}

// AppendTable starts a segment. The table is written twice, since every
// envelope in the file depends on it.
func AppendTable(b []byte, w *envelope.Wrapper) []byte {
	for range 2 {
		b = store.AppendRecord(b, store.KindTable, func(b []byte) []byte { return append(b, w.Signed...) })
	}
	return b
}

// peekTable reads a segment's table, and does not check its signature.
func peekTable(data []byte) (envelope.Table, bool) {
	for record := range store.Records(data) {
		return envelope.PeekTable(record.Payload), record.Kind == store.KindTable
	}
	return envelope.Table{}, false
}

// OpenTable returns a segment's table, or nil if both copies are damaged, and an
// opener for each of the keys.
func OpenTable(data []byte, kems ...hpke.PrivateKey) (*envelope.Table, []*envelope.Opener, error) {
	for record := range store.Records(data) {
		if record.Kind != store.KindTable {
			break
		}
		table, err := envelope.ParseTable(slices.Clone(record.Payload))
		if errors.Is(err, envelope.ErrNewerFormat) {
			return nil, nil, err
		} else if err != nil {
			continue
		}
		var openers []*envelope.Opener
		for _, kem := range kems {
			if opener, err := table.Opener(table.Sender, kem); err == nil {
				openers = append(openers, opener)
			}
		}
		return table, openers, nil
	}
	return nil, nil, nil
}

// Contents is what a segment holds.
type Contents struct {
	Table *envelope.Table // nil if it is unreadable
	Items []Item
	// Marks has the versions that its marks call durable here, and Firm those that they call firm.
	Marks, Firm causal.Set
	// Flawed says that some bytes are no intact record, or an envelope does not open.
	Flawed bool

	opener  *envelope.Opener
	openers []*envelope.Opener
}

// Parse reads a segment, but not yet the keys of its envelopes. It checks no
// version's signature: only this device can make a wrap that opens under its own
// signed table, and the wrap covers the id.
func Parse(num uint32, data []byte, kems ...hpke.PrivateKey) (c *Contents, err error) {
	c = &Contents{Items: make([]Item, 0, len(data)/usualRecord)}
	if c.Table, c.openers, err = OpenTable(data, kems...); c.Table == nil {
		c.Marks, c.Flawed = marksIn(data), len(data) > 0
		return c, err
	} else if len(c.openers) > 0 {
		c.opener = c.openers[0]
	}
	intact := 0
	for record := range store.Records(data) {
		switch intact += int(record.Len); record.Kind {
		case store.KindMark:
			c.Marks.AddAll(causal.ReadSet(compact.NewReader(record.Payload)))
		case store.KindFirm:
			c.Firm.AddAll(causal.ReadSet(compact.NewReader(record.Payload)))
		case store.KindEnvelope:
			it := Item{loc: store.Loc{File: num, Off: record.Off, Len: record.Len}}
			if err := it.parse(c.Table.Circle, record.Payload); errors.Is(err, envelope.ErrNewerFormat) {
				return nil, err
			} else if c.Flawed = c.Flawed || err != nil; err == nil {
				c.Items = append(c.Items, it)
			}
		}
	}
	c.Flawed = c.Flawed || intact != len(data)
	return c, nil
}

// marksIn is for a segment whose table is unreadable. Its marks are all that says what it had.
func marksIn(data []byte) (dots causal.Set) {
	for record := range store.Records(data) {
		if record.Kind == store.KindMark {
			dots.AddAll(causal.ReadSet(compact.NewReader(record.Payload)))
		}
	}
	return dots
}

// Unwrap sets the key of each item, and drops those that do not open.
func (c *Contents) Unwrap() {
	kept := c.Items[:0]
	for i := range c.Items {
		it := &c.Items[i]
		if it.Envelope.IsStub() || slices.ContainsFunc(c.openers, func(o *envelope.Opener) bool { return it.Unwrap(o) == nil }) {
			kept = append(kept, *it)
		}
	}
	c.Items, c.Flawed = kept, c.Flawed || len(kept) < len(c.Items)
}

// Dots returns the dots of the items, and of those among them that have a body or
// need none.
func (c *Contents) Dots() (all, full causal.Set) {
	for i := range c.Items {
		it := &c.Items[i]
		if all.Add(it.Header.Dot); it.Header.Strike || !it.Envelope.IsStub() {
			full.Add(it.Header.Dot)
		}
	}
	return all, full
}
