package chunks

import (
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/uplink"
)

const (
	// StreamFrom is the size from which a save gains by leaving as it is written. An import's small files do not.
	StreamFrom = 48 << 10
	// streamStep is how many chunks of a large file are announced together.
	streamStep = 8
)

// A Stream announces the chunks of one file as they are written. It is safe for concurrent use.
type Stream struct {
	lane     lane.Lane
	announce func(lane.Lane, []uplink.Chunk)

	mu     sync.Mutex
	size   int64
	untold []uplink.Chunk
}

// Stream starts a stream. announce is called by one goroutine at a time, and must not keep the slice.
func (w *Writer) Stream(announce func(lane.Lane, []uplink.Chunk)) *Stream {
	return &Stream{lane: w.Lane, announce: announce}
}

// Add takes chunks that a Batch has finished, and so can be read.
func (s *Stream) Add(written []uplink.Chunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.untold = append(s.untold, written...)
	for _, c := range written {
		s.size += int64(c.Size)
	}
	on := s.lane
	if s.size > uplink.Small {
		on = lane.Bulk
	}
	if s.size >= StreamFrom && (on == lane.Urgent || s.size > uplink.Small && len(s.untold) >= streamStep) {
		s.announce(on, s.untold)
		s.untold = s.untold[:0]
	}
}

// Untold returns the chunks that have not been announced. Call it after the last Add.
func (s *Stream) Untold() []uplink.Chunk { return s.untold }
