package replica

import (
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
)

// A file's chunks leave as they are written, so the network need not wait for the
// disk. They go through the gate like any others, and nobody can open them until
// the version follows with the key.
const (
	// streamFrom is the size from which a save gains by that. An import's small files do not.
	streamFrom = 48 << 10
	// streamStep is how many chunks of a large file are queued in one hold of the lock.
	streamStep = 8
)

// stream is the store of one write.
type stream struct {
	local
	job *uplink.Job // nil until it has begun; guarded by the replica's lock

	mu       sync.Mutex
	size     int64
	unqueued []uplink.Chunk
	begun    bool
}

// Stream gives fill a store for the content of one file that is about to be saved,
// whose root it returns. A peer is sent the content while fill runs.
func (l *Lease) Stream(fill func(content.Store) (content.Ref, error)) error {
	s := &stream{local: local{l}}
	ref, err := fill(s)
	if s.begun && err == nil {
		l.r.mu.LockFor(l.lane)
		defer l.r.mu.Unlock()
		if s.job != nil {
			l.r.sender.queue.Write(s.job, s.unqueued)
			l.r.sender.queue.Finish(s.job, ref.ID)
			l.r.sender.review()
		}
	}
	return err
}

func (s *stream) Put(id content.ChunkID, sealed []byte) error {
	if err := s.Lease.Put(id, sealed); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.size, s.unqueued = s.size+int64(len(sealed)), append(s.unqueued, uplink.Chunk{ID: id, Size: int32(len(sealed))})
	on := s.lane
	if s.size > uplink.Small {
		on = lane.Bulk
	}
	if on == lane.Bulk && (s.size <= uplink.Small || len(s.unqueued) < streamStep) || s.size < streamFrom {
		return nil
	}
	r := s.r
	r.mu.LockFor(on)
	defer r.mu.Unlock()
	if !s.begun && r.withheld.minder != nil && !r.knowsRules() { // Its version will be withheld.
		s.begun = true
	} else if !s.begun {
		r.sender.refresh()
		if s.job, s.begun = r.sender.queue.Begin(s.lane == lane.Urgent), true; s.job != nil {
			s.streams = append(s.streams, s.job)
			s.streamed.Store(true)
		}
	}
	if s.job != nil {
		r.sender.queue.Write(s.job, s.unqueued)
		r.sender.review()
	}
	s.unqueued = s.unqueued[:0]
	return nil
}

// endStreams stops sending the content that has got no version.
func (l *Lease) endStreams() {
	if !l.streamed.Swap(false) {
		return
	}
	l.r.mu.Lock()
	defer l.r.mu.Unlock()
	for _, job := range l.streams {
		l.r.sender.queue.Abandon(job)
	}
	l.streams = nil
}
