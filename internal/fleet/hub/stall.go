package hub

// A hub whose disk hangs still answers and beats, so nobody else can tell. It times its own
// writes, and while one is overdue it sends its devices to the other keepers.

import (
	"context"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/shell/hub/wire"
)

// diskPatience gives a disk as long as a hub that is silent gets.
const diskPatience = wire.Silence

var errStalled = wire.Refuse(wire.Full, "its disk does not answer")

// stalled reports whether a write is overdue.
func (s *server) stalled() bool { return s.overdue.Load() > 0 }

// timed waits for a write, and counts it as overdue from diskPatience until it ends.
func (s *server) timed(write func() error) error {
	late := time.AfterFunc(diskPatience, func() {
		s.overdue.Add(1)
		s.log.Error("the disk does not answer, so this hub is not ready")
	})
	defer func() {
		if !late.Stop() {
			s.overdue.Add(-1)
		}
	}()
	return write()
}

// timeCommits runs until ctx ends. An idle hub is found out by its marks.
func (s *server) timeCommits(ctx context.Context) {
	for pace.Sleep(ctx, lookEvery) {
		_ = s.timed(func() error { return s.store.wal.Wait(ctx) }) // A failed commit ends the hub.
	}
}
