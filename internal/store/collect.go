package store

import (
	"errors"
	"slices"

	"lockbox/internal/lane"
)

// Packs smaller than smallPack are merged once there are more than
// maxSmallPacks, since every run and every collection starts new ones.
const (
	smallPack     = 4 << 20
	maxSmallPacks = 16
)

// moving stands in for a Hold when a chunk is copied to another pack.
var moving = new(Hold)

// Collection reclaims the space of chunks that nothing uses. Between
// BeginCollection and Sweep, the caller calls Has on every chunk that it wants
// kept. Chunks that anyone else puts or asks about meanwhile are kept too.
// Only one runs at a time.
type Collection struct {
	chunks *Chunks
	last   uint32 // later packs are left alone
	held   map[uint32]bool
}

// BeginCollection starts a collection. It does no I/O, so the caller can take
// its list of what is in use at the same instant.
func (c *Chunks) BeginCollection() *Collection {
	c.series.mu.Lock()
	g := &Collection{chunks: c, last: c.series.last, held: map[uint32]bool{}}
	c.series.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cycle++
	g.spareHeld()
	return g
}

// spareHeld is called with the chunks' lock.
func (g *Collection) spareHeld() {
	for hold := range g.chunks.holds {
		for _, pack := range hold.packs {
			g.held[pack] = true
		}
	}
}

// Sweep deletes the packs that are mostly unused, after moving what is left in
// them. It commits first, so whatever replaced their contents is durable.
func (g *Collection) Sweep() error {
	c := g.chunks
	if err := c.store.Commit(lane.Bulk); err != nil {
		return err
	}
	live := map[uint32]int64{}
	c.eachSlot(func(_ chunkKey, s slot) {
		if s.touched == c.cycle {
			live[s.File] += int64(s.Len)
		}
	})
	settled := c.settled()
	// A hold knows only where its chunks were put, so they must not move.
	c.mu.Lock()
	g.spareHeld()
	c.mu.Unlock()
	var doomed, small []uint32
	for _, f := range settled {
		switch {
		case f.num > g.last || g.held[f.num]:
		case live[f.num] <= f.size*3/4:
			doomed = append(doomed, f.num)
		case f.size < smallPack:
			small = append(small, f.num)
		}
	}
	if len(small) > maxSmallPacks {
		doomed = append(doomed, small...)
	}
	// The emptiest go first: on a full disk they make room for the rest.
	slices.SortStableFunc(doomed, func(a, b uint32) int { return int(live[a] - live[b]) })
	contents := c.contents(doomed...)
	for _, pack := range doomed {
		if err := c.evacuate(pack, contents[pack]); err != nil {
			return err
		}
	}
	return nil
}

// evacuate copies a pack's live chunks elsewhere, and deletes it.
func (c *Chunks) evacuate(pack uint32, contents []placed) error {
	moved := false
	var buf []byte
	for _, p := range contents {
		c.mu.Lock()
		s, ok := c.slots[p.key]
		here := ok && s.Loc == p.Loc
		live := here && s.touched == c.cycle
		if here && !live {
			delete(c.slots, p.key)
		}
		c.mu.Unlock()
		if !live {
			continue
		}
		err := c.store.Reserve.protect()
		if err != nil {
			return err
		}
		if buf, _, err = c.series.read(p.Loc, buf[:0]); errors.Is(err, ErrDamaged) {
			c.drop(p.key, p.Loc)
			return err
		} else if err != nil {
			return err
		}
		if err := c.append(lane.Bulk, buf, []placed{{p.key, slot{Loc: Loc{Len: p.Len}}}}, moving); err != nil {
			return err
		}
		moved = true
	}
	if moved {
		if err := c.store.Commit(lane.Bulk); err != nil {
			return err
		}
	}
	c.unlist(pack)
	return c.series.remove(pack)
}

// Crowded reports whether there are enough small packs to be worth a
// collection by themselves.
func (c *Chunks) Crowded() bool {
	small := 0
	for _, f := range c.settled() {
		if f.size < smallPack {
			small++
		}
	}
	return small > 2*maxSmallPacks
}
