package replica

import (
	"slices"

	"lockbox/internal/lane"
)

// A witness is a peer whose folder a refilling device may take for the whole.
// Its hello says that it is filled. That hello can overtake the news of what it
// holds, so it is believed only after a later ping has been answered.
type witness struct {
	ping  uint64 // zero until the peer has made its offers and says that it is filled
	heard bool
}

func (w witness) pending() bool { return w.ping != 0 && !w.heard }

// hearWitnesses reports whether all that some witness holds is here or awaited.
func (r *Replica) hearWitnesses() (heard bool) {
	for f := range r.peers.flows() {
		switch h, w := f.session.theirs, &f.witness; {
		case h == nil || !h.Filled || !f.gotOffers:
			*w = witness{}
		case w.ping == 0:
			r.peers.pings++
			w.ping, f.pingDue = r.peers.pings, true
			f.wake(lane.Urgent)
		case !w.heard && f.pong >= w.ping:
			w.heard, r.catchUp.awaited = true, r.incoming()
		}
		heard = heard || f.witness.heard
	}
	return heard
}

// standing is this device's own fitness to be a witness.
type standing struct {
	filled bool // as its hellos say
	// unoffered has versions that it shows and cannot offer, being damaged or
	// not yet committed, among others that are durable by now.
	unoffered []*entry
}

func (r *Replica) updateStanding() {
	c := &r.catchUp
	for len(c.unoffered) > 0 {
		if e := c.unoffered[0]; !e.durable && (e.commits > 0 || !r.catalog.replaced(e)) {
			break
		}
		pop(&c.unoffered)
	}
	if filled := c.phase == current && len(c.unoffered) == 0; filled != c.filled {
		c.filled = filled
		r.sayHello()
	}
}

// awaitCommits keeps a device that has just refilled from being a witness until
// it can offer all that it shows.
func (r *Replica) awaitCommits() {
	for e := range r.journal.all() {
		if e.shown && !e.durable {
			r.catchUp.unoffered = append(r.catchUp.unoffered, e)
		}
	}
}

// awaitReplacements is called after a survey. A peer's version that awaits its
// commit may have replaced another by way of a third that never came whole. The
// survey then has none of them to offer.
func (r *Replica) awaitReplacements() {
	for l := range r.queues {
		for _, e := range slices.Concat(r.committing[l], r.queues[l].entries) {
			if e.shown && !e.durable && e.replacesAny() && e.Run != r.author.run {
				r.disqualify(e)
			}
		}
	}
}

// disqualify keeps the device from being a witness until e is durable again.
func (r *Replica) disqualify(e *entry) {
	r.catchUp.unoffered = append(r.catchUp.unoffered, e)
	r.updateStanding()
}
