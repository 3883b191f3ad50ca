package fetch

import (
	"errors"
	"iter"
	"slices"
	"sync/atomic"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/lease"
	"lockbox/internal/storage/store"
)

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
