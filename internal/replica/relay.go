package replica

import (
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/uplink"
)

const (
	// Content that was promised is fetched after all once no chunk has come for expectedTime.
	// If two members have it, that is expectedStep, and it is fetched in any case after
	// about twice expectedTime.
	expectedStep, expectedTime = 200 * time.Millisecond, 1500 * time.Millisecond
	// maxShipped bounds the versions of a frame's Shipped that are heeded.
	maxShipped = 8 * maxParcels
)

// passOn queues a frame's chunks for the next member on its route, and notes the route
// in its versions. They all leave through the gate out, like any others.
func (f *flow) passOn(l lane.Lane, d *protocol.Data, chunks []uplink.Item, versions []*arrival) {
	r := f.r
	d.Route = d.Route[:min(len(d.Route), len(r.book.Peers))]
	for _, x := range versions {
		x.route, x.coming = d.Route, d.Coming.Has(x.Header.Dot)
	}
	if len(chunks) > 0 {
		r.wants.expected.movedAt = r.cfg.Now()
		r.sender.queue.Relay(d.Route, l, chunks, r.cfg.Now())
	}
}

// relayVersion is called with a version that has just been admitted.
func (s *sender) relayVersion(x *arrival) {
	item := uplink.Item{Step: uplink.Last, Dot: x.Header.Dot}
	if x.coming {
		item.Step = uplink.Header
	}
	s.queue.Relay(x.route, x.lane, []uplink.Item{item}, s.r.cfg.Now())
	x.route = nil
}

// confirmed is called when the peers are being told that some content is durable here.
func (s *sender) confirmed(dots causal.Set) {
	if len(dots) > 0 {
		s.queue.Release()
		s.review()
	}
}

// takeShipped stops waiting for the content of versions of which no more is coming, and
// passes that word on. A version that comes again without a promise counts as one.
func (f *flow) takeShipped(l lane.Lane, d *protocol.Data, versions []*arrival) {
	w, dots := &f.r.wants, d.Shipped.Take(maxShipped)
	for _, x := range versions {
		if d := x.Header.Dot; !x.coming && (w.expected.dots.Has(d) || len(x.route) > 0 && f.r.archive.log.Frontier.Has(d)) {
			dots = append(dots, d)
		}
	}
	for _, dot := range dots {
		if w.expected.dots.Has(dot) {
			if v := f.r.archive.tree.Get(dot); w.unqueue(dot) && v != nil {
				w.consider(v, &arrival{from: f, lane: l, notes: protocol.Notes{Held: true, Pushed: true}})
			}
		}
		f.r.sender.queue.Relay(d.Route, l, []uplink.Item{{Step: uplink.Last, Dot: dot}}, f.r.cfg.Now())
	}
}

// expected has the queued versions whose content a peer has promised. They are not
// fetched meanwhile.
type expected struct {
	dots causal.Set
	// ripe has those that two members had at lookedAt, and old those that they had at agedAt.
	ripe, old        causal.Set
	lookedAt, agedAt time.Time
	// movedAt is when a chunk last came, or a promise.
	movedAt time.Time
}

// accepts reports whether there is room for all of a promised content. If not, the
// members are told. A fetch then finds out how much of it is needed.
func (w *wants) accepts(v *folder.Version) bool {
	if v.Content.Size <= uplink.Small || w.r.space.Fits(v.Content.Size) {
		return true
	}
	for f := range w.r.peers.flows() {
		f.declineDue.Add(v.Dot)
		f.wake(lane.Urgent)
	}
	return false
}

func (w *wants) expect(d causal.Dot, from *flow) {
	e, now := &w.expected, w.r.cfg.Now()
	if len(e.dots) == 0 {
		*e = expected{lookedAt: now, agedAt: now}
		w.r.clock.WakeAt(now.Add(expectedStep))
	}
	e.dots.Add(d)
	from.promises.Add(d)
	e.movedAt = now
}

// reviewExpected gives up on the promises that have not been kept.
func (w *wants) reviewExpected() {
	r, e := w.r, &w.expected
	if len(e.dots) == 0 || !r.clock.Passed(e.lookedAt.Add(expectedStep)) {
		return
	}
	for f := range r.peers.flows() {
		f.promises = f.promises.Intersect(e.dots)
	}
	var broken causal.Set
	now := r.cfg.Now()
	if quiet := now.Sub(e.movedAt); quiet >= expectedTime {
		broken = e.dots
	} else if quiet >= expectedStep {
		broken = e.ripe.Intersect(e.dots)
	}
	if e.ripe, e.lookedAt = e.dots.Minus(r.book.Thin(e.dots)), now; now.Sub(e.agedAt) >= expectedTime {
		broken, e.old, e.agedAt = broken.Union(e.old.Intersect(e.dots)), e.ripe, now
	}
	if w.stopExpecting(broken); len(e.dots) > 0 {
		r.clock.WakeAt(now.Add(expectedStep))
	}
}

// stopExpecting has some promised content fetched after all.
func (w *wants) stopExpecting(dots causal.Set) {
	if broken := dots.Intersect(w.expected.dots); len(broken) > 0 {
		w.expected.dots = w.expected.dots.Minus(broken)
		w.unchecked.AddAll(broken)
		w.sweepSoon()
		w.poke()
	}
}
