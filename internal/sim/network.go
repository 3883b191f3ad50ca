package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
	"lockbox/internal/replica"
)

const (
	// heartbeat is how long a dead link goes unnoticed, and redialTime the
	// pause between rounds of dials.
	heartbeat  = 3 * time.Second
	redialTime = 3 * time.Second
	// socketFrames is how many frames a lane buffers before its writer blocks.
	socketFrames = 3
)

// A conn is a connection. Its lanes overtake each other freely.
type conn struct {
	ends [2]*end
	// garbled is set once a frame is lost or out of place. TCP would not let
	// that happen, but a replica must do nothing worse than hang up.
	garbled bool
}

// An end is one process's side of a conn, and its replica.Link.
type end struct {
	*process
	conn    *conn
	other   *end
	peer    circle.DeviceID
	session *replica.Session
	closed  bool
	out     [lane.Count]pipe
}

// A pipe carries one lane one way.
type pipe struct {
	unsent []frame // still in the sender's socket, where Reset can take them back
	wire   []frame
	// Each stage has one event at most on its way.
	writing, sending, delivering bool
}

type frame struct {
	bytes  []byte
	parsed protocol.Frame
	// recipients are the devices that any envelope in it is wrapped for.
	recipients []circle.DeviceID
}

// redial has the process dial whoever it has no link to, until there is nobody.
func (p *process) redial(delay time.Duration) {
	if p.dialling {
		return
	}
	p.dialling = true
	p.w.after(delay, func() {
		p.do(0, 0, func() {
			p.dialling = false
			missing := !p.dialHub()
			for _, d := range p.w.devices {
				if p.wants(d) {
					missing = true
					p.w.after(p.w.upTo(4*p.w.climate.latency), func() { p.dial(d) })
				}
			}
			if missing {
				p.w.after(8*p.w.climate.latency, func() { p.do(0, 0, p.replica.DialsSettled) })
				p.redial(redialTime)
			}
		})
	})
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
	if !p.alive() || q == nil || q.replica == nil || d.side != p.side || (p.held|q.held)&claimCPU != 0 || !p.wants(d) {
		return
	}
	c := &conn{}
	a, b := &end{process: p, conn: c, peer: q.id()}, &end{process: q, conn: c, peer: p.id()}
	a.other, b.other, c.ends = b, a, [2]*end{a, b}
	p.w.note(p.device, "connect", d)
	p.w.conns = append(p.w.conns, c)
	for _, e := range c.ends {
		e.session = e.replica.Connect(e.peer, e)
	}
}

// Wake implements replica.Link.
func (e *end) Wake(l lane.Lane) {
	out := &e.out[l]
	if out.writing {
		return
	}
	out.writing = true
	e.w.after(e.w.upTo(e.w.climate.latency), func() {
		e.do(0, 0, func() {
			out.writing = false
			for !e.closed && len(out.unsent) < socketFrames && e.write(l) {
				e.send(l)
			}
		})
	})
}

// write moves a frame from the replica to the socket, if it has one.
func (e *end) write(l lane.Lane) bool {
	e.w.watch.wrappedFor = nil
	bytes := e.session.Next(l, nil)
	if bytes == nil || !e.alive() {
		return false
	}
	e.w.mix(e.device, len(bytes))
	parsed, err := protocol.Parse(bytes)
	if err != nil || len(bytes) > replica.MaxFrame {
		e.w.fail(Running, "%v wrote a bad frame of %d bytes: %v", e.device, len(bytes), err)
		return false
	}
	e.out[l].unsent = append(e.out[l].unsent, frame{bytes, parsed, e.w.watch.wrappedFor})
	return true
}

// send moves frames from the socket to the wire. A partition holds them up.
func (e *end) send(l lane.Lane) {
	w, out := e.w, &e.out[l]
	if out.sending || len(out.unsent) == 0 || e.side != e.other.side {
		return
	}
	out.sending = true
	w.after(w.laneDelay(l), func() {
		if out.sending = false; e.closed || e.side != e.other.side {
			return
		}
		f := out.unsent[0]
		e.checkLeaving(f)
		if len(out.unsent) == socketFrames {
			e.Wake(l)
		}
		out.unsent, out.wire = out.unsent[1:], append(out.wire, f)
		e.garble(out)
		e.deliver(l)
		e.send(l)
	})
}

func (w *world) laneDelay(l lane.Lane) time.Duration {
	if w.oneIn(w.climate.stall) {
		return w.upTo(2 * time.Second)
	}
	return w.upTo(w.climate.latency << l)
}

// garble may duplicate, drop or misplace the frame that was just sent.
func (e *end) garble(out *pipe) {
	w, last := e.w, len(out.wire)-1
	if !w.oneIn(w.climate.garble) {
		return
	}
	switch choice := w.rng.IntN(4); {
	case choice < 2:
		w.note(e.device, "duplicate frame")
		out.wire = append(out.wire, out.wire[w.rng.IntN(last+1)])
		return
	case choice == 2 && last > 0:
		w.note(e.device, "reorder frames")
		out.wire[last-1], out.wire[last] = out.wire[last], out.wire[last-1]
	default:
		w.note(e.device, "drop frame")
		out.wire = out.wire[:last]
	}
	e.conn.garbled = true
	w.after(heartbeat, e.conn.cut)
}

func (e *end) deliver(l lane.Lane) {
	out, to := &e.out[l], e.other
	if out.delivering || len(out.wire) == 0 {
		return
	}
	out.delivering = true
	e.w.after(e.w.laneDelay(l), func() {
		if len(out.wire) == 0 {
			out.delivering = false
			return
		}
		f, holds := out.wire[0], claim(0)
		if out.wire = out.wire[1:]; f.parsed.Hello != nil && len(f.parsed.Hello.Records) > 0 {
			holds = claimLog
		}
		to.do(0, holds, func() {
			to.receive(l, f)
			out.delivering = false
			e.deliver(l)
		})
	})
}

func (e *end) receive(l lane.Lane, f frame) {
	if e.closed {
		return
	}
	if e.w.counts["frame"]++; e.w.trace != nil {
		e.w.tracef("  %v > %v lane %d %s", e.other.device, e.device, l, describe(f.parsed))
	}
	bytes := e.tamper(f)
	err := e.session.Receive(l, bytes)
	clear(bytes) // shows up a replica that keeps the frame
	if err == nil || !e.alive() {
		return
	}
	excused := e.closed || e.conn.garbled || e.stolen != nil || e.other.stolen != nil || e.replica.Err() != nil
	if e.w.note(e.device, "hang up", err); !excused && !errors.Is(err, replica.ErrClosed) {
		e.w.fail(Running, "%v hung up on %v: %v", e.device, e.other.device, err)
	}
	e.hangUp()
}

// Reset implements replica.Link. What is on the wire may still arrive.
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
	for _, c := range slices.Clone(w.conns) {
		for _, e := range c.ends {
			if e.process == p {
				e.Reset()
			}
		}
	}
}

// rewire follows a change of sides: links that are cut time out, unless the
// partition heals first, and the others carry on.
func (w *world) rewire() {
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
	}
}

func describe(f protocol.Frame) string {
	if h := f.Hello; h != nil {
		return fmt.Sprintf("hello %.4s records=%d ready=%t filled=%t refused=%t", h.Epoch, len(h.Records), h.Ready, h.Filled, h.Refused)
	}
	d := f.Data
	s := fmt.Sprintf("data %.4s envelopes=%d chunks=%d served=%d summaries=%d offered=%t", d.Epoch, len(d.Envelopes), len(d.Chunks), d.Served, len(d.Summaries), d.Offered)
	for _, h := range d.Haves {
		s += fmt.Sprintf(" have(%x offer=%t)", h.Key[:3], h.Offer)
	}
	for _, q := range d.Requests {
		s += fmt.Sprintf(" request(%x %x)", q.Version[:3], q.Chunk[:3])
	}
	return s
}
