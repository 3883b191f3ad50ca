package content

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

// maxIndexed bounds the index of one base to 64 MiB, which covers 250 GB.
const maxIndexed = 4 << 20

// bases finds the chunks of earlier versions that a new one can share. It is
// safe for concurrent use, and a nil *bases finds nothing.
type bases struct {
	store Store
	// moved says to look for chunks at other offsets too. That reads every
	// list of the bases, once.
	moved bool

	mu    sync.Mutex
	trees []baseTree
}

type baseTree struct {
	cursor
	index []sighting // sorted; nil until needed
}

// A sighting says where a node is whose Sum starts with sum.
type sighting struct {
	sum uint64
	at  int64
}

func sightingOf(r Ref, at int64) sighting {
	return sighting{binary.LittleEndian.Uint64(r.Sum[:]), at}
}

func (a sighting) compare(b sighting) int {
	return cmp.Or(cmp.Compare(a.sum, b.sum), cmp.Compare(a.at, b.at))
}

func newBases(s Store, moved bool, roots ...Ref) *bases {
	var trees []baseTree
	for _, root := range roots {
		if root.Stored() {
			trees = append(trees, baseTree{cursor: cursor{store: s, root: root}})
		}
	}
	if trees == nil {
		return nil
	}
	return &bases{store: s, moved: moved, trees: trees}
}

// reuse points r at an existing chunk that holds plain, if it finds one.
//
// The old chunk is read and compared. Its Sum is only its author's claim, and
// saving a good copy over a damaged or forged file must give the good bytes.
func (b *bases) reuse(r *Ref, at int64, plain []byte) bool {
	if b == nil {
		return false
	}
	old, ok := b.find(*r, at)
	if !ok {
		return false
	}
	buf := newChunkBuffer()
	defer buf.free()
	if have, err := get(b.store, old, buf); err != nil || !bytes.Equal(have, plain) {
		return false
	}
	*r = old
	return true
}

func (b *bases) find(want Ref, at int64) (Ref, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.trees {
		t := &b.trees[i]
		if r, ok := t.match(want, at); ok {
			return r, true
		}
		// A small file is not worth indexing a large base for.
		if b.moved && (at > 0 || want.Size >= minData) {
			if r, ok := t.match(want, t.nearest(sightingOf(want, at))); ok {
				return r, true
			}
		}
	}
	return Ref{}, false
}

// match returns the node that covers at, if it is like want.
func (t *baseTree) match(want Ref, at int64) (Ref, bool) {
	if at < 0 || at >= t.root.Size {
		return Ref{}, false
	}
	n, err := t.descend(at, func(n node) bool { return n.Level <= want.Level })
	return n.Ref, err == nil && n.Stored() && n.Sum == want.Sum && n.Size == want.Size && n.Level == want.Level
}

// nearest returns the offset of the closest node with want's sum, or -1. Among
// repeats, the closest is the one that lets the lists above it be reused too.
func (t *baseTree) nearest(want sighting) int64 {
	if t.index == nil {
		t.indexFrom(node{Ref: t.root})
		slices.SortFunc(t.index, sighting.compare)
	}
	i, _ := slices.BinarySearchFunc(t.index, want, sighting.compare)
	best, distance := int64(-1), int64(MaxSize)
	for _, s := range t.index[max(i-1, 0):min(i+1, len(t.index))] {
		if d := max(s.at-want.at, want.at-s.at); s.sum == want.sum && d < distance {
			best, distance = s.at, d
		}
	}
	return best
}

func (t *baseTree) indexFrom(n node) {
	if len(t.index) == maxIndexed {
		return
	}
	t.index = append(t.index, sightingOf(n.Ref, n.at))
	if n.Level == 0 {
		return
	}
	refs, _ := t.children(n.Ref) // what cannot be read is not reused
	for _, r := range refs {
		t.indexFrom(node{r, n.at})
		n.at += r.Size
	}
}
