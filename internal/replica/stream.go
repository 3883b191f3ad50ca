package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/fetch"
)

// A large file's chunks leave as they are written, so the network need not wait
// for the disk. They go through the gate like any others, and nobody can open
// them until the version follows with the key. The peer's fetch then finds them
// stored. It learns their ids from lists that come down the same lane behind
// them, so it does not ask for those that are still on their way.
const (
	// maxAhead bounds the chunks that wait for one peer. It asks for the rest.
	maxAhead = 1 << 16
	// aheadStep is how many are queued in one hold of the lock: about a frame.
	aheadStep = 8
)

// stream is the store of one large write.
type stream struct {
	local
	size atomic.Int64

	mu       sync.Mutex
	unqueued []streamed
}

// streamed is a chunk that a flow may send unasked.
type streamed struct {
	from *stream
	id   content.ChunkID
}

// Stream gives fill a store for the content of one file that is about to be
// saved. Peers are sent it while fill runs: the quickest, or if it is large, all.
func (l *Lease) Stream(fill func(content.Store) error) error {
	s := &stream{local: local{l}}
	defer s.end()
	return fill(s)
}

func (s *stream) large() bool { return s.size.Load() > 2*fetch.Small }

func (s *stream) Put(id content.ChunkID, sealed []byte) error {
	size := s.size.Add(int64(len(sealed)))
	if err := s.Lease.Put(id, sealed); err != nil || size < leadFrom {
		return err
	} else if !s.large() {
		if s.lane == lane.Urgent {
			s.r.mu.Do(func() { s.r.peers.offerLead(s.Lease, id, size) })
		}
		return nil
	}
	chunks := s.gather(id)
	if chunks == nil {
		return nil
	}
	s.r.mu.LockFor(lane.Bulk)
	defer s.r.mu.Unlock()
	for f := range s.r.peers.flows() {
		if h := f.session.theirs; len(f.ahead) < maxAhead && (h == nil || !h.Full && !h.Caches) {
			f.ahead = append(f.ahead, chunks...)
			f.wake(lane.Bulk)
		}
	}
	return nil
}

// gather returns the chunks that are due to be queued, if there are enough.
func (s *stream) gather(id content.ChunkID) (due []streamed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unqueued = append(s.unqueued, streamed{s, id}); len(s.unqueued) == aheadStep {
		due, s.unqueued = s.unqueued, nil
	}
	return due
}

// end leaves what has not gone yet for the peers to ask for.
func (s *stream) end() {
	if !s.large() {
		return
	}
	s.r.mu.Lock()
	defer s.r.mu.Unlock()
	for f := range s.r.peers.flows() {
		if f.ahead = slices.DeleteFunc(f.ahead, func(c streamed) bool { return c.from == s }); len(f.ahead) == 0 {
			f.ahead = nil
		}
	}
}
