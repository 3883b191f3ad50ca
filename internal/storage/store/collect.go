package store

import (
	"errors"
	"slices"

	"lockbox/internal/base/lane"
)

// Packs smaller than smallPack are merged once there are more than
// maxSmallPacks, since every run and every collection starts new ones.
const (
	smallPack     = 4 << 20
	maxSmallPacks = 16
)

func (c *Chunks) small(f *file) bool { return f.size < min(smallPack, c.packSize/2) }

// moving stands in for a Hold when a chunk is copied to another pack.
var moving = new(Hold)

// Collection reclaims the space of chunks that nothing uses. Between
// BeginCollection and Sweep, the caller calls Has on every chunk that it wants
// kept. Chunks that anyone else puts or asks about meanwhile are kept too.
// Only one runs at a time, and it lasts until End.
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
	c.marks = map[uint64]struct{}{}
	c.generation.Add(1)
	g.spareHeld()
	return g
}

// End ends the collection, whether or not it has swept.
func (g *Collection) End() {
	g.chunks.mu.Lock()
	defer g.chunks.mu.Unlock()
	g.chunks.marks = nil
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
	c.each(func(p placed) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if _, _, ok := c.find(p.key); !ok {
			c.table.Delete(string(p.key[:])) // its pack is gone
		} else if _, ok := c.marks[p.key.mark()]; ok {
			live[p.File] += int64(p.Len)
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
		case f.num > g.last || g.held[f.num] || c.isDoubted(f.num):
		case live[f.num] <= f.size*3/4:
			doomed = append(doomed, f.num)
		case c.small(f):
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
		if err := c.store.Err(); err != nil {
			return err // the table may have left chunks out
		}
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
		loc, _, ok := c.find(p.key)
		_, live := c.marks[p.key.mark()]
		here := ok && loc == p.Loc
		if live = live && here; here && !live {
			c.table.Delete(string(p.key[:]))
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
		if err := c.append(lane.Bulk, buf, []placed{{p.key, Loc{Len: p.Len}}}, moving); err != nil {
			return err
		}
		moved = true
	}
	if moved {
		if err := c.store.Commit(lane.Bulk); err != nil {
			return err
		}
	}
	if c.isDoubted(pack) { // A reader has just failed on a chunk, which so was not moved.
		return nil
	}
	return c.series.remove(pack)
}

// Crowded reports whether there are enough small packs to be worth a
// collection by themselves.
func (c *Chunks) Crowded() bool {
	small := 0
	for _, f := range c.settled() {
		if c.small(f) {
			small++
		}
	}
	return small > 2*maxSmallPacks
}
