package store

import (
	"encoding/binary"
	"slices"

	"lockbox/internal/disk"
	"lockbox/internal/lane"
)

// A listing says where a finished pack's chunks lie, so that opening the store
// need not read the pack. It is a cache: a missing or broken one is rebuilt.
const (
	listingSuffix = ".idx"
	listingEntry  = len(chunkKey{}) + 4 + 4
	// Smaller packs are as quick to read as a listing.
	minListed = 256 << 10
)

func (c *Chunks) open() error {
	c.slots, c.holds, c.listed = map[chunkKey]slot{}, map[*Hold]struct{}{}, map[uint32]bool{}
	for l := range c.tails {
		c.tails[l].series = &c.series
	}
	if err := c.series.open(c.store.fs, chunkDir, packSuffix); err != nil {
		return err
	}
	var data []byte
	for _, f := range c.series.sorted() {
		raw, _ := disk.ReadFile(c.store.fs, c.series.name(f.num, listingSuffix)) // the pack itself is read instead
		listing, listed := ParseRecord(raw)
		if err := c.series.adopt(f, !listed, c.store.unclean); err != nil {
			return err
		}
		if listed {
			c.listed[f.num] = true
			for entry := range slices.Chunk(listing.Payload[:len(listing.Payload)/listingEntry*listingEntry], listingEntry) {
				loc := Loc{f.num, binary.BigEndian.Uint32(entry[16:]), binary.BigEndian.Uint32(entry[20:])}
				if int64(loc.Off)+int64(loc.Len) <= f.size {
					c.slots[chunkKey(entry)] = slot{Loc: loc}
				}
			}
			continue
		}
		var err error
		if data, err = c.series.readAll(f.num, data); err != nil {
			return err
		}
		for r := range Records(data) {
			if id, _, ok := splitChunk(r); ok {
				c.slots[keyOf(id)] = slot{Loc: Loc{f.num, r.Off, r.Len}}
			}
		}
	}
	return nil
}

// WriteListings lists the finished packs that have no listing. With all, it
// first finishes the packs being written, which the caller has committed.
// It is not called concurrently with itself or with a collection.
func (c *Chunks) WriteListings(all bool) error {
	if all {
		c.FinishPacks()
	}
	var packs []uint32
	for _, f := range c.settled() {
		c.mu.Lock()
		if !c.listed[f.num] && f.size >= minListed {
			packs = append(packs, f.num)
		}
		c.mu.Unlock()
	}
	if len(packs) == 0 {
		return nil
	}
	contents := c.contents(packs...)
	// A listing leaves out chunks that an interrupted collection has moved, so
	// their new copies must be durable first.
	if err := c.store.Commit(lane.Bulk); err != nil {
		return err
	}
	for _, num := range packs {
		listing := AppendRecord(nil, kindListing, func(b []byte) []byte {
			for _, p := range contents[num] {
				b = binary.BigEndian.AppendUint32(append(b, p.key[:]...), p.Off)
				b = binary.BigEndian.AppendUint32(b, p.Len)
			}
			return b
		})
		if err := disk.WriteFile(c.store.fs, c.series.name(num, listingSuffix), listing); err != nil {
			return err
		}
		c.mu.Lock()
		c.listed[num] = true
		c.mu.Unlock()
	}
	return nil
}

func (c *Chunks) unlist(pack uint32) {
	c.mu.Lock()
	delete(c.listed, pack)
	c.mu.Unlock()
	_ = disk.Discard(c.store.fs, c.series.name(pack, listingSuffix)) // at worst, the damage is found twice
}
