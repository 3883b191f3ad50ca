package sim

import (
	"errors"
	"fmt"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/circle"
	"lockbox/internal/storage/shelf"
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
	ends   [2]*end
	opened time.Duration
	// began is later on the ledger's clock than all that came before it.
	began int
	// garbled is set once a frame is lost or out of place. TCP would not let
	// that happen, but a replica must do nothing worse than hang up.
	garbled bool
	// tampered is set once a thief has rewritten a frame in either direction. It
	// outlasts the theft, as frames do.
	tampered bool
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
		} else if d := f.parsed.Data; d != nil && d.Checkpoint != nil {
			holds = claimStore
		}
		to.do(0, 0, func() {
			finish := to.stage(l, f)
			// The epoch may change between a frame's chunks and its envelopes.
			e.w.after(e.w.upTo(e.w.climate.jobDelay)*time.Duration(l), func() {
				to.do(0, holds, func() {
					finish()
					out.delivering = false
					e.deliver(l)
				})
			})
		})
	})
}

// stage begins to receive a frame, and returns the rest of the work.
func (e *end) stage(l lane.Lane, f frame) func() {
	if e.closed {
		return func() {}
	}
	bytes := e.tamper(f)
	finish := e.session.Stage(l, bytes)
	return func() {
		if e.w.counts["frame"]++; e.w.trace != nil {
			e.w.tracef("  %v > %v lane %d %s", e.other.device, e.device, l, describe(f.parsed))
		}
		if e.received(finish()); e.completesReport(f.parsed.Data) {
			e.heard[e.other.device] = max(e.heard[e.other.device], e.conn.began)
		}
		clear(bytes) // shows up a replica that keeps the frame
	}
}

// completesReport reports whether a frame that has been received was the end of an honest report.
func (e *end) completesReport(d *protocol.Data) bool {
	return d != nil && d.News != nil && d.News.Complete && e.alive() && d.Epoch == e.seen.Epoch() && !e.closed && !e.conn.garbled && !e.conn.tampered
}

func (e *end) received(err error) {
	if err == nil || !e.alive() {
		return
	}
	excused := e.closed || e.conn.garbled || e.conn.tampered || e.replica.Err() != nil
	if e.w.note(e.device, "hang up", err); !excused && !errors.Is(err, replica.ErrClosed) {
		e.w.fail(Running, "%v hung up on %v: %v", e.device, e.other.device, err)
	}
	e.hangUp()
}

func describe(f protocol.Frame) string {
	if h := f.Hello; h != nil {
		return fmt.Sprintf("hello %.4s records=%d ready=%t refused=%t", h.Epoch, len(h.Records), h.Ready, h.Refused)
	}
	d := f.Data
	s := fmt.Sprintf("data %.4s", d.Epoch)
	add := func(present bool, format string, args ...any) {
		if present {
			s += " " + fmt.Sprintf(format, args...)
		}
	}
	add(d.Digests != nil, "digests")
	add(d.Ask != nil, "ask%+v", d.Ask)
	if n := d.News; n != nil {
		add(true, "news(tips %v lost %v gained %v checkpoints=%d complete=%t)", n.Tips.Dots(), n.Lost, n.Gained, len(n.Checkpoints), n.Complete)
	}
	add(d.Question != nil, "question%+v", d.Question)
	add(d.Answer != nil, "answer%+v", d.Answer)
	add(d.Claim != nil, "claim%+v", d.Claim)
	for _, q := range d.Carried {
		add(true, "carried(by %.6s open=%t %v answered=%d)", q.By, q.Open, q.Versions, len(q.Answered))
	}
	add(len(d.Chunks) > 0, "chunks=%d", len(d.Chunks))
	for _, p := range d.Envelopes {
		var it shelf.Item
		err := it.Read(circle.ID{}, p.Envelope)
		add(err == nil, "version(%v stub=%t %+v)", it.Header.Dot, it.Envelope.IsStub(), p.Notes)
	}
	add(d.Checkpoint != nil, "checkpoint")
	add(d.Pulled, "pulled")
	add(d.Pull != nil, "pull%+v", d.Pull)
	add(d.Served > 0, "served=%d", d.Served)
	add(len(d.Requests)+len(d.Demands) > 0, "requests=%d demands=%d", len(d.Requests), len(d.Demands))
	add(d.Ping+d.Pong > 0, "ping=%d pong=%d", d.Ping, d.Pong)
	return s
}
