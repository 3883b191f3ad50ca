package replica

import (
	"slices"
	"time"

	"lockbox/internal/folder"
	"lockbox/internal/lane"
)

const (
	// tinySave is the largest content that goes to all peers at once. A larger
	// one goes to the quickest first, so that the copies do not share an uplink
	// while someone waits.
	tinySave = 16 << 10
	// The others' turn comes when the first acknowledges, or should have. A link
	// that does not know its rate is taken to carry this many bytes a second.
	hedgeRate = 8 << 20
	// assumedLag stands in until a peer's lag is measured.
	assumedLag = 25 * time.Millisecond
	// maxRepush bounds the unsynced versions that a new flow pushes without
	// waiting to learn what the peer holds.
	maxRepush = 64
	// maxLookBack bounds the versions behind a save that its push looks at.
	maxLookBack = 32
)

// push sends a new save to every peer, without waiting for the local commit.
func (r *Replica) push(e *entry) {
	e.pushed = true
	var first *flow
	var wait hedge
	if e.cost() > tinySave {
		now := r.cfg.Now()
		for f := range r.peers.flows() {
			if e.inOrder && f.behind() {
				continue
			}
			if first == nil || f.expectedLag(now) < first.expectedLag(now) {
				first = f
			}
		}
		if first != nil {
			wait = first.hedge(now, e.cost())
		}
	}
	for f := range r.peers.flows() {
		switch {
		case e.inOrder && f.behind():
			f.deferred = append(f.deferred, e)
		case f == first:
			f.push(e, hedge{})
		default:
			f.push(e, wait)
		}
	}
}

// push queues a version, after any directory above it that the peer lacks: a
// file is not safe on a device that cannot say where it belongs.
func (f *flow) push(e *entry, wait hedge) {
	c := &f.session.r.catalog
	for _, v := range c.tree.Ancestors(&e.Version) {
		if dir := c.of(v); dir != nil && dir.holders&f.slot == 0 && !f.dirs[dir] {
			f.pushOne(dir, hedge{})
		}
	}
	if len(e.Replaces) > 0 {
		f.pushLinks(e)
	}
	if !f.dirs[e] {
		f.pushOne(e, wait)
	}
}

// pushLinks queues the envelopes of other devices' versions that tie e to what the
// peer holds. If their holders were lost, e would look like a conflict with that.
func (f *flow) pushLinks(e *entry) {
	c := &f.session.r.catalog
	behind := []*entry{e}
	for i := 0; i < len(behind) && len(behind) <= maxLookBack; i++ {
		for _, v := range c.tree.Prior(&behind[i].Version) {
			if p := c.of(v); p != nil && p.Run != e.Run && p.holders&f.slot == 0 && !slices.Contains(behind, p) {
				behind = append(behind, p)
			}
		}
	}
	for _, p := range slices.Backward(behind[1:]) {
		if p.Links() {
			f.enqueue(outgoing{entry: p, bare: true})
		}
	}
}

func (f *flow) pushOne(e *entry, wait hedge) {
	if e.Kind == folder.Dir || e.Kind == folder.DeletedDir {
		if f.dirs == nil {
			f.dirs = map[*entry]bool{}
		}
		f.dirs[e] = true
	}
	f.enqueue(outgoing{entry: e, wait: wait})
}

func (f *flow) enqueue(o outgoing) {
	if f.outbox = append(f.outbox, o); !f.session.r.burst.muted {
		f.nudge()
	}
}

// nudge wakes the urgent lane if the first of the outbox may go.
func (f *flow) nudge() {
	if len(f.outbox) > 0 && f.due(f.outbox[0]) {
		f.wake(lane.Urgent)
	}
}

func (f *flow) due(o outgoing) bool {
	// A dropped entry has lost its holders, and must not hold up what is behind it.
	return o.wait.until.IsZero() || o.entry.holders != 0 || o.entry.loc.File == 0 || o.wait.over(f.session.r)
}

func (f *flow) expectedLag(now time.Time) time.Duration {
	lag := f.lag
	if lag == 0 {
		lag = assumedLag
	}
	if f.probe != nil {
		return max(lag, now.Sub(f.probedAt))
	}
	return lag
}

// acknowledged records that the peer durably holds e.
func (f *flow) acknowledged(e *entry) {
	r := f.session.r
	if e == f.probe {
		f.probe = nil
		sample := max(time.Microsecond, r.cfg.Now().Sub(f.probedAt)-time.Duration(e.cost())*time.Second/(2*hedgeRate))
		if f.lag == 0 || sample < f.lag {
			f.lag = (f.lag + sample) / 2
		} else {
			f.lag += (sample - f.lag) / 8
		}
		f.lag = max(f.lag, sample/2, time.Microsecond)
	}
	if e == f.last {
		f.last = nil
	}
	if f.acked != nil {
		f.acked[e] = true
	}
	if e.holders&f.slot != 0 {
		return
	}
	e.holders |= f.slot
	delete(f.dirs, e)
	r.moved.Add(1)
	if e.pushed && e.holders == f.slot {
		for other := range r.peers.flows() {
			other.nudge()
		}
	}
}
