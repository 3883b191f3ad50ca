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
	lists *lists
	trees []*baseTree
}

type baseTree struct {
	cursor
	// moved says to look for chunks at other offsets too. That reads every
	// list of the tree, once.
	moved   bool
	indexed sync.Once
	index   []sighting // sorted
}

// An alignment lays a new version against a base.
type alignment struct {
	tree  *baseTree
	shift int64 // from an offset in the new version to that in the base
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

func newBases(l *lists, moved bool, roots ...Ref) *bases {
	var trees []*baseTree
	for _, root := range roots {
		if root.Stored() {
			trees = append(trees, &baseTree{cursor: cursor{l, root}, moved: moved})
		}
	}
	if trees == nil {
		return nil
	}
	return &bases{lists: l, trees: trees}
}

// with returns the bases and one more, which is searched first, and only in place.
func (b *bases) with(c cursor) *bases {
	more := newBases(c.lists, false, c.root)
	if more == nil || b == nil {
		return cmp.Or(more, b)
	}
	more.trees = append(more.trees, b.trees...)
	return more
}

// reuseLeaf points r at an existing leaf that holds plain, and says where it
// was. The alignment has no tree if it found none.
//
// The old leaf is read and compared. Its Sum is only its author's claim, and
// saving a good copy over a damaged or forged file must give the good bytes.
func (b *bases) reuseLeaf(r *Ref, at int64, plain []byte) alignment {
	old, tree := b.find(*r, at)
	if tree == nil {
		return alignment{}
	}
	buf := newChunkBuffer()
	defer buf.free()
	if have, err := getLeaf(b.lists.store, old.Ref, buf); err != nil || !bytes.Equal(have, plain) {
		return alignment{}
	}
	*r = old.Ref
	return alignment{tree, old.at - at}
}

// reuseList points r at an existing list of these entries, if it finds one.
func (b *bases) reuseList(r *Ref, at int64, entries []Ref) bool {
	old, tree := b.find(*r, at)
	if tree == nil {
		return false
	}
	if have, err := b.lists.open(old.Ref); err != nil || !slices.Equal(have.entries, entries) {
		return false
	}
	*r = old.Ref
	return true
}

// find returns a node like want and its tree, or no tree.
func (b *bases) find(want Ref, at int64) (node, *baseTree) {
	if b == nil {
		return node{}, nil
	}
	for _, t := range b.trees {
		if n, ok := t.match(want, at); ok {
			return n, t
		}
		// A small file is not worth indexing a large base for.
		if t.moved && (at > 0 || want.Size >= minData) {
			if n, ok := t.match(want, t.nearest(sightingOf(want, at))); ok {
				return n, t
			}
		}
	}
	return node{}, nil
}

// match returns the node that covers at, if it is like want.
func (t *baseTree) match(want Ref, at int64) (node, bool) {
	n, ok := t.covering(at, want.height())
	return n, ok && n.Stored() && n.Sum == want.Sum && n.Size == want.Size && n.form != part
}

// covering returns the node of that height that covers at, if one can be read.
func (t *baseTree) covering(at int64, height uint8) (node, bool) {
	if at < 0 || at >= t.root.Size {
		return node{}, false
	}
	n, err := t.descend(at, func(n node) bool { return n.height() <= height })
	return n, err == nil && n.height() == height
}

// cutsAround reports whether a base has a leaf of the same place and size as l.
func (b *bases) cutsAround(l *leaf) bool {
	return slices.ContainsFunc(b.trees, func(t *baseTree) bool {
		n, ok := t.covering(l.at, 0)
		return ok && n.at == l.at && n.Size == l.ref.Size
	})
}

// nearCut aligns a cut of the new version with one of t's close by, which a
// small insertion or removal may have moved. It gives no tree if there is none.
func (t *baseTree) nearCut(at int64) alignment {
	const reach = 4 << 10
	n, ok := t.covering(min(at, t.root.Size-1), 0)
	for _, shift := range []int64{n.at - at, n.end() - at} {
		if ok && max(shift, -shift) <= reach {
			return alignment{t, shift}
		}
	}
	return alignment{}
}

// nearest returns the offset of the closest node with want's sum, or -1. Among
// repeats, the closest is the one that lets the lists above it be reused too.
func (t *baseTree) nearest(want sighting) int64 {
	t.indexed.Do(func() {
		t.indexFrom(node{Ref: t.root}, map[Ref]bool{})
		slices.SortFunc(t.index, sighting.compare)
	})
	i, _ := slices.BinarySearchFunc(t.index, want, sighting.compare)
	best, distance := int64(-1), int64(MaxSize)
	for _, s := range t.index[max(i-1, 0):min(i+1, len(t.index))] {
		if d := max(s.at-want.at, want.at-s.at); s.sum == want.sum && d < distance {
			best, distance = s.at, d
		}
	}
	return best
}

// indexFrom opens a list once, however often a hostile tree repeats it.
func (t *baseTree) indexFrom(n node, opened map[Ref]bool) {
	if len(t.index) == maxIndexed {
		return
	}
	t.index = append(t.index, sightingOf(n.Ref, n.at))
	if n.height() == 0 || opened[n.Ref] {
		return
	}
	opened[n.Ref] = true
	list, _ := t.lists.open(n.Ref) // what cannot be read is not reused
	for _, r := range list.entries {
		t.indexFrom(node{r, n.at}, opened)
		n.at += r.Size
	}
}
