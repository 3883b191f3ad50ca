// Package tempo says how much work to do at a time, and what to put off, so that neither a
// lone save nor a stream of them pays for the other. It reads no clock.
package tempo

import (
	"sync/atomic"
	"time"
)

// A Stride is how much bulk work does at a time. Long steps finish sooner, and short
// ones let a save through sooner, so the steps are short only while saves are being made.
// It is safe for concurrent use.
type Stride struct {
	savedAt atomic.Int64 // when a save was last made here or taken from a peer
}

// NoteSave is called with each small save.
func (s *Stride) NoteSave(now time.Time) { s.savedAt.Store(now.UnixNano()) }

func (s *Stride) short(now time.Time) bool {
	return now.Sub(time.Unix(0, s.savedAt.Load())).Abs() < time.Second
}

const (
	// ShortStep is as many versions as share a signature.
	ShortStep = 16
	// A pause follows a bulk commit if more bulk data came in meanwhile. Back to back,
	// they would keep the disk from the commits that someone waits for.
	usualPause, LongPause = 8 * time.Millisecond, 40 * time.Millisecond
)

// Versions returns how many to archive in one hold of the lock.
func (s *Stride) Versions(now time.Time, usual int) int {
	if s.short(now) {
		return ShortStep
	}
	return usual
}

// Pause returns the rest between two bulk commits.
func (s *Stride) Pause(now time.Time) time.Duration {
	if s.short(now) {
		return LongPause
	}
	return usualPause
}
