package link

import "time"

// stallPace is how often a Conn with unconfirmed data looks at its progress.
const stallPace = 125 * time.Millisecond

// A progress is how the data that a carrier has taken is getting on.
type progress uint8

const (
	delivered progress = iota // or the carrier cannot tell
	moving
	stalled
)

// A stallWatch has a timer only while data is on its way. The Conn's lock guards it.
type stallWatch struct {
	notify func()
	timer  *time.Timer
	wrote  bool // since the timer was set
	last   progress
}

// Stalled reports whether the data that was sent has stopped getting through, whatever
// else still passes. That takes most of a second to show, and ends if the path recovers.
// Over TCP only Linux can tell. Elsewhere the peer notices the silence.
func (c *Conn) Stalled() bool { return c.carrier.progress() == stalled }

// OnStall has notify called whenever Stalled changes. Call it before Attach.
func (c *Conn) OnStall(notify func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.watch.notify = notify
}

// watchProgress is called as data is handed to the carrier.
func (c *Conn) watchProgress() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := &c.watch; w.timer != nil {
		w.wrote = true
	} else if w.notify != nil {
		w.timer = time.AfterFunc(stallPace, c.checkProgress)
	}
}

func (c *Conn) checkProgress() {
	now := c.carrier.progress()
	c.mu.Lock()
	w, open := &c.watch, c.ctx.Err() == nil
	changed, notify := (now == stalled) != (w.last == stalled), w.notify
	// A carrier can be empty for a moment between a loss and its resend, so it takes two looks.
	if open && (w.wrote || now != delivered || w.last != delivered) {
		w.timer.Reset(stallPace)
	} else {
		w.timer = nil
	}
	w.last, w.wrote = now, false
	c.mu.Unlock()
	if open && changed {
		notify()
	}
}

// A backlog follows the largest QUIC packets that are waiting for an acknowledgement.
// That of a smaller packet proves nothing, since a path can drop packets by their size.
type backlog struct {
	size, tries int
	heard       bool          // a smaller packet has been acknowledged meanwhile
	since, last time.Duration // when the first and the latest of them left
	// rtt is the round trip as the first left. The path's model forgets its queue after a silence,
	// and the wait for one lost packet would then be judged by too short a trip.
	rtt time.Duration
}

// alike is how much a resent packet's size may differ from the first's.
const alike = 64

func (b *backlog) sent(now time.Duration, size int, rtt time.Duration) {
	const forget = 3 * time.Second // a lost datagram is never resent
	if b.size == 0 || now-b.last > forget && size < b.size-alike {
		*b = backlog{since: now, rtt: rtt}
	}
	if size >= b.size-alike {
		b.size, b.tries, b.last = max(b.size, size), b.tries+1, now
	}
}

func (b *backlog) acked(size int) {
	if b.heard = true; size >= b.size-alike {
		*b = backlog{}
	}
}

// stalled needs silence, or that large packets have been sent again in vain: one that was a
// repair shard is not missed.
func (b *backlog) stalled(now, rtt time.Duration) bool {
	patience := 600*time.Millisecond + 3*max(rtt, b.rtt)
	return b.size > 0 && now-b.since > patience && (!b.heard || b.last-b.since > patience*2/3 && b.tries >= 5)
}
