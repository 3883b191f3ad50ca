package replica

import (
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
)

// joinBurst counts an urgent change that is about to be made.
func (r *Replica) joinBurst() {
	now := r.cfg.Now()
	if !r.burst.Continues(now) {
		r.stopBurst()
	}
	r.burst.Begin(now)
	if at, any := r.burst.Due(); any {
		r.clock.WakeAt(at)
	}
}

func (r *Replica) stopBurst() {
	r.burst.Stop()
	r.releaseBurst()
}

// DeletesInBurst reports whether a deletion planned now would join a burst, and
// has the reserve to fall back on. Call it from a plan.
func (r *Replica) DeletesInBurst() bool {
	return r.burst.Mutes(r.cfg.Now()) && !r.space.Full()
}

// releaseBurst makes the wake-ups that were put off.
func (r *Replica) releaseBurst() {
	if held, owed := r.burst.Release(); owed {
		for _, d := range held {
			r.sender.queue.Add(uplink.Save{Dot: d}, content.ChunkID{})
		}
		r.cfg.Wake(CommitUrgent)
		r.sender.review()
	}
}
