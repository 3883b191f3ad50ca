package sim

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
)

// redial has the process dial whoever it has no link to, until there is nobody.
func (p *process) redial(delay time.Duration) {
	if p.dialling {
		return
	}
	p.dialling = true
	p.w.after(delay, func() {
		p.do(0, 0, func() {
			p.dialling = false
			p.dialAll()
		})
	})
}

// dialAll is one round of dials.
func (p *process) dialAll() {
	p.round++
	round, missing := p.round, !p.dialHub()
	missing = !p.dialDepot() || missing
	for _, d := range p.w.devices {
		if p.wants(d) {
			missing = true
			p.w.after(p.w.upTo(4*p.w.climate.latency), func() { p.dial(d) })
		}
	}
	if missing {
		p.w.after(8*p.w.climate.latency, func() {
			if p.round == round { // The dials of a later one are still under way.
				p.do(0, 0, p.replica.DialsSettled)
			}
		})
		p.redial(redialTime)
	}
}

// wants reports whether p would dial d. It knows every address, as if from a hub.
func (p *process) wants(d *device) bool {
	peer, known := p.seen.Device(d.id())
	self := p.believes()
	return d != p.device && (peer.State == circle.Member || !known && self == 0) && self != circle.Evicted && self != circle.Held &&
		!slices.ContainsFunc(p.w.conns, func(c *conn) bool {
			return slices.ContainsFunc(c.ends[:], func(e *end) bool { return e.process == p && !e.closed && e.peer == d.id() })
		})
}

func (p *process) dial(d *device) {
	q := d.proc
	if !p.alive() || p.w.apart || q == nil || q.replica == nil || d.side != p.side || slices.Contains(p.barred, d) || (p.held|q.held)&claimCPU != 0 || !p.wants(d) {
		return
	}
	c := &conn{opened: p.w.now, began: p.w.ledger.clock + 1}
	a, b := &end{process: p, conn: c, peer: q.id()}, &end{process: q, conn: c, peer: p.id()}
	a.other, b.other, c.ends = b, a, [2]*end{a, b}
	p.w.note(p.device, "connect", d)
	p.w.conns = append(p.w.conns, c)
	for _, e := range c.ends {
		e.session = e.replica.Connect(e.peer, e)
	}
}

// Reset implements replica.Link. What is on the wire may still arrive.
func (*end) Busy(time.Duration) bool { return false }

func (e *end) Reset() {
	if e.closed {
		return
	}
	w := e.w
	e.closed = true
	if e.other.closed {
		w.conns = slices.DeleteFunc(w.conns, func(c *conn) bool { return c == e.conn })
	}
	notice := w.upTo(8 * w.climate.latency)
	if e.side != e.other.side || w.oneIn(8) {
		notice = heartbeat
	}
	w.after(notice, e.other.hangUp)
	e.redial(w.upTo(time.Second) + time.Second/4)
}

func (e *end) hangUp() {
	if !e.closed {
		e.Reset()
		e.do(0, 0, e.session.Close)
	}
}

func (c *conn) cut() {
	for _, e := range c.ends {
		e.hangUp()
	}
}

func (w *world) dropConns(p *process) {
	if p.visit != nil {
		p.visit.Reset()
	}
	for _, e := range p.ends() {
		e.Reset()
	}
}

// rewire follows a change of sides: links that are cut time out, unless the
// partition heals first, and the others carry on.
func (w *world) rewire() {
	w.stirred = w.now
	for _, c := range w.conns {
		a, b := c.ends[0], c.ends[1]
		for l := range lane.Count {
			a.send(l)
			b.send(l)
		}
		w.after(heartbeat, func() {
			if a.side != b.side {
				c.cut()
			}
		})
	}
	for _, d := range w.devices {
		if d.proc != nil {
			d.proc.redial(w.upTo(heartbeat))
		}
		if d.proc != nil && d.proc.visit != nil {
			d.proc.visit.rewire()
		}
	}
}
