package fetch

import (
	"errors"
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/store"
)

// Stock is the chunks on this disk, as trees. It is safe for concurrent use.
type Stock struct {
	Chunks *store.Chunks
	// Damaged is called, and must not block, when a chunk has failed its check.
	Damaged func()

	// whole remembers lists that have all their chunks here, so that a small edit
	// of a large file costs little to check.
	mu         sync.Mutex
	whole      map[content.Ref]lane.Lane
	generation uint64
}

// maxWhole lists, at 32 chunks each, span about 60 GB.
const maxWhole = 1 << 15

var errBadList = errors.New("a list of chunks does not open")

// Append appends a chunk to buf. The error is store.ErrAbsent or store.ErrDamaged
// if it is not here.
func (s *Stock) Append(buf []byte, id content.ChunkID) ([]byte, error) {
	buf, err := s.Chunks.Append(buf, id)
	if errors.Is(err, store.ErrDamaged) {
		s.Damaged()
	}
	return buf, err
}

func (s *Stock) children(list content.Ref) ([]content.Ref, error) {
	sealed, err := s.Append(nil, list.ID)
	if err != nil {
		return nil, err
	}
	children, err := content.Children(list, sealed)
	if err != nil {
		return nil, errors.Join(errBadList, err)
	}
	return children, nil
}

func (s *Stock) known(list content.Ref) (commit lane.Lane, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	commit, ok = s.whole[list]
	return commit, ok && s.generation == s.Chunks.Generation()
}

// note remembers a list whose walk began in the given generation.
func (s *Stock) note(list content.Ref, commit lane.Lane, generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if generation != s.Chunks.Generation() {
		return
	} else if s.whole == nil || s.generation != generation || len(s.whole) == maxWhole {
		s.whole, s.generation = map[content.Ref]lane.Lane{}, generation
	}
	s.whole[list] = commit
}

// Rest gives up what the Stock remembers.
func (s *Stock) Rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.whole = nil
}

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
	children, err := w.stock.children(ref)
	if err != nil && !errors.Is(err, errBadList) && !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrAbsent) {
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
		children, _ := s.children(r) // what cannot be read is left out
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
