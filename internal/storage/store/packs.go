package store

import (
	"math"
	"slices"
	"time"

	"lockbox/internal/rules/content"
)

// placed is a chunk and where it lies.
type placed struct {
	key chunkKey
	Loc
}

// contents returns the chunks of the given packs, in the order that they lie.
func (c *Chunks) contents(packs ...uint32) map[uint32][]placed {
	found := make(map[uint32][]placed, len(packs))
	for _, num := range packs {
		found[num] = nil
	}
	c.each(func(p placed) {
		if list, ok := found[p.File]; ok {
			found[p.File] = append(list, p)
		}
	})
	for _, list := range found {
		slices.SortFunc(list, func(a, b placed) int { return int(a.Off) - int(b.Off) })
	}
	return found
}

// each visits every chunk that is listed throughout the call.
func (c *Chunks) each(visit func(placed)) {
	for key, value := range c.table.Scan("", "") {
		loc, _ := decodeLoc(value)
		visit(placed{chunkKey([]byte(key)), loc})
	}
}

// settled returns the packs that are finished and durable, oldest first.
func (c *Chunks) settled() []*file {
	files := c.series.sorted()
	c.series.mu.Lock()
	defer c.series.mu.Unlock()
	return slices.DeleteFunc(files, func(f *file) bool {
		for l := range c.tails {
			if slices.Contains(c.tails[l].open, f) {
				return true
			}
		}
		return !f.named && f.users > 0 // just made, and about to join a tail
	})
}

// Packs returns the numbers of all packs, oldest first.
func (c *Chunks) Packs() []uint32 { return c.series.numbers() }

// SkipLost is called at the start, if packs of unknown numbers may have been lost. It has new ones take numbers that those are
// unlikely to have had, since a backup may yet be copied over the home, and a pack is known by number and size.
func (c *Chunks) SkipLost(now time.Time) {
	const least, spread, limit = 10_000, 100_000, 50_000_000 // Names have eight digits.
	s := &c.series
	s.mu.Lock()
	if s.last < limit {
		s.last += least + uint32(uint64(now.UnixMilli())%spread)
	}
	last := s.last
	s.mu.Unlock()
	// This run may write no pack, and the next not know to skip. A full disk must still start.
	if !slices.Contains(s.noted, last) && Touch(s.fs, s.name(last, newestSuffix)) == nil {
		for _, older := range s.noted {
			_ = s.fs.Remove(s.name(older, newestSuffix)) // One that stays says nothing beside a higher number.
		}
		s.noted = []uint32{last}
	}
}

// Check reads the chunks of the given packs from the disk and compares each
// with its hash. It drops those that fail, and takes back any that pass again. After each pack it calls more with
// that pack's counts, and stops if that returns false.
func (c *Chunks) Check(packs []uint32, more func(checked, damaged int) bool) error {
	contents := c.contents(packs...)
	var data []byte
	for _, num := range packs {
		c.series.uncache(num)
		var err error
		if data, _, err = c.series.readFrom(num, 0, math.MaxInt64, data); err != nil {
			return err
		}
		damaged := 0
		for _, p := range contents[num] {
			id, sealed, ok := splitChunk(RecordAt(data, p.Off))
			if (!ok || keyOf(id) != p.key || content.HashChunk(sealed) != id) && c.drop(p.key, p.Loc) {
				damaged++
			}
		}
		if c.isDoubted(num) {
			c.restore(num, data)
		}
		if !more(len(contents[num]), damaged) {
			break
		}
	}
	return nil
}
