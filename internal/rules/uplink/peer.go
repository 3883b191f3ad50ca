package uplink

import (
	"cmp"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

const (
	// These stand in for a peer's lag and a link's bytes a second, until they are measured.
	assumedLag, assumedRate = 25 * time.Millisecond, 8 << 20
	// A frame is about frameTime on its link, since nothing overtakes it on its lane. It
	// is at least one item, and content stays off the urgent lane if that would take
	// longer than both maxUrgentFrame and a round trip, which is what a loss costs on the bulk lane.
	frameTime, maxUrgentFrame = 10 * time.Millisecond, 100 * time.Millisecond
	// stuckTime is how long a peer may leave its turn unused and still hold others back.
	stuckTime = 500 * time.Millisecond
)

// A Link is the connection to a peer.
type Link interface {
	// Wake asks for a call of Turn. It must not block or call back.
	Wake(lane.Lane)
}

// A Gauge is a Link that knows how its packets fare.
type Gauge interface {
	// Expect is how long n bytes take to be sent and acknowledged, or 0 if that is not known.
	Expect(n int) time.Duration
	// Rate is the bytes a second that the path has been seen to carry, or 0 if Expect only guesses.
	Rate() int
	// Silent reports whether the acknowledgement of packets is overdue.
	Silent() bool
}

// A Capped is a Link that the user may have limited.
type Capped interface {
	// Cap is the limit in bytes a second, or 0.
	Cap() int
}

// A Peer is a member to which file data may pass. The scheduler's owner keeps the
// exported fields up to date.
type Peer struct {
	Link   Link
	Report *copies.Report
	// Limited says that it keeps only some content, by choice or for lack of room.
	Limited bool
	// Metered says that it takes no content unasked, so that it is the last choice for a first copy.
	Metered bool
	// Asked is the class of what it has asked for and is yet to be sent.
	Asked Class

	lanes [lane.Count]way
	// relays has what is to be passed on to it, by the lane that it came on.
	relays [lane.Count]relay
	// last is what the last bulk frame was for, and heldSince when other work than
	// first copies began to wait.
	last      Work
	heldSince time.Time
	// servedUntil is how long its last answer keeps it the one that is served. served is
	// that answer's class, which is Needed or more pressing.
	servedUntil time.Time
	served      Class

	lag time.Duration // its usual time to acknowledge an empty save
	// wait and place are its expectedWait and standing, as of the last ranking.
	wait  time.Duration
	place int
	// late is set from when it is overdue until it acknowledges, and behind while it
	// has to pull before it can be pushed to.
	late, behind bool
	silentSince  time.Time
}

// A way is one lane to a peer.
type way struct {
	copies []Save
	// flight has the saves that have left, until the peer has their headers. ahead is the
	// size of the chunks that have left since the last of them.
	flight []flight
	ahead  int64
	// startedAt is when the oldest of all that left, and movedAt when something last
	// left or was acknowledged.
	startedAt, movedAt time.Time
	// offered is since when it has had a turn to take.
	offered time.Time
}

type flight struct {
	dot   causal.Dot
	bytes int64
	at    time.Time
}

func (w *way) sending(bytes int64, now time.Time) {
	if len(w.flight) == 0 && w.ahead == 0 {
		w.startedAt = now
	}
	w.ahead, w.movedAt = w.ahead+bytes, now
}

// sent notes a version that has left with some bytes. It returns them with those that went ahead.
func (p *Peer) sent(l lane.Lane, d causal.Dot, bytes int64, now time.Time) int64 {
	w := &p.lanes[l]
	w.sending(bytes, now)
	if bytes, w.ahead = w.ahead, 0; !p.Report.Headers.Has(d) {
		w.flight = append(w.flight, flight{d, bytes, now})
	}
	return bytes
}

// copyOf leaves all but a little content behind, for the peer to fetch from whoever has it.
func (p *Peer) copyOf(save Save, l lane.Lane, now time.Time) Item {
	if !save.Fresh || save.Size > usualChunk {
		return Item{Step: Header, Dot: save.Dot}
	} else if l == lane.Urgent {
		p.sent(l, save.Dot, save.Size, now)
	}
	return Item{Step: Whole, Dot: save.Dot}
}

func (p *Peer) acknowledge(moot func(causal.Dot) bool, now time.Time) {
	for l := range lane.Count {
		w, sampled := &p.lanes[l], l == lane.Bulk
		for ; len(w.flight) > 0 && (p.Report.Headers.Has(w.flight[0].dot) || moot(w.flight[0].dot)); sampled = true {
			f := pop(&w.flight)
			if w.movedAt = now; !sampled && p.Report.Headers.Has(f.dot) && f.bytes <= usualChunk {
				p.noteLag(max(time.Microsecond, now.Sub(f.at)-p.transfer(f.bytes)))
			}
		}
	}
	p.late = p.late && len(p.lanes[lane.Urgent].flight)+len(p.lanes[lane.Bulk].flight) > 0
}

// noteLag believes a quick answer sooner than a slow one, which may have met a queue.
func (p *Peer) noteLag(sample time.Duration) {
	if p.lag == 0 || sample < p.lag {
		p.lag = (cmp.Or(p.lag, sample) + sample) / 2
	} else {
		p.lag += min(sample-p.lag, bulkSilence) / 8
	}
}

// CaughtUp says that the peer may now have the headers that it lacked.
func (p *Peer) CaughtUp() { p.behind = false }

// Forget says that what the peer was sent will not all be acknowledged.
func (p *Peer) Forget() {
	for l := range p.lanes {
		p.lanes[l].flight = nil
	}
}

func (p *Peer) expect(bytes int64) time.Duration {
	if g, ok := p.Link.(Gauge); ok {
		return g.Expect(int(bytes))
	}
	return 0
}

func (p *Peer) measured() bool {
	g, ok := p.Link.(Gauge)
	return ok && g.Expect(0) > 0 && g.Rate() > 0
}

func (p *Peer) silent() bool {
	g, ok := p.Link.(Gauge)
	return ok && g.Silent()
}

// transfer is how long some bytes occupy the link.
func (p *Peer) transfer(bytes int64) time.Duration {
	at := func(rate int) time.Duration {
		return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
	}
	took := at(assumedRate)
	if trip := p.expect(0); trip > 0 {
		took = max(0, p.expect(bytes)-trip)
	}
	if limit := p.limit(); limit > 0 {
		return max(took, at(limit))
	}
	return took
}

func (p *Peer) limit() int {
	if c, ok := p.Link.(Capped); ok {
		return c.Cap()
	}
	return 0
}

// underLimit is how long some bytes use up the limit that all links share, or 0 if there is none.
func (p *Peer) underLimit(bytes int) time.Duration {
	if limit := p.limit(); limit > 0 {
		return time.Duration(bytes) * time.Second / time.Duration(limit)
	}
	return 0
}

func (p *Peer) budget(l lane.Lane) int {
	const unlimited = 1 << 20
	if l == lane.Bulk && p.expect(0) == 0 && p.limit() == 0 {
		return unlimited
	}
	bytes := int(min(unlimited*frameTime/max(p.transfer(unlimited), 1), unlimited))
	if l == lane.Urgent { // The peer stores one while the next arrives.
		return min(max(bytes, 1), usualChunk*3/2)
	}
	return max(bytes, tinySave)
}

// takesUrgent reports whether an item of some size is quick enough for the urgent lane.
func (p *Peer) takesUrgent(bytes int64) bool {
	return p.transfer(bytes) <= max(maxUrgentFrame, p.expect(0))
}

// trickle is the time between the items of work that is held back.
func (p *Peer) trickle() time.Duration {
	return min(stuckTime+16*p.transfer(usualChunk), 10*time.Second)
}

// streaming reports whether bulk first copies have lately been on their way to the peer.
func (p *Peer) streaming(now time.Time) bool {
	return now.Sub(p.lanes[lane.Bulk].movedAt) < bulkSilence
}

func (p *Peer) fit() bool     { return !p.late && !p.behind && !p.silent() }
func (p *Peer) onRoute() bool { return !p.Limited && !p.behind }

// expectedWait is how soon the peer would acknowledge a save of some size.
func (p *Peer) expectedWait(size int64, now time.Time) time.Duration {
	wait, w := cmp.Or(p.lag, p.expect(0), assumedLag), &p.lanes[lane.Urgent]
	if len(w.flight) > 0 {
		wait = max(wait, min(now.Sub(w.flight[0].at), bulkPatience))
	}
	return wait + p.transfer(size)
}

// standing orders the peers before their speed does. The lowest is best.
func (p *Peer) standing(size int64) int {
	if p.behind { // It would refuse the save again.
		return 4
	} else if p.Metered {
		return 3
	} else if !p.fit() {
		return 2
	} else if p.Limited && size > tinySave {
		return 1
	}
	return 0
}

// otherWork returns the most pressing work for the bulk lane, apart from first copies.
func (p *Peer) otherWork(relays bool) (Work, Class) {
	switch {
	case p.Asked < Further, p.Asked == Further && p.last != Answer:
		return Answer, p.Asked
	case relays:
		return Relay, Further
	case len(p.lanes[lane.Bulk].copies) > 0:
		return Copy, Further
	case p.Asked == Further:
		return Answer, Further
	}
	return Nothing, Idle
}

// holdsBack reports whether p's work on a lane is a reason for q to wait. It is not
// if p does not take its turns, nor if p's path is so much slower than q's that the
// uplink cannot be what limits it.
func (p *Peer) holdsBack(q *Peer, l lane.Lane, now time.Time) bool {
	frame := p.transfer(usualChunk)
	stuck := now.Sub(cmp.Or(p.lanes[l].offered, now)) > stuckTime+2*frame && !now.Before(p.servedUntil)
	return p == q || !stuck && !p.silent() && (p.expect(0) == 0 || q.expect(0) == 0 || frame < 4*q.transfer(usualChunk))
}
