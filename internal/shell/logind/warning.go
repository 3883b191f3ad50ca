package logind

import (
	"context"
	"os"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/pace"
)

const (
	// Longest is the most by which Lockbox alone holds a sleep up, however much the system allows.
	Longest = 4500 * time.Millisecond
	// ProgramsShare is the part of the time that other programs get, if no lock has to follow.
	ProgramsShare = 0.6

	// lastShare leaves the rest for taking the network down.
	lastShare = 0.9
	poll      = 50 * time.Millisecond
)

// A Warning says that the machine is about to sleep.
type Warning struct {
	// At is when it came, and Limit how long after that the machine sleeps, ready or not.
	At    time.Time
	Limit time.Duration
	// Delay holds the sleep up, and under NetworkManager the network too, while any process has it open. It may be nil.
	Delay *os.File

	// programsBusy reports whether other programs of this user's are holding the sleep up. It may be nil.
	programsBusy func(context.Context) bool
}

// After returns the time by which a share of the Limit is gone.
func (w Warning) After(share float64) time.Time {
	return w.At.Add(time.Duration(share * float64(w.Limit)))
}

// Deadline returns the end of the time for work that begins at start.
func (w Warning) Deadline(start time.Time) time.Time {
	return clock.Earliest(start.Add(Longest), w.After(lastShare))
}

// AwaitPrograms waits for the user's other programs that have asked for time before a sleep, since they may be
// saving. It gives up once a share of the Limit is gone. It returns when they were last seen, or At.
func (w Warning) AwaitPrograms(ctx context.Context, share float64) (seen time.Time) {
	ctx, cancel := context.WithDeadline(ctx, w.After(share))
	defer cancel()
	for seen = w.At; w.programsBusy != nil && w.programsBusy(ctx); pace.Sleep(ctx, poll) {
		seen = time.Now()
	}
	return seen
}
