package shelf

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/store"
)

// maxLocated bounds the finished segments whose atlases are kept.
const maxLocated = 8

// An atlas says where a segment's envelopes lie, and how to open them.
type atlas struct {
	table  *envelope.Table
	opener *envelope.Opener
	places map[causal.Dot]store.Loc
}

// A Place is the segment that has what was stored under some number.
type Place struct {
	shelf   *Shelf
	segment *segment
}

// Place returns where to read what was stored under a number.
func (s *Shelf) Place(num uint32) Place { return Place{s, s.find(num)} }

// Read returns a stored envelope with its key, and the table that it is wrapped
// under. The error is store.ErrDamaged if it is not there.
func (s *Shelf) Read(num uint32, d causal.Dot) (Item, *envelope.Table, error) {
	return s.Place(num).Read(d)
}

// Read is the Shelf's, but may be called alongside any other method. Then an error
// proves nothing, since the segment may have been rewritten.
func (p Place) Read(d causal.Dot) (Item, *envelope.Table, error) {
	s, g := p.shelf, p.segment
	if g == nil {
		return Item{}, nil, store.ErrDamaged
	}
	g.file.RLock()
	defer g.file.RUnlock()
	a, err := s.atlasOf(g)
	if err != nil {
		return Item{}, nil, err
	}
	s.atlases.Lock()
	loc, ok := a.places[d]
	s.atlases.Unlock()
	if !ok {
		return Item{}, nil, store.ErrDamaged
	}
	payload, err := s.cfg.Index.Read(loc)
	if err != nil {
		return Item{}, nil, err
	}
	var it Item
	if it.parse(s.cfg.Circle, payload) != nil || it.Header.Dot != d || it.Unwrap(a.opener) != nil {
		return Item{}, nil, store.ErrDamaged
	}
	return it, a.table, nil
}

func (s *Shelf) atlasOf(g *segment) (*atlas, error) {
	s.atlases.Lock()
	a := g.atlas
	s.atlases.Unlock()
	if a != nil {
		return a, nil
	}
	c, err := s.cfg.read(g.num)
	if err != nil {
		return nil, err
	}
	a = &atlas{c.Table, c.opener, make(map[causal.Dot]store.Loc, len(c.Items))}
	for i := range c.Items {
		it := &c.Items[i]
		if _, again := a.places[it.Header.Dot]; !again || !it.Envelope.IsStub() {
			a.places[it.Header.Dot] = it.loc
		}
	}
	if c.Table != nil { // or it may only have been caught as it was rewritten
		s.keepAtlas(g, a)
	}
	return a, nil
}

// keepAtlas is for a finished segment. A nil atlas means the one that it has.
func (s *Shelf) keepAtlas(g *segment, a *atlas) {
	s.atlases.Lock()
	defer s.atlases.Unlock()
	if a != nil {
		g.atlas = a
	}
	s.located = append(slices.DeleteFunc(s.located, func(old *segment) bool { return old == g }), g)
	if len(s.located) > maxLocated {
		s.located[0].atlas, s.located = nil, s.located[1:]
	}
}

func (s *Shelf) dropAtlas(g *segment) {
	s.atlases.Lock()
	defer s.atlases.Unlock()
	g.atlas = nil
}

// Rest gives up the memory that reads have taken.
func (s *Shelf) Rest() {
	s.atlases.Lock()
	defer s.atlases.Unlock()
	for _, g := range s.located {
		g.atlas = nil
	}
	s.located = nil
}
