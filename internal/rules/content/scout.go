package content

import "sync"

// A Remote is a Store whose Get may have to wait for a network.
type Remote interface {
	// Horizon says how many bytes ahead of a reader are worth announcing. It is
	// zero until some chunk has been missed, and must be cheap.
	Horizon() int64
	// Expect says that a chunk will be read. With soon, the read all but waits for it.
	Expect(id ChunkID, soon bool)
}

// wholeAtOnce is the size up to which one read announces all of a file.
const wholeAtOnce = 1 << 20

// A scout announces chunks to a Remote. It has a goroutine and lists of its own,
// so that waiting for a list stops neither the reader nor the chunks on their way.
type scout struct {
	remote Remote
	cursor cursor

	mu         sync.Mutex
	from, next int64 // what has been announced
	to         int64
	running    bool
}

// lookAhead is called as a read reaches off, after a run of so many bytes.
func (r *Reader) lookAhead(off, run int64) {
	remote, ok := r.store.(Remote)
	if !ok {
		return
	}
	window := min(2*run, remote.Horizon())
	if window > 0 && r.root.Size <= wholeAtOnce {
		off, window = 0, wholeAtOnce
	} else if window <= maxData {
		return
	}
	if r.scout == nil {
		r.scout = &scout{remote: remote, cursor: cursor{&lists{store: r.store}, r.root}}
	}
	if r.scout.aim(off, min(off+window, r.root.Size)) {
		r.ahead.Go(r.scout.run)
	}
}

// aim reports whether the caller must start run.
func (s *scout) aim(from, to int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if from < s.from-maxAhead || from > s.next {
		s.next = from
	}
	s.from, s.to = from, to
	start := !s.running && s.next < to
	s.running = s.running || start
	return start
}

func (s *scout) run() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.next < s.to {
		at := s.next
		s.mu.Unlock()
		n, err := s.cursor.descend(at, nil)
		if err == nil && n.Stored() {
			s.remote.Expect(n.ID, s.cursor.root.Size <= wholeAtOnce)
		}
		if s.mu.Lock(); err != nil {
			s.next = s.cursor.root.Size // the read that gets there will report it
		} else if s.next == at {
			s.next = n.end()
		}
	}
	s.running = false
}
