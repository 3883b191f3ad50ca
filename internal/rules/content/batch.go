package content

import (
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"
)

// fewLeaves are not worth a goroutine, or a batch of the store's.
const fewLeaves = 2

// A batch is the leaves that were cut from one buffer.
type batch struct {
	buf    buffer
	used   int  // bytes of buf
	last   bool // it reaches the end of the file
	leaves []leaf
	done   chan struct{}
	err    error
}

type leaf struct {
	ref   Ref
	at    int64
	plain []byte // nil for a hole
	keys  keys

	found  alignment // where a base has the very same leaf, if one does
	pieces []piece   // or else how to splice it, if that pays
}

func (l *leaf) isNew() bool { return l.plain != nil && l.found.tree == nil }

// seal stores the new leaves. Those of a long file share their writes. A short one's go one by one, since a peer is
// sent each at once.
func (b *batch) seal(c *Codec, s Store, old *bases) {
	defer b.buf.free()
	if b.last || len(b.leaves) <= fewLeaves {
		b.err = b.putLeaves(c, s, old)
	} else {
		b.err = inBatch(s, func(s Store) error { return b.putLeaves(c, s, old) })
	}
}

func (b *batch) putLeaves(c *Codec, s Store, old *bases) error {
	if old == nil {
		return b.eachNew(func(l *leaf) error {
			l.ref.Sum = c.dataSum.sum(l.plain)
			return putLeaf(s, &l.keys, &l.ref, l.plain, nil)
		})
	}
	_ = b.eachNew(func(l *leaf) error {
		l.ref.Sum = c.dataSum.sum(l.plain)
		l.found = old.reuseLeaf(&l.ref, l.at, l.plain)
		return nil
	})
	b.planSplices(old)
	return b.eachNew(func(l *leaf) error { return putLeaf(s, &l.keys, &l.ref, l.plain, l.pieces) })
}

// eachNew calls do on the new leaves. Nothing runs beside a file's last batch
// for long, so that one is spread over several goroutines.
func (b *batch) eachNew(do func(*leaf) error) error {
	const share = 4 // leaves, about 100 µs of work
	if !b.last || len(b.leaves) <= share {
		return eachNew(b.leaves, do)
	}
	var others errgroup.Group
	for some := range slices.Chunk(b.leaves[share:], share) {
		others.Go(func() error { return eachNew(some, do) })
	}
	return cmp.Or(eachNew(b.leaves[:share], do), others.Wait())
}

func eachNew(leaves []leaf, do func(*leaf) error) error {
	for i := range leaves {
		if l := &leaves[i]; l.isNew() {
			if err := do(l); err != nil {
				return err
			}
		}
	}
	return nil
}

// planSplices looks for what each row of new leaves shares with the bases. It
// works inwards from both ends, and stops at a leaf that shares nothing, so
// that replacing a file outright reads little of the old one.
func (b *batch) planSplices(old *bases) {
	for from := 0; from < len(b.leaves); from++ {
		to := from
		for to < len(b.leaves) && b.leaves[to].isNew() {
			to++
		}
		if to == from {
			continue
		}
		alignments := b.alignments(old, from, to)
		shares := func(l *leaf) bool {
			if len(l.plain) <= leafPlan.leastShared {
				return true // too short to tell, or to gain
			}
			shared := old.sharedBytes(l, alignments)
			atEnd := b.last && l == &b.leaves[len(b.leaves)-1]
			l.pieces = planLeaf(len(l.plain), shared, !atEnd && !old.cutsAround(l))
			return len(shared) > 0
		}
		i := from
		for i < to && shares(&b.leaves[i]) {
			i++
		}
		if i == 0 && to == len(b.leaves) && !b.last {
			return // the change goes on through the whole batch, it seems
		}
		for j := to - 1; j > i && shares(&b.leaves[j]); {
			j--
		}
		from = to
	}
}

// alignments guesses where the bases have the bytes of a row of new leaves: as
// they have its neighbours', at the same offset, or so that its ends meet theirs.
func (b *batch) alignments(old *bases, from, to int) (all []alignment) {
	add := func(a alignment) {
		if a.tree != nil && !slices.Contains(all, a) {
			all = append(all, a)
		}
	}
	if from > 0 {
		add(b.leaves[from-1].found)
	}
	if to < len(b.leaves) {
		add(b.leaves[to].found)
	}
	start, end := b.leaves[from].at, b.leaves[to-1].at+b.leaves[to-1].ref.Size
	for _, t := range old.trees {
		if add(alignment{t, 0}); !t.moved {
			continue
		}
		add(t.nearCut(start))
		add(t.nearCut(end))
		if b.last && to == len(b.leaves) {
			add(alignment{t, t.root.Size - end})
		}
	}
	return all
}

func (b *batch) wait() error {
	if b.done != nil {
		<-b.done
	}
	return b.err
}
