package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
)

// A device may reach the holders of a file only by way of a cache, which has chosen not to
// have it. So the device tells its caches what is stranded: what it wants, and nobody in reach
// offers. A cache needs a little of that at a time, until the device has it.

const (
	// strandedDelay is the time between looks. It takes two to call a version stranded, so
	// that no cache fetches what is only late.
	strandedDelay = 2 * time.Second
	// maxStranded bounds the spans of the set that is told, and maxPassing the versions that
	// are held for one peer.
	maxStranded, maxPassing = 1024, 1024
)

// passage is a flow's part in that.
type passage struct {
	// ours is what the peer has been told is stranded here, or is due to be.
	ours causal.Set
	due  bool
	// theirs is what is stranded at the peer, and passing the part that is needed here for it.
	theirs, passing causal.Set
}

func (p *passage) append(frame []byte) []byte {
	if p.due {
		frame, p.due = protocol.AppendStranded(frame, p.ours), false
	}
	return frame
}

func (f *flow) takeStranded(dots *causal.Set) {
	if dots != nil && f.r.cache.on() {
		f.passage.theirs = fewSpans(*dots)
		f.r.wants.reviewStrandedSoon()
	}
}

func fewSpans(dots causal.Set) causal.Set {
	if dots.CountSpans() > maxStranded {
		return causal.SetOf(dots.Take(maxStranded)...)
	}
	return dots
}

// passing returns the versions that a cache needs for its peers' sake.
func (p *peers) passing() (dots causal.Set) {
	for f := range p.flows() {
		dots.AddAll(f.passage.passing)
	}
	return dots
}

// reviewStrandedSoon is called when what is lacked or offered may have changed.
func (w *wants) reviewStrandedSoon() {
	concerned := func(s *Session) bool {
		return s.flow != nil && (s.caches() || len(s.flow.passage.theirs)+len(s.flow.passage.passing) > 0)
	}
	if w.strandedAt.IsZero() && slices.ContainsFunc(w.r.peers.sessions, concerned) {
		w.strandedAt = w.r.cfg.Now().Add(strandedDelay)
		w.r.clock.WakeAt(w.strandedAt)
	}
}

func (w *wants) reviewStranded() {
	r := w.r
	if w.strandedAt.IsZero() || !r.clock.Passed(w.strandedAt) {
		return
	}
	w.strandedAt = time.Time{}
	lacking := r.affordable(w.lacking())
	unoffered := lacking.Minus(r.peers.offered(lacking))
	stranded := unoffered.Intersect(w.unoffered)
	if w.unoffered = unoffered; !stranded.Includes(unoffered) {
		w.reviewStrandedSoon()
	}
	for f := range r.peers.flows() {
		if f.session.caches() {
			f.tellStranded(stranded, lacking)
			f.askAfar()
		}
		f.choosePassing()
	}
}

// offered returns those of some versions that a member or a depot in reach has.
func (p *peers) offered(among causal.Set) causal.Set {
	dots := among.Intersect(p.depot.offered())
	for f := range p.flows() {
		dots.AddAll(among.Intersect(f.report.Content))
	}
	return dots
}

// tellStranded goes on naming what the peer has fetched for this device, so that it stays there.
func (f *flow) tellStranded(stranded, lacking causal.Set) {
	p := &f.passage
	now := fewSpans(stranded.Union(p.ours.Intersect(lacking).Intersect(f.report.Content)))
	if !now.Includes(p.ours) || !p.ours.Includes(now) {
		p.ours, p.due = now, true
		f.wake(lane.Urgent)
	}
}

// choosePassing takes on a quarter of the cache's size, or one file of any size that the disk has room for.
func (f *flow) choosePassing() {
	r, p := f.r, &f.passage
	wanted := p.theirs.Minus(f.report.Content).Minus(r.archive.tree.Past)
	wanted = wanted.Intersect(r.book.Content).Union(r.peers.offered(wanted.Intersect(r.archive.bodies())))
	var chosen causal.Set
	var bytes int64
	for _, d := range append(wanted.Intersect(p.passing).Take(maxPassing), wanted.Minus(p.passing).Take(maxPassing)...) {
		v := r.archive.tree.Get(d)
		if v == nil || !p.passing.Has(d) && !r.book.Content.Has(d) && bytes+v.Content.Size > r.space.Disk().Spare() {
			continue
		} else if bytes += v.Content.Size; len(chosen) > 0 && (bytes > r.cfg.CacheSize/4 || chosen.Len() == maxPassing) {
			break
		}
		chosen.Add(d)
	}
	if len(chosen)+len(p.passing) > 0 {
		p.passing = chosen
		r.cache.soon()
	}
}
