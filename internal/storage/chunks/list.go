package chunks

import (
	"math"

	"lockbox/internal/rules/content"
)

// A Limit bounds a listing by its chunks, and by the bytes of content in them.
type Limit struct {
	Chunks int
	Bytes  int64
}

// All is no limit.
func All() Limit { return Limit{math.MaxInt, math.MaxInt64} }

// A Listing has chunks of one content, each list before those under it.
type Listing struct {
	Refs []content.Ref
	// Bytes is the content in them. Lists count for nothing.
	Bytes int64
	// Cut says that the last of Refs has passed the limit, and that more may follow it.
	Cut bool
}

// List returns the chunks under ref that are not under any base, as far as their lists are here.
func (s *Stock) List(ref content.Ref, bases []content.Ref, limit Limit) (l Listing) {
	if !ref.Stored() {
		return l
	}
	s.Diff(ref, bases, func(r content.Ref) bool {
		l.Refs = append(l.Refs, r)
		if r.Level == 0 {
			l.Bytes += min(r.Size, content.MaxChunk) // A size is only its author's claim.
		}
		l.Cut = len(l.Refs) > limit.Chunks || l.Bytes > limit.Bytes
		return !l.Cut
	})
	return l
}

// AppendIDs appends the ids of the listed chunks.
func (l Listing) AppendIDs(ids []content.ChunkID) []content.ChunkID {
	for _, r := range l.Refs {
		ids = append(ids, r.ID)
	}
	return ids
}

// Lists returns those of the chunks that are lists.
func (l Listing) Lists() (lists []content.Ref) {
	for _, r := range l.Refs {
		if r.Level > 0 {
			lists = append(lists, r)
		}
	}
	return lists
}

// Diff visits the chunks under ref that are not under any base, as far as their
// lists are here, and until visit returns false. Its cost follows the difference.
func (s *Stock) Diff(ref content.Ref, bases []content.Ref, visit func(content.Ref) bool) {
	ours, theirs := []content.Ref{ref}, bases
	// A reference may name part of a list, so lists are told apart by all of it.
	met, opened := map[content.ChunkID]bool{}, map[content.Ref]bool{}
	open := func(into []content.Ref, r content.Ref) []content.Ref {
		if r.Level == 0 || opened[r] {
			return into
		}
		opened[r] = true
		children, _ := s.Children(r) // what cannot be read is left out
		return append(into, children...)
	}
	for len(ours) > 0 {
		var level uint8
		mine := make(map[content.Ref]bool, len(ours))
		for _, r := range ours {
			level, mine[r] = max(level, r.Level), true
		}
		for _, r := range theirs {
			level = max(level, r.Level)
		}
		var nextOurs, nextTheirs []content.Ref
		for _, r := range theirs {
			if met[r.ID] = true; r.Level < level {
				nextTheirs = append(nextTheirs, r)
			} else if mine[r] {
				opened[r] = true
			} else {
				nextTheirs = open(nextTheirs, r)
			}
		}
		for _, r := range ours {
			if r.Level < level {
				nextOurs = append(nextOurs, r)
			} else if r.Stored() {
				if !met[r.ID] && !visit(r) {
					return
				}
				met[r.ID], nextOurs = true, open(nextOurs, r)
			}
		}
		ours, theirs = nextOurs, nextTheirs
	}
}
