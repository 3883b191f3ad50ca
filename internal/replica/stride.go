package replica

import (
	"sync/atomic"
	"time"
)

// A stride is how much bulk work does at a time. Long steps finish sooner, and short
// ones let a save through sooner, so the steps are short only while saves are being made.
type stride struct {
	savedAt atomic.Int64 // when a save was last made here or taken from a peer
}

func (s *stride) noteSave(now time.Time) { s.savedAt.Store(now.UnixNano()) }

func (s *stride) short(now time.Time) bool {
	return now.Sub(time.Unix(0, s.savedAt.Load())).Abs() < time.Second
}

const (
	// shortStep is as many versions as share a signature.
	shortStep = 16
	// A pause follows a bulk commit if more bulk data came in meanwhile. Back to back,
	// they would keep the disk from the commits that someone waits for.
	bulkPause, longBulkPause = 8 * time.Millisecond, 40 * time.Millisecond
)

// versions returns how many to archive in one hold of the lock.
func (s *stride) versions(now time.Time, usual int) int {
	if s.short(now) {
		return shortStep
	}
	return usual
}

func (s *stride) pause(now time.Time) time.Duration {
	if s.short(now) {
		return longBulkPause
	}
	return bulkPause
}

// Stride returns how many files an import should save in its next Change.
func (l *Lease) Stride() int { return l.r.stride.versions(l.r.cfg.Now(), 2*shortStep) }
