package replica

import (
	"sync/atomic"
	"time"

	"lockbox/internal/base/clock"
)

// trickle tells a depot that is slow to be read from one that is silent. The shell sets it without the lock.
type trickle struct {
	at       atomic.Pointer[time.Time]
	parts    atomic.Uint64
	unheeded atomic.Int32
}

// Arriving says that part of a frame has come.
func (s *DepotSession) Arriving() {
	s.trickle.at.Store(new(s.r.cfg.Now()))
	s.trickle.parts.Add(1)
}

// Unheeded runs a wait in which this device does not read, so that the depot's silence means nothing.
func (s *DepotSession) Unheeded(wait func()) {
	s.trickle.unheeded.Add(1)
	wait()
	s.Arriving()
	s.trickle.unheeded.Add(-1)
}

func (s *DepotSession) silentSince() time.Time {
	if s.trickle.unheeded.Load() > 0 {
		return s.r.cfg.Now()
	} else if at := s.trickle.at.Load(); at != nil {
		return clock.Latest(s.heard, *at)
	}
	return s.heard
}
