package chunks

import (
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
)

const (
	// StreamFrom is the size from which a save gains by leaving as it is written. An import's small files do not.
	StreamFrom = 48 << 10
	// streamStep is how many chunks of a large file are announced together.
	streamStep = 8
)

// A Stream writes the chunks of one file, and announces them once they can be read. It is safe for concurrent use.
type Stream struct {
	w        *Writer
	announce func(lane.Lane, []uplink.Chunk)

	mu     sync.Mutex
	size   int64
	untold []uplink.Chunk
}

// Stream starts a stream. announce is called by one goroutine at a time, and must not keep the slice.
func (w *Writer) Stream(announce func(lane.Lane, []uplink.Chunk)) *Stream {
	return &Stream{w: w, announce: announce}
}

// Put stores one chunk, which can be read at once.
func (s *Stream) Put(id content.ChunkID, sealed []byte) error {
	if err := s.w.Put(id, sealed); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.size, s.untold = s.size+int64(len(sealed)), append(s.untold, uplink.Chunk{ID: id, Size: int32(len(sealed))})
	on := s.w.Lane
	if s.size > uplink.Small {
		on = lane.Bulk
	}
	if s.size >= StreamFrom && (on == lane.Urgent || s.size > uplink.Small && len(s.untold) >= streamStep) {
		s.announce(on, s.untold)
		s.untold = s.untold[:0]
	}
	return nil
}

// Untold returns the chunks that have not been announced. Call it after the last Put.
func (s *Stream) Untold() []uplink.Chunk { return s.untold }
