package content

import (
	"encoding/binary"
	"runtime"
)

// maxBatches bounds the blocks that one writer has in memory.
const maxBatches = 8

// A writer builds a tree from left to right. Its caller cuts plaintext into
// batches, which are sealed in parallel and joined to the tree in order.
type writer struct {
	codec *Codec
	store Store
	keys  *keys
	bases *bases

	cutTo   int64    // bytes cut so far, an open hole included
	zeros   int64    // the size of the hole that is still open
	sealing []*batch // oldest first

	joined  int64   // bytes in the tree so far
	changed int     // leaves in it that no base has
	open    [][]Ref // by height, the Refs that no list holds yet
}

// cut takes buf, whose first n bytes come next in the file. Unless they are
// the last, it leaves some for the caller to offer again.
func (w *writer) cut(buf buffer, n int, last bool) *batch {
	b := &batch{buf: buf, last: last}
	for p := buf.bytes[:n]; len(p) > 0; p = buf.bytes[b.used:n] {
		size := leadingZeros(p)
		if size > 0 && (w.zeros > 0 || size >= minData) {
			w.skipZeros(int64(size))
			b.used += size
			continue
		}
		if w.zeros > 0 {
			b.leaves = append(b.leaves, w.closeHole())
		}
		if len(p) < maxData && !last {
			break
		}
		size = w.codec.gear.cut(p)
		b.leaves = append(b.leaves, leaf{ref: Ref{Size: int64(size)}, at: w.cutTo, plain: p[:size], keys: w.keys.forLeaf()})
		b.used += size
		w.cutTo += int64(size)
	}
	return b
}

// skipZeros opens or extends a hole.
func (w *writer) skipZeros(n int64) {
	w.zeros += n
	w.cutTo += n
}

func (w *writer) closeHole() leaf {
	var size [8]byte
	binary.LittleEndian.PutUint64(size[:], uint64(w.zeros))
	hole := leaf{ref: Ref{Size: w.zeros, Sum: w.codec.holeSum.sum(size[:])}}
	w.zeros = 0
	return hole
}

// submit seals b. A caller with nothing else to do says wait, and saves a goroutine.
func (w *writer) submit(b *batch, wait bool) error {
	if wait || len(b.leaves) <= fewLeaves {
		b.seal(w.codec, w.store, w.bases)
	} else {
		b.done = make(chan struct{})
		go func(c *Codec, s Store, old *bases) {
			defer close(b.done)
			b.seal(c, s, old)
		}(w.codec, w.store, w.bases)
	}
	w.sealing = append(w.sealing, b)
	if len(w.sealing) == 1 {
		return nil
	}
	return w.join(min(runtime.GOMAXPROCS(0), maxBatches))
}

// join adds the oldest batches to the tree until at most keep are left.
func (w *writer) join(keep int) error {
	for len(w.sealing) > keep {
		b := w.sealing[0]
		w.sealing = w.sealing[1:]
		if err := b.wait(); err != nil {
			return err
		}
		for _, l := range b.leaves {
			if l.isNew() {
				w.changed++
			}
			if err := w.add(l.ref); err != nil {
				return err
			}
		}
	}
	return nil
}

// abandon waits for the goroutines that an error left running.
func (w *writer) abandon() {
	for _, b := range w.sealing {
		_ = b.wait() // the first error has been reported
	}
}

// add appends a subtree. No lower height may have Refs open.
func (w *writer) add(r Ref) error {
	w.joined += r.Size
	return w.push(r)
}

// openHeight returns the highest height at which add can be called.
func (w *writer) openHeight() uint8 {
	for height, refs := range w.open {
		if len(refs) > 0 {
			return uint8(height)
		}
	}
	return maxHeight - 1
}

func (w *writer) push(r Ref) error {
	height := r.height()
	for len(w.open) <= int(height) {
		w.open = append(w.open, nil)
	}
	w.open[height] = append(w.open[height], r)
	if endsList(w.open[height]) {
		return w.closeList(height)
	}
	return nil
}

func (w *writer) closeList(height uint8) error {
	if height == maxHeight {
		return errTooDeep
	}
	refs := w.open[height]
	w.open[height] = refs[:0]

	list := Ref{Level: wholeLevel(height + 1)}
	sums := make([]byte, 0, maxList*len(list.Sum))
	for _, r := range refs {
		list.Size += r.Size
		sums = append(sums, r.Sum[:]...)
	}
	list.Sum = w.codec.listSum.sum(sums)
	if at := w.joined - list.Size; !w.bases.reuseList(&list, at, refs) {
		pieces := listPlan.pieces(len(refs), w.bases.sharedEntries(list, at, refs), w.changed > 1)
		if err := putList(w.store, w.keys, &list, refs, pieces); err != nil {
			return err
		}
	}
	return w.push(list)
}

// finish closes what is open and returns the root.
func (w *writer) finish() (Ref, error) {
	if err := w.join(0); err != nil {
		return Ref{}, err
	}
	if w.zeros > 0 {
		if err := w.add(w.closeHole().ref); err != nil {
			return Ref{}, err
		}
	}
	for height := 0; height < len(w.open); height++ {
		switch refs := w.open[height]; {
		case len(refs) == 1 && height == len(w.open)-1:
			return refs[0], nil
		case len(refs) > 0:
			if err := w.closeList(uint8(height)); err != nil {
				return Ref{}, err
			}
		}
	}
	return Ref{}, nil
}
