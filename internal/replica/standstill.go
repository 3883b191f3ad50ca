package replica

import (
	"time"

	"lockbox/internal/base/pace"
)

// A process can stand still for too short a time to count as asleep, or run only now and then. The network has had no chance to
// answer meanwhile. So while the device waits for answers it looks at the clock often, and does not count the time that it has missed.

// lookStep is the time between those looks. A gap of twice that is a standstill.
const lookStep = pace.Step

type standstill struct {
	watched bool
	// lookedAt is zero unless the device is waiting.
	lookedAt, endedAt time.Time
}

// WatchForStandstills says that the shell does the job Timers when it is due, unless the process stands still.
func (r *Replica) WatchForStandstills() {
	r.mu.Do(func() {
		r.catchUp.standstill.watched = true
		r.catchUp.look()
	})
}

// look is called before any of those waits is judged, and whenever one may have begun.
func (c *catchUp) look() {
	r, s := c.r, &c.standstill
	if !s.watched {
		return
	}
	now := r.cfg.Now()
	gap := now.Sub(s.lookedAt)
	if !s.lookedAt.IsZero() && gap > 2*lookStep {
		s.endedAt = now
		c.Postpone(gap - lookStep)
		r.contact.Postpone(gap - lookStep)
		if !r.depot.dialUntil.IsZero() {
			r.depot.dialUntil = r.depot.dialUntil.Add(gap - lookStep)
		}
	}
	if starts := c.Recent(now) && (c.Starting || !c.Met && !r.depot.collected()); !starts && !r.asksMembers(now) {
		s.lookedAt = time.Time{}
		return
	} else if gap >= lookStep {
		s.lookedAt = now
	}
	r.clock.WakeAt(s.lookedAt.Add(lookStep))
}

// justStoodStill reports whether dials that have just run out of time may only have missed their answers.
func (c *catchUp) justStoodStill() bool {
	c.look()
	return c.r.cfg.Now().Sub(c.standstill.endedAt) < lookStep
}
