package replica

import (
	"sync/atomic"
	"time"

	"lockbox/internal/rules/catchup"
	"lockbox/internal/rules/contact"
)

// A device that has slept knows as little as one that has been off, so it starts again. Most sleeps are
// not announced, and a reader can come before the shell has noticed one. So the replica looks for itself.

// sleepGap is the time without a pulse that means a sleep. The leave to talk has run out by then too.
const sleepGap = 8 * time.Second

// pulse is when the shell was last known to be running. It is unset if the shell gives none.
type pulse struct{ at atomic.Pointer[time.Time] }

func (p *pulse) missed(now time.Time) bool {
	at := p.at.Load()
	return at != nil && !contact.Before(now, at.Add(sleepGap))
}

// Pulse says that the shell is running. After the first call, one must follow every four seconds.
// It takes the lock only after a sleep.
func (r *Replica) Pulse() {
	now := r.cfg.Now()
	if r.catchUp.pulse.missed(now) {
		r.mu.Do(r.catchUp.noticeSleep)
	}
	r.catchUp.pulse.at.Store(&now)
}

// Woke says that the machine has been asleep, however briefly. Call it before dialling again.
func (r *Replica) Woke() { r.mu.Do(r.catchUp.wake) }

// NetworkChanged says that the machine has other addresses, which may be the first since it woke.
func (r *Replica) NetworkChanged() {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &r.catchUp
	c.noticeSleep()
	if c.Readdressed(r.cfg.Now()) {
		c.awaitDials()
	}
}

// noticeSleep is called before anything that rests on the device's being up to date.
func (c *catchUp) noticeSleep() {
	if c.pulse.missed(c.r.cfg.Now()) {
		c.wake()
	}
	c.look()
}

// wake drops all that the device has heard of who is in reach. What its sessions have yet to deliver is old too.
func (c *catchUp) wake() {
	r, now := c.r, c.r.cfg.Now()
	if c.pulse.at.Load() != nil {
		c.pulse.at.Store(&now)
	}
	if c.alone() || r.health.usable() != nil {
		return
	}
	c.standstill.lookedAt = time.Time{}
	c.Start, r.peers.present = catchup.BeginAwake(now), nil
	r.reconnect()
	c.awaitDials()
}

// noteReached is called when a member, a hub or a depot answers or calls.
func (c *catchUp) noteReached() {
	c.noticeSleep()
	if c.Reached(c.r.cfg.Now()) {
		c.awaitDials()
	}
}

// awaitDials forgets the dials that have failed, since there may have been no network for them.
func (c *catchUp) awaitDials() {
	r, now := c.r, c.r.cfg.Now()
	r.contact.SettledAt = time.Time{}
	r.depot.dialAfresh(now, r.contact.Paused)
	r.clock.WakeAt(now)
	c.do(catchup.Wake)
}
