package hub

import (
	"context"
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

const (
	pulseEvery = 500 * time.Millisecond
	// A gap of leastPause between pulses is a pause, and what had queued up is read within pauseBacklog.
	leastPause   = 2 * time.Second
	pauseBacklog = 5 * time.Second
)

// pauses notices that the process, or its machine, has stood still. A message that the hub
// reads soon afterwards may have been sent at any time since the pause began.
type pauses struct {
	mu       sync.Mutex
	last     time.Time // the last pulse
	from, to time.Time // the last pause
}

// follow runs until ctx ends.
func (p *pauses) follow(ctx context.Context) {
	for pace.Sleep(ctx, pulseEvery) {
		p.recent()
	}
}

// recent returns the start of a pause that has only just ended, or zero.
func (p *pauses) recent() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now().Round(0) // The monotonic clock may have stood still too.
	if !p.last.IsZero() && now.Sub(p.last) >= leastPause {
		if p.last.Sub(p.to).Abs() >= pauseBacklog {
			p.from = p.last
		}
		p.to = now
	}
	if p.last = now; now.Sub(p.to).Abs() < pauseBacklog {
		return p.from
	}
	return time.Time{}
}

// sentAt returns the earliest time at which a message that is being read can have been sent.
func (p *pauses) sentAt() time.Time {
	if from := p.recent(); !from.IsZero() {
		return from
	}
	return time.Now()
}

// within reports whether a pause has ended less than d ago.
func (p *pauses) within(d time.Duration) bool {
	p.recent()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last.Sub(p.to).Abs() < d
}
