package store

import (
	"cmp"
	"errors"
	"iter"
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
	var used []*file
	for _, f := range settled {
		switch {
		case f.num > g.last || g.held[f.num] || c.isDoubted(f.num):
		case live[f.num] <= f.size*3/4:
			doomed = append(doomed, f.num)
		case c.small(f):
			small = append(small, f.num)
			fallthrough
		default:
			used = append(used, f)
		}
	}
	if len(small) > maxSmallPacks {
		doomed, used = append(doomed, small...), slices.DeleteFunc(used, c.small)
	}
	// The emptiest go first: on a full disk they make room for the rest.
	slices.SortStableFunc(doomed, func(a, b uint32) int { return int(live[a] - live[b]) })
	contents := c.contents(doomed...)
	for _, pack := range doomed {
		if err := c.evacuate(pack, contents[pack]); err != nil {
			return err
		}
	}
	return c.squeeze(used, live)
}

// squeeze is for a disk that is still full after a sweep. It evacuates the few packs that waste the
// most, though they are mostly in use.
func (c *Chunks) squeeze(packs []*file, live map[uint32]int64) error {
	const most, leastWaste = 4, 64 << 10
	waste := func(f *file) int64 { return f.size - live[f.num] }
	slices.SortStableFunc(packs, func(a, b *file) int { return cmp.Compare(waste(b), waste(a)) })
	for _, f := range packs[:min(len(packs), most)] {
		if waste(f) < leastWaste || c.store.Reserve.Check() == nil {
			break
		} else if free, _, err := c.store.fs.Space(); err == nil && free >= c.packSize {
			break
		} else if err := c.evacuate(f.num, c.contents(f.num)[f.num]); err != nil {
			return err
		}
	}
	return nil
}

// evacuate copies a pack's live chunks elsewhere, and deletes it.
func (c *Chunks) evacuate(pack uint32, contents []placed) error {
	if err := c.store.Err(); err != nil {
		return err // the table may have left chunks out
	}
	// The reserve gets back what it has lent as soon as there is room, before other programs take that.
	reserve, owed := &c.store.Reserve, int64(0)
	repay := func() { owed -= reserve.takeBack(owed) }
	defer repay()
	written, err := c.Written(), reserve.Check()
	if err == nil {
		err = c.move(slices.All(contents), func(_ placed, write func() error) error { return write() })
	}
	if IsFull(err) {
		// From the end, each step frees as much as it takes, so room for one chunk is enough.
		err = c.move(slices.Backward(contents), func(p placed, write func() error) error {
			if err := write(); !IsFull(err) {
				return err
			} else if err := c.shorten(pack, int64(p.Off)+int64(p.Len)); err != nil {
				return err
			}
			spent, err := reserve.spendOnce(int(p.Len), write)
			owed += spent
			repay()
			return err
		})
	}
	if err == nil && c.Written() > written {
		err = c.store.Commit(lane.Bulk)
	}
	if err != nil || c.isDoubted(pack) { // A reader has just failed on a chunk, which so was not moved.
		return err
	}
	return c.series.remove(pack)
}

// move forgets the dead among some chunks, and copies each of the rest by way of try.
func (c *Chunks) move(chunks iter.Seq2[int, placed], try func(p placed, write func() error) error) error {
	var buf []byte
	for _, p := range chunks {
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
		var err error
		if buf, _, err = c.series.read(p.Loc, buf[:0]); errors.Is(err, ErrDamaged) {
			c.drop(p.key, p.Loc)
			return err
		} else if err != nil {
			return err
		}
		if err := try(p, func() error {
			if err := c.store.Reserve.protect(); err != nil {
				return err
			}
			return c.append(lane.Bulk, buf, []placed{{p.key, Loc{Len: p.Len}}}, moving)
		}); err != nil {
			return err
		}
	}
	return nil
}

// shorten cuts off the end of a pack, whose live chunks have been copied.
func (c *Chunks) shorten(pack uint32, size int64) error {
	if err := c.store.Commit(lane.Bulk); err != nil || c.isDoubted(pack) {
		return err
	}
	f, err := c.series.acquire(pack)
	if err != nil {
		return err
	}
	defer c.series.release(f)
	if size >= f.size {
		return nil
	} else if err := f.handle.Truncate(size); err != nil {
		return err
	}
	c.mu.Lock()
	c.series.mu.Lock()
	f.size, f.synced, f.listed = size, size, size
	c.series.mu.Unlock()
	c.mu.Unlock()
	return c.store.fs.Sync(f.handle)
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
