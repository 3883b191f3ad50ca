package sim

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/depot"
	"lockbox/internal/rules/parcel"
)

// A visit is one process's session with a keeper, and its replica.DepotLink.
type visit struct {
	*process
	keeper  *keeper
	session *replica.DepotSession
	lanes   [lane.Count]depotLane
	closed  bool
	opened  time.Duration
	// began is the ledger's clock as it did. liedTo is set once a frame has been spoilt.
	began  int
	liedTo bool
}

// A depotLane is one connection. Its frames are parsed on the way, and encoded again.
type depotLane struct {
	conn           *depot.Conn
	device, keeper parcel.Codec
	// unsent is still in the device's socket, where Reset can take it back.
	unsent                    []parcel.Frame
	writing, sending, serving bool
}

// dialDepot reports whether the process has no more need to dial one.
func (p *process) dialDepot() bool {
	w := p.w
	if w.depots == nil || p.visit != nil || p.paused || p.believes() != circle.Member {
		return true
	} else if p.side != 0 {
		p.replica.DepotUnreachable()
		return false
	}
	v := &visit{process: p, keeper: cmp.Or(w.depots.nearest, pick(w, w.depots.keepers)), opened: w.now, began: w.ledger.tick()}
	memory := v.keeper.Memory
	if p.stolen != nil && v.keeper.lies > 0 {
		w.note(p.device, "hub serves a thief")
		memory = w.emptyDepot(p.seen)
		memory.Changed = v.serve
	}
	for l := range v.lanes {
		v.lanes[l].conn = memory.Connect(p.id())
	}
	p.visit = v
	v.session = p.replica.ConnectDepot("hub", v)
	v.session.BeEager()
	return true
}

// Reset implements replica.DepotLink.
func (v *visit) Reset() {
	if !v.closed {
		v.closed, v.visit = true, nil
		v.redial(v.w.upTo(time.Second) + time.Second/4)
	}
}

func (v *visit) hangUp() {
	if !v.closed {
		v.Reset()
		v.do(0, 0, v.session.Close)
	}
}

// call is process.do for the session, which may install a checkpoint on its urgent lane, or from an inventory.
func (v *visit) call(l lane.Lane, f func()) {
	holds := claim(0)
	if (l == lane.Urgent || v.w.hasInventories()) && (v.w.climate.checkpointAfter > 0 || v.w.rehearsal) { // A rehearsal inherits checkpoints.
		holds = claimStore
	}
	v.do(0, holds, func() {
		v.collecting = true
		f()
	})
}

// Wake implements replica.DepotLink.
func (v *visit) Wake(l lane.Lane) {
	w, c := v.w, &v.lanes[l]
	if c.writing {
		return
	}
	c.writing = true
	w.after(w.upTo(w.climate.latency), func() {
		v.call(l, func() {
			for c.writing = false; !v.closed && len(c.unsent) < socketFrames && v.write(l); {
				v.send(l)
			}
		})
	})
}

func (v *visit) write(l lane.Lane) bool {
	w, c := v.w, &v.lanes[l]
	bytes := v.session.Next(l, nil)
	if bytes == nil || !v.alive() {
		return false
	}
	w.mix(v.device, len(bytes))
	f, err := c.device.Parse(bytes)
	if v.checkNoPlaintext(bytes); err != nil || len(bytes) > parcel.MaxFrame {
		w.fail(Running, "%v wrote its depot a bad frame of %d bytes: %v", v.device, len(bytes), err)
		return false
	}
	c.unsent = append(c.unsent, f)
	return true
}

// send moves frames from the socket to the keeper. A partition holds them up.
func (v *visit) send(l lane.Lane) {
	w, c := v.w, &v.lanes[l]
	if c.sending || len(c.unsent) == 0 {
		return
	}
	c.sending = true
	w.after(w.laneDelay(l), func() {
		if c.sending = false; v.closed || v.side != 0 {
			return
		}
		f := c.unsent[0]
		if len(c.unsent) == socketFrames {
			v.Wake(l)
		}
		c.unsent = c.unsent[1:]
		v.traceFrame(">", l, f)
		v.checkDeposit(f)
		v.overhear(f)
		c.conn.Push(c.keeper.Append(nil, f))
		w.passParcels()
		v.send(l)
	})
}

// serve moves frames from the keeper to the device, one at a time on each lane.
func (v *visit) serve() {
	for l := range lane.Count {
		if c := &v.lanes[l]; !c.serving {
			c.serving = true
			v.w.after(0, func() { v.serveOn(l) })
		}
	}
}

func (v *visit) serveOn(l lane.Lane) {
	w, c := v.w, &v.lanes[l]
	var bytes []byte
	if !v.closed && v.side == 0 {
		bytes = c.conn.Pull()
	}
	if c.serving = bytes != nil; !c.serving {
		return
	}
	f := must.Get(c.keeper.Parse(bytes))
	if refusal, ok := f.(*parcel.Refusal); ok && refusal.Code == parcel.Full {
		w.depots.refusedAt = w.now
	}
	v.checkServed(f)
	f = v.distort(f)
	bytes = c.device.Append(nil, f)
	w.after(w.laneDelay(l), func() {
		v.call(l, func() {
			if v.closed {
				return
			}
			v.traceFrame("<", l, f)
			if page, ok := f.(*parcel.Listing); ok && page.Rooms != nil {
				v.rooms = append(v.rooms, roomNews{w.ledger.clock, page.Rooms.Sealed, page.Quota})
			}
			v.received(v.session.Receive(l, bytes))
			if d, ok := f.(*parcel.Delivery); ok && len(d.Data) > 0 && !v.liedTo {
				note := w.depots.hoard.notes[d.ID]
				v.heard[note.by] = max(v.heard[note.by], note.at)
			}
			clear(bytes) // shows up a replica that keeps the frame
			w.after(0, func() { v.serveOn(l) })
		})
	})
}

func (v *visit) received(err error) {
	if err == nil || !v.alive() {
		return
	}
	refusal, refused := errors.AsType[*parcel.Refusal](err)
	explained := refused && refusal.Code != parcel.Broken || v.liedTo || v.replica.Err() != nil || errors.Is(err, replica.ErrClosed)
	if v.w.note(v.device, "hang up on the depot", err); !explained {
		v.w.fail(Running, "%v hung up on an honest depot: %v", v.device, err)
	}
	v.hangUp()
}

// rewire follows a change of sides, as world.rewire does.
func (v *visit) rewire() {
	for l := range lane.Count {
		v.send(l)
	}
	v.serve()
	v.w.after(heartbeat, func() {
		if v.side != 0 {
			v.hangUp()
		}
	})
}

func (v *visit) traceFrame(way string, l lane.Lane, f parcel.Frame) {
	if w := v.w; w.trace != nil {
		w.tracef("  %v %s depot lane %d %s", v.device, way, l, w.describeDepotFrame(f))
	}
}

// describeDepotFrame numbers the parcels, since their ids differ in each replay.
func (w *world) describeDepotFrame(f parcel.Frame) string {
	h := &w.depots.hoard
	switch f := f.(type) {
	case *parcel.Deposit:
		if l := w.inventoryLabel((*parcel.Sealed)(f)); l != nil {
			return fmt.Sprintf("deposit #%d chunks=%d inventory %+v", len(h.parcels), len(f.Chunks), *l)
		}
		label, _ := w.unseal((*parcel.Sealed)(f))
		return fmt.Sprintf("deposit #%d chunks=%d %s%s", len(h.parcels), len(f.Chunks), describeLabel(label), describeMarks(h.marksOf((*parcel.Sealed)(f))))
	case *parcel.Held:
		return fmt.Sprintf("held #%d", h.find(f.ID))
	case *parcel.Delivery:
		return fmt.Sprintf("delivery #%d bytes=%d", h.find(f.ID), len(f.Data))
	case *parcel.Release:
		return fmt.Sprintf("release #%d verdict=%d", h.find(f.ID), f.Receipt.Verdict)
	case *parcel.Refusal:
		return fmt.Sprintf("refusal #%d %v", h.find(f.ID), f.Code)
	case *parcel.Chunk:
		return fmt.Sprintf("chunk %.3x bytes=%d", f.ID[:], len(f.Data))
	case *parcel.Listing:
		s := fmt.Sprintf("listing reset=%t", f.Reset)
		for _, e := range f.Entries {
			if s += fmt.Sprintf(" #%d", h.find(e.ID)); e.Gone {
				s += "(gone)"
			} else if e.Damaged {
				s += "(damaged)"
			}
		}
		return s
	}
	return fmt.Sprintf("%T", f)
}

func describeMarks(m parcel.Marks) string {
	return fmt.Sprintf(" own=%t yields=%t has=%d kept=%d", m.Own, m.Yields, len(m.Has), len(m.KeptFor))
}

func describeLabel(b []byte) string {
	l, err := deposit.ParseLabel(b)
	switch {
	case err != nil:
		return "not for the anchor"
	case l.Report != nil:
		r := l.Report
		return fmt.Sprintf("note(tips %v has %v asks %v and %v ranges %v)", r.Tips.Dots(), r.Gained, r.Envelopes, r.Content, describeRanges(r.Ranges))
	case l.Part != nil:
		return fmt.Sprintf("part of %v %v", l.Part.Dot, l.Part.Range)
	case l.Checkpoint != causal.ID{}:
		return fmt.Sprintf("checkpoint %.6s proposal=%t", l.Checkpoint, l.Proposal)
	}
	return fmt.Sprintf("headers %v whole %v partial %v", l.Dots, l.Whole, l.Partial)
}

func describeRanges(all []deposit.Unfinished) (words []string) {
	for _, u := range all {
		words = append(words, fmt.Sprint(u.Dot, u.Ranges))
	}
	return words
}
