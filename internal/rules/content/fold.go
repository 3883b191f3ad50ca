package content

import (
	"errors"
	"maps"
	"slices"
)

// A fold makes the tree for a delta on a stored base. It gives the same
// shape and sums as writing the whole file would, but takes over each subtree
// that the changes cannot have affected without opening it.
type fold struct {
	writer
	edits *delta
	base  *Reader
	old   cursor
	// pages holds the numbers of the dirty pages not yet passed, in order.
	pages []int64
	// steady is where the base's nodes stop being usable because the end of
	// the file has moved, which changes how the last bytes are cut.
	steady int64
	detour detour
}

// A detour is what a fold has passed since the last change, in search of the
// place where its cuts meet the base's again.
//
// That is usually a few leaves, but in bytes that repeat it can be the rest of
// the file. A hostile author can state an exabyte of them in a few chunks.
type detour struct {
	steps, repeats int
	last           int64 // where the latest leaf starts
	leaves         map[ChunkID]bool
}

const (
	// shortDetour is how many steps are taken before repeats are looked for.
	shortDetour = 1 << 10
	// maxRepeats is 1.5 GiB or more of leaves that are stored only once.
	maxRepeats = 1 << 15
)

var errRepeats = errors.New("the file is gigabytes of one repeated chunk, which cannot be edited in place; edit a copy")

func (d *detour) step(old cursor, at int64) error {
	if d.steps++; d.steps <= shortDetour || at >= old.root.Size {
		return nil
	}
	n, err := old.descend(at, nil)
	if err != nil || n.at == d.last {
		return err
	}
	if d.last = n.at; d.leaves == nil {
		d.leaves = map[ChunkID]bool{}
	}
	if !d.leaves[n.ID] {
		d.leaves[n.ID] = true // holes count as one leaf
	} else if d.repeats++; d.repeats > maxRepeats {
		return errRepeats
	}
	return nil
}

func foldEdits(w writer, edits *delta, base *Reader) (Ref, error) {
	f := fold{
		writer: w, edits: edits, base: base, old: base.cursor,
		pages: slices.Sorted(maps.Keys(edits.dirty)), steady: base.Size(),
	}
	if edits.size != base.Size() || edits.floor != base.Size() {
		f.steady = edits.floor - wholeTail - 1
	}
	defer f.abandon()
	for f.cutTo < edits.size {
		for len(f.pages) > 0 && (f.pages[0]+1)*pageSize <= f.cutTo {
			f.pages, f.detour = f.pages[1:], detour{}
		}
		if err := f.detour.step(f.old, f.cutTo); err != nil {
			return Ref{}, err
		}
		took, err := f.takeSubtree()
		if err == nil && !took {
			took, err = f.takeZeros()
		}
		if err == nil && !took {
			err = f.takeBytes()
		}
		if err != nil {
			return Ref{}, err
		}
	}
	return f.finish()
}

// cleanTo returns where the next dirty page starts, which may be behind cutTo.
func (f *fold) cleanTo() int64 {
	if len(f.pages) == 0 {
		return MaxSize + 1
	}
	return f.pages[0] * pageSize
}

// takeSubtree adds the largest usable node of the base that starts here.
func (f *fold) takeSubtree() (bool, error) {
	// Where a hole ends depends on the byte after it, hence the strict bound.
	usable := func(n node) bool {
		return n.at == f.cutTo && n.end() < f.cleanTo() && n.end() <= f.steady &&
			n.form != part && (n.mayPrecede() || n.end() == f.edits.size)
	}
	if f.zeros > 0 || f.cutTo >= min(f.steady, f.cleanTo()) {
		return false, nil
	}
	if n, err := f.old.descend(f.cutTo, nil); err != nil || !usable(n) {
		return false, err
	}
	if err := f.join(0); err != nil {
		return false, err
	}
	n, err := f.old.descend(f.cutTo, func(n node) bool { return n.height() <= f.openHeight() && usable(n) })
	if err != nil {
		return false, err
	}
	f.cutTo = n.end()
	return true, f.add(n.Ref)
}

// takeZeros passes over a hole without reading it.
func (f *fold) takeZeros() (bool, error) {
	end := min(f.cleanTo(), f.edits.size)
	if f.cutTo < min(end, f.edits.floor) {
		zeros, err := f.base.zerosAt(f.cutTo)
		if err != nil {
			return false, err
		}
		end = min(end, f.cutTo+zeros)
	}
	n := end - f.cutTo
	if n <= 0 || (f.zeros == 0 && n < minData) {
		return false, nil
	}
	f.skipZeros(n)
	return true, nil
}

// takeBytes cuts at least one chunk, and more while the pages are dirty.
func (f *fold) takeBytes() error {
	end := f.cutTo + maxData
	for _, number := range f.pages {
		if number*pageSize > end || end >= f.cutTo+blockSize {
			break
		}
		end = max(end, number*pageSize+maxData)
	}
	end = min(end, f.cutTo+blockSize, f.edits.size)
	n := int(end - f.cutTo)
	buf := newBuffer(n)
	if _, err := f.edits.ReadAt(buf.bytes[:n], f.cutTo); err != nil {
		buf.free()
		return err
	}
	last := end == f.edits.size
	return f.submit(f.cut(buf, n, last), last)
}
