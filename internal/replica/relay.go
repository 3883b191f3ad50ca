package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/uplink"
)

// maxShipped bounds the versions of a frame's Shipped that are heeded.
const maxShipped = 8 * maxItems

// passOn queues a frame's chunks for the next member on its route, and notes the route
// in its versions. They all leave through the gate out, like any others.
func (f *flow) passOn(l lane.Lane, d *protocol.Data, chunks []uplink.Chunk, versions []*arrival) {
	r := f.r
	d.Route = d.Route[:min(len(d.Route), len(r.book.Peers))]
	for _, x := range versions {
		x.route, x.coming = d.Route, d.Coming.Has(x.Header.Dot)
	}
	if len(chunks) > 0 {
		items := make([]uplink.Item, len(chunks))
		for i, c := range chunks {
			items[i].Chunk = c
		}
		r.wants.NoteChunk(r.cfg.Now())
		r.sender.queue.Relay(d.Route, l, items, r.cfg.Now())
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
		if d := x.Header.Dot; !x.coming && (w.Expected.Has(d) || len(x.route) > 0 && f.r.archive.log.Frontier.Has(d)) {
			dots = append(dots, d)
		}
	}
	for _, dot := range dots {
		if w.Expected.Has(dot) {
			if v := f.r.archive.tree.Get(dot); w.Unqueue(dot) && v != nil {
				w.consider(v, &arrival{from: f, lane: l, notes: protocol.Notes{Held: true, Pushed: true}})
			}
		}
		f.r.sender.queue.Relay(d.Route, l, []uplink.Item{{Step: uplink.Last, Dot: dot}}, f.r.cfg.Now())
	}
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
	first := len(w.Expected) == 0
	from.promises.Add(d)
	if w.Expect(d, w.r.cfg.Now()); first {
		w.r.clock.WakeAt(w.ReviewAt())
	}
}

// reviewExpected gives up on the promises that have not been kept.
func (w *wants) reviewExpected() {
	r := w.r
	if len(w.Expected) == 0 || !r.clock.Passed(w.ReviewAt()) {
		return
	}
	for f := range r.peers.flows() {
		f.promises = f.promises.Intersect(w.Expected)
	}
	if w.giveUp(w.Broken(&r.book, r.cfg.Now())); len(w.Expected) > 0 {
		r.clock.WakeAt(w.ReviewAt())
	}
}

// giveUp has some promised content fetched after all.
func (w *wants) giveUp(dots causal.Set) {
	if w.StopExpecting(dots) {
		w.sweepSoon()
		w.poke()
	}
}
