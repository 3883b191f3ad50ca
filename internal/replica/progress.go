package replica

import (
	"maps"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A Gauge tells a wait whether what it waits for is moving. That is any version that was here
// when it was made, or on a member when that was first in touch, any chunk that travels
// by itself, since those name no version, and all of the bulk lane, whose order is not that of
// the saves. Later fresh saves are no progress: a program that keeps writing would otherwise
// keep every wait alive.
type Gauge struct {
	r      *Replica
	ahead  causal.Set
	met    []circle.DeviceID
	meters map[*flow]*reading
	moved  bool
	steps  uint64 // Replica.moved, when it was last looked at
}

// gauges are those that are open. The replica's lock guards them.
type gauges []*Gauge

// Gauge returns a new one, which the caller closes.
func (r *Replica) Gauge() *Gauge {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := &Gauge{r: r, ahead: r.archive.log.Frontier.Dots(), meters: map[*flow]*reading{}, moved: true}
	g.meet()
	r.gauges = append(r.gauges, g)
	return g
}

// Moved reports whether there has been progress since the last call. The first says yes.
func (g *Gauge) Moved() bool {
	g.r.mu.Lock()
	defer g.r.mu.Unlock()
	g.meet()
	g.readMeters()
	steps := g.r.moved.Load()
	moved := g.moved || steps != g.steps
	g.moved, g.steps = false, steps
	return moved
}

// meet takes in what each member held at first. A member's first report is progress too.
func (g *Gauge) meet() {
	for f := range g.r.peers.flows() {
		if f.reported() && !slices.Contains(g.met, f.session.peer) {
			g.met, g.ahead, g.moved = append(g.met, f.session.peer), g.ahead.Union(f.report.Headers), true
		}
	}
}

// readMeters looks for progress within frames.
func (g *Gauge) readMeters() {
	maps.DeleteFunc(g.meters, func(f *flow, _ *reading) bool { return !f.live() })
	for f := range g.r.peers.flows() {
		link, ok := f.session.link.(meteredLink)
		if !ok {
			continue
		}
		if now, last := readMeter(link), g.meters[f]; last == nil {
			g.meters[f] = &now
		} else if f.movedSince(last, now, g.ahead) {
			g.moved = true
		}
	}
}

// Close ends the Gauge.
func (g *Gauge) Close() {
	g.r.mu.Do(func() { g.r.gauges = slices.DeleteFunc(g.r.gauges, func(other *Gauge) bool { return other == g }) })
}

// note is called when versions have been sent, received, stored or confirmed.
func (all gauges) note(dots causal.Set) {
	for _, g := range all {
		g.moved = g.moved || len(dots.Intersect(g.ahead)) > 0
	}
}

// noteTips is note for headers that a member has confirmed.
func (all gauges) noteTips(tips []causal.Tip) {
	for _, g := range all {
		g.moved = g.moved || slices.ContainsFunc(tips, func(t causal.Tip) bool { return g.ahead.Has(causal.Dot{Chain: t.Chain, Seq: t.Seq}) })
	}
}

// noteAny is called for work that every wait may be behind.
func (all gauges) noteAny() {
	for _, g := range all {
		g.moved = true
	}
}

// cargo is what a frame means to waits: some versions, or work that any may be behind.
type cargo struct {
	dots   causal.Set
	forAll bool
}

func cargoOf(l lane.Lane, items []shipped) (c cargo) {
	for i := range items {
		if l == lane.Bulk || items[i].version == nil {
			return cargo{forAll: true}
		}
		c.dots.Add(items[i].version.Dot)
	}
	return c
}

func (c cargo) concerns(ahead causal.Set) bool { return c.forAll || len(c.dots.Intersect(ahead)) > 0 }

// noteSent is note for a frame that has been built.
func (all gauges) noteSent(c cargo) {
	for _, g := range all {
		g.moved = g.moved || c.concerns(g.ahead)
	}
}

// noteReceived is note for a frame that has come. stored says that it brought chunks, which were kept.
func (all gauges) noteReceived(l lane.Lane, versions []*arrival, stored bool) {
	if len(all) == 0 || !stored && all[0].r.space.Full() { // It is sent the same versions again and again.
		return
	} else if stored && len(versions) == 0 || l == lane.Bulk && len(versions) > 0 {
		all.noteAny()
	}
	var dots causal.Set
	for _, v := range versions {
		dots.Add(v.Header.Dot)
	}
	all.note(dots)
}
