package replica

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"lockbox/internal/folder"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

// smallFile is the largest content that travels along with its version.
const smallFile = 1 << 20

// mask is a set of peers, by slot.
type mask uint64

// entry is a version, and what this device knows of its copies.
type entry struct {
	folder.Version
	loc store.Loc // zero if the stored record was lost
	// holders are the peers that say they durably hold it or a replacement.
	holders mask
	// next is a version that replaced it. A save is as safe as its successor.
	next    *entry
	shownAt uint32 // Unix seconds; until it is shown, when it came
	commits uint16 // that it waits for; a repair adds one, perhaps on another lane

	whole bool // all its content is on this disk
	shown bool
	// durable means that this device vouches for it: a commit has followed its
	// becoming whole, or its being replaced.
	durable bool
	thin    bool // listed in catalog.thin
	pushed  bool // sent unasked by its author
	inOrder bool // never sent ahead of what a peer lacks
}

func (e *entry) key() protocol.Key { return protocol.KeyOf(e.ID) }

func (e *entry) copies() int { return countCopies(e.holders, e.durable) }

func countCopies(holders mask, here bool) int {
	n := bits.OnesCount64(uint64(holders))
	if here {
		n++
	}
	return n
}

// cost estimates the bytes that sending e takes.
func (e *entry) cost() int {
	if e.Content.Size > smallFile {
		return int(e.loc.Len)
	}
	return int(e.loc.Len) + int(e.Content.Size)
}

func (e *entry) have(offer bool) protocol.Have {
	return protocol.Have{
		Key: e.key(), Place: e.Place, Cost: uint32(e.cost()),
		Replaces: len(e.Replaces) > 0, Deletion: e.deletion(), Offer: offer,
	}
}

func (e *entry) deletion() bool { return e.Kind == folder.Deleted || e.Kind == folder.DeletedDir }

// isLink reports whether e is a header that is kept for what it replaced.
func (e *entry) isLink() bool { return e.Kind == folder.Stub && len(e.Replaces) > 0 }

func (e *entry) replacesAny() bool { return e.Place.N > 1 || len(e.Replaces) > 0 }

// oldestFirst puts each run's versions in the order that they were made, and
// different runs' about so. It drops repeats, and does not need the lock.
func oldestFirst(entries []*entry) []*entry {
	slices.SortFunc(entries, func(a, b *entry) int {
		if a.Time != b.Time {
			return cmp.Compare(a.Time, b.Time)
		}
		return bytes.Compare(a.ID[:], b.ID[:])
	})
	return slices.Compact(entries)
}

// catalog is every version that the device knows, and the folder they make.
type catalog struct {
	tree    *folder.Tree
	entries map[protocol.Key]*entry
	// thin has every version that needs another copy, among others that are
	// weeded out as it grows.
	thin     []*entry
	thinKept int
	dropped  int // since skipDropped last ran
}

func (c *catalog) of(v *folder.Version) *entry { return c.entries[protocol.KeyOf(v.ID)] }

// holds reports whether e has not been dropped.
func (c *catalog) holds(e *entry) bool { return c.entries[e.key()] == e }

func (c *catalog) add(e *entry) {
	c.entries[e.key()] = e
	c.tree.Add(&e.Version)
}

func (c *catalog) replaced(e *entry) bool { return c.tree.Replaced(e.Place) }

// essential reports whether every member must come to hold e: it is current,
// or it is the proof that others were replaced. History is not essential.
func (c *catalog) essential(e *entry) bool { return e.Links() || !c.replaced(e) }

// isThin reports whether e needs another copy. A successor stands in for it,
// unless only e's own header says what it replaced.
func (e *entry) isThin() bool {
	return e.shown && (e.next == nil || e.Links()) && e.copies() < 2
}

// recount notes that e may have become thin.
func (c *catalog) recount(e *entry) {
	if e.thin || !e.isThin() {
		return
	}
	if len(c.thin) > 2*c.thinKept+64 {
		c.thinEntries()
	}
	e.thin = true
	c.thin = append(c.thin, e)
}

// thinEntries returns the versions that still need another copy.
func (c *catalog) thinEntries() []*entry {
	c.thin = slices.DeleteFunc(c.thin, func(e *entry) bool {
		e.thin = e.isThin() && c.holds(e)
		return !e.thin
	})
	if c.thinKept = len(c.thin); c.thinKept == 0 {
		c.thin = nil
	}
	return c.thin
}

// dropHolder records that a peer has no copy of e.
func (c *catalog) dropHolder(e *entry, peer mask) {
	if e.holders&peer != 0 {
		e.holders &^= peer
		if e.isThin() && c.essential(e) {
			c.recount(e)
		}
	}
}

// withHistory adds the kept versions behind the entries, and looks no further
// back than one that is to be skipped.
func (c *catalog) withHistory(entries []*entry, skip func(*entry) bool) []*entry {
	added := map[*entry]bool{}
	for i := 0; i < len(entries); i++ {
		if !entries[i].replacesAny() {
			continue
		}
		for _, v := range c.tree.Prior(&entries[i].Version) {
			if p := c.of(v); p != nil && p.whole && !added[p] && !skip(p) {
				added[p] = true
				entries = append(entries, p)
			}
		}
	}
	return entries
}
