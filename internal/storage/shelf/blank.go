package shelf

import (
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// A Blanking destroys the wraps that one segment has for removed devices, where they lie. It is for a disk
// with no room for a Rewrite, which is still due afterwards. Only End needs the use of the Shelf.
type Blanking struct {
	shelf   *Shelf
	segment *segment
	log     *circle.Log
	whole   bool
}

// PlanBlanking returns the next that is due in a log's epoch, or nil.
func (s *Shelf) PlanBlanking(log *circle.Log) *Blanking {
	for _, g := range s.segments {
		if g.epoch != log.Epoch() && g.tried != log.Epoch() {
			return &Blanking{shelf: s, segment: g, log: log}
		}
	}
	return nil
}

// Write is durable when it returns. All of the segment must have been committed.
func (b *Blanking) Write() error {
	index, g := b.shelf.cfg.Index, b.segment
	data, err := index.ReadSegment(g.num, nil)
	if err != nil {
		return err
	}
	c, err := Parse(g.num, data)
	if err != nil {
		return err
	}
	var wraps []store.Range
	for i := range c.Items {
		it := &c.Items[i]
		if len(it.Envelope.Wraps) != len(c.Table.Recipients)*envelope.WrapSize {
			continue // A stub has none.
		}
		first := int(it.loc.Off+it.loc.Len) - len(it.Envelope.Wraps)
		for n, id := range c.Table.Recipients {
			if !b.log.Live(id) && id != c.Table.Sender {
				wraps = append(wraps, store.Range{Off: first + n*envelope.WrapSize, Len: envelope.WrapSize})
			}
		}
	}
	if b.whole = !c.Flawed; len(wraps) == 0 { // Bytes that are no record may hold wraps too.
		return nil
	}
	return index.Blank(g.num, data, wraps, &g.file)
}

// End follows a Write that has succeeded.
func (b *Blanking) End() {
	if b.segment.tried = b.log.Epoch(); b.whole {
		b.segment.blanked = b.log.Epoch()
	}
}

// Blanked reports whether what was stored under a number has no wrap left for a device that is no member
// in an epoch, though its table names one.
func (s *Shelf) Blanked(num uint32, epoch circle.Epoch) bool {
	g := s.find(num)
	return g != nil && g.blanked == epoch
}
