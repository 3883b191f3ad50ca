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
	// heldBack is set if some of those had yet to be shown, and so to replace others.
	heldBack bool
}

func (r *Replica) updateStanding() {
	c := &r.catchUp
	for len(c.unoffered) > 0 && !r.pending(c.unoffered[0]) {
		pop(&c.unoffered)
	}
	if c.heldBack && len(c.unoffered) == 0 {
		c.heldBack, c.unoffered = false, r.commitLinks()
	}
	if filled := c.phase == current && len(c.unoffered) == 0; filled != c.filled {
		c.filled = filled
		r.sayHello()
	}
}

// pending reports whether e is yet to be shown and vouched for.
func (r *Replica) pending(e *entry) bool {
	if r.catalog.replaced(e) {
		return !e.durable && e.commits > 0
	}
	return !e.durable || e.whole && !e.shown
}

// awaitCommits keeps a device that has just refilled from being a witness until
// it can offer all that it shows.
func (r *Replica) awaitCommits() {
	for e := range r.journal.all() {
		if e.shown && !e.durable {
			r.catchUp.unoffered = append(r.catchUp.unoffered, e)
		}
	}
	r.catchUp.unoffered = append(r.catchUp.unoffered, r.commitLinks()...)
}

// awaitReplacements is called after a survey, which offers only what is durable.
// That may leave out the versions by way of which one replaced another.
func (r *Replica) awaitReplacements() {
	c := &r.catchUp
	for _, h := range r.order.held {
		if !h.entry.shown && h.entry.replacesAny() {
			c.heldBack, c.unoffered = true, append(c.unoffered, h.entry)
		}
	}
	c.unoffered = append(c.unoffered, r.commitLinks()...)
	r.updateStanding()
}

// commitLinks returns the peers' versions that have replaced others here, and
// await a commit. One that is itself replaced need not wait for its content.
func (r *Replica) commitLinks() (links []*entry) {
	for _, t := range r.fetcher.fetches {
		if e := t.entry; !t.done && !e.durable && e.commits == 0 && e.Links() && r.catalog.replaced(e) {
			r.queueCommit(lane.Bulk, e)
		}
	}
	for l := range r.queues {
		for _, e := range slices.Concat(r.committing[l], r.queues[l].entries) {
			if (e.shown || r.catalog.replaced(e)) && !e.durable && e.replacesAny() && e.Run != r.author.run {
				links = append(links, e)
			}
		}
	}
	return links
}

// disqualify keeps the device from being a witness until e is durable again.
func (r *Replica) disqualify(e *entry) {
	r.catchUp.unoffered = append(r.catchUp.unoffered, e)
	r.updateStanding()
}
