package hub

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/shell/hub/wire"
)

// beatGroups spreads the beats over their period. A timer for each device would
// cost more in wake-ups than the beats do in writes.
const beatGroups = 16

// beat sends every device its heartbeats until ctx ends.
func (s *store) beat(ctx context.Context) {
	frame := wire.Encode(0, &wire.Beat{})
	ticker := time.NewTicker(wire.BeatEvery / beatGroups)
	defer ticker.Stop()
	last := time.Now()
	for group := 0; ; group = (group + 1) % beatGroups {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := time.Now()
		if now.Unix() < last.Unix() {
			s.undate(now)
		}
		last = now
		for bucket := group; bucket < wire.Buckets; bucket += beatGroups {
			for _, r := range s.rooms(bucket) {
				r.beat(frame)
			}
		}
	}
}

// beat takes no lock, since a room that is busy verifying is no sign of a dead hub.
func (r *room) beat(frame []byte) {
	sessions := r.watching()
	if seats := r.seats.Load(); seats != nil {
		sessions = append(slices.Clip(*seats), sessions...)
	}
	if len(sessions) == 0 {
		return
	}
	lease := r.lease()
	for _, s := range sessions {
		s.beat(frame, lease)
	}
}
