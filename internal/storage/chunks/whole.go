package chunks

import (
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/lease"
	"lockbox/internal/storage/store"
)

// Walker visits the stored chunks of content trees. It opens each list once,
// however many trees share it, and however often a hostile one repeats it.
type Walker struct {
	// Commit is the lane that makes all the visited chunks durable.
	Commit lane.Lane
	// Err is a failure to read, after which the walk proves nothing.
	Err error
	// Blind is set once a list has been missing, so that the chunks under it could not be visited.
	Blind bool

	stock *Stock
	visit func(content.Ref)
	lists map[content.Ref]bool
}

// Walker returns a walker that calls visit, if it is not nil, on each chunk that
// is here.
func (s *Stock) Walker(visit func(content.Ref)) *Walker { return &Walker{stock: s, visit: visit} }

// Whole reports whether every chunk under ref is on this disk.
func (w *Walker) Whole(ref content.Ref) bool {
	if !ref.Stored() {
		return true
	}
	if whole, seen := w.lists[ref]; seen {
		return whole
	}
	commit, whole := w.stock.Chunks.Has(ref.ID)
	if !whole {
		w.Blind = w.Blind || ref.Level > 0
		return false
	}
	if w.Commit = max(w.Commit, commit); w.visit != nil {
		w.visit(ref)
	}
	if ref.Level == 0 {
		return true
	}
	children, err := w.stock.Children(ref)
	if err != nil && !errors.Is(err, ErrBadList) && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrAbsent) {
		w.Err = err
	}
	whole, w.Blind = err == nil, w.Blind || err != nil
	for _, child := range children {
		whole = w.Whole(child) && whole
	}
	if w.lists == nil {
		w.lists = map[content.Ref]bool{}
	}
	w.lists[ref] = whole
	return whole
}

// Broken returns those of some versions whose chunks are not all on this disk.
func (w *Walker) Broken(versions iter.Seq[*folder.Version]) (dots causal.Set) {
	for v := range versions {
		if !w.Whole(v.Content) {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// ReadBack returns those of some versions whose chunks can all be read from the disk, and adds the
// chunks that it reads to done.
func (s *Stock) ReadBack(versions iter.Seq[*folder.Version], done *atomic.Uint64) (sound causal.Set) {
	var buf []byte
	failed, fromMedium := false, s.Chunks.FromMedium()
	reader := s.Walker(func(ref content.Ref) {
		var err error
		fromMedium(ref.ID)
		buf, err = s.Append(buf[:0], ref.ID)
		failed = failed || err != nil && !errors.Is(err, store.ErrDamaged)
		done.Add(1)
	})
	reader.Broken(versions)
	// A chunk that has failed its check is no longer listed.
	counter := s.Walker(nil)
	for v := range versions {
		if !failed && reader.Err == nil && counter.Whole(v.Content) {
			sound.Add(v.Dot)
		}
	}
	return sound
}

// Absent fetches the lists under root, a level at a time, and returns the other chunks
// that are not here, with their size.
func (s *Stock) Absent(root content.Ref, from interface {
	content.Store
	content.Remote
}) (ids []content.ChunkID, size int64, err error) {
	// A reference may name part of a list, so lists are told apart by all of it.
	met := map[content.Ref]bool{}
	for level := []content.Ref{root}; len(level) > 0; {
		var lists []content.Ref
		for _, ref := range level {
			if !ref.Stored() || met[ref] {
				continue
			}
			// Asking also keeps it from a collection that began before the content was pinned.
			if _, here := s.Chunks.Has(ref.ID); ref.Level > 0 {
				met[ref], lists = true, append(lists, ref)
			} else if !here {
				met[ref], ids, size = true, append(ids, ref.ID), size+ref.Size
			}
		}
		level = nil
		for batch := range slices.Chunk(lists, lease.KeptDemands/2) {
			for _, list := range batch[1:] {
				from.Expect(list.ID, true)
			}
			for _, list := range batch {
				sealed, err := from.Get(list.ID, nil)
				if err != nil {
					return nil, 0, err
				}
				children, err := content.Children(list, sealed)
				if err != nil {
					return nil, 0, err
				}
				level = append(level, children...)
			}
		}
	}
	return ids, size, nil
}
