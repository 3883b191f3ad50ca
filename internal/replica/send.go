package replica

import (
	"errors"

	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

const (
	// A frame takes no more versions or chunks once it has this many bytes.
	frameTarget = 384 << 10
	// maxParcels and maxHaves bound the time that one frame holds the lock.
	maxParcels = 64
	maxHaves   = 512
	// wrapRoom is what a table and new wraps can add to a frame, in the largest circle.
	wrapRoom = 320 << 10
)

// shipment is what a frame will carry besides its short messages.
type shipment struct {
	parcels []parcel
	bytes   int
	// envelopes is the part of bytes that is known exactly, and cannot be left out.
	envelopes int
	served    int
}

// parcel is a version to send, or a lone chunk.
type parcel struct {
	entry *entry
	// content goes along, but for what it shares with bases.
	content content.Ref
	bases   []content.Ref
}

func (p *shipment) full() bool { return p.bytes >= frameTarget || len(p.parcels) >= maxParcels }

func (p *shipment) addVersion(c *catalog, e *entry) {
	if e == nil || e.loc.File == 0 {
		return
	}
	next := parcel{entry: e}
	if e.whole && e.Content.Stored() && e.Content.Size <= smallFile {
		next.content = e.Content
	}
	if next.content.Stored() && e.replacesAny() {
		for _, prior := range c.tree.Prior(&e.Version) {
			if prior.Content.Size <= 2*smallFile {
				next.bases = append(next.bases, prior.Content)
			}
		}
	}
	p.add(next, e.cost())
}

func (p *shipment) add(next parcel, cost int) {
	p.parcels, p.bytes = append(p.parcels, next), p.bytes+cost
	p.envelopes += int(next.entry.loc.Len)
}

func (p *shipment) addChunk(id content.ChunkID) {
	p.parcels = append(p.parcels, parcel{content: content.Ref{ID: id}})
	p.bytes += content.MaxChunk / 2
}

// Next appends the next frame for a lane to buf[:0], and returns nil if there is
// none. Call it only when the frame can be written at once, so that nothing
// waits outside the gate. One goroutine calls it for each lane.
func (s *Session) Next(l lane.Lane, buf []byte) []byte {
	for {
		frame, retry := s.next(l, buf[:0])
		if !retry {
			s.r.sent.Add(int64(len(frame)))
			return frame
		}
	}
}

func (s *Session) next(l lane.Lane, buf []byte) (frame []byte, retry bool) {
	r := s.r
	r.mu.Lock()
	defer r.mu.Unlock()
	s.endIfSilenced()
	if !s.closed && l == lane.Urgent && s.helloDue {
		return s.stamp(l, protocol.AppendHello(buf, s.hello())), false
	}
	f := s.flow
	if f == nil {
		return nil, false
	}
	frame = protocol.BeginData(buf, f.epoch)
	empty := len(frame)
	var ship shipment
	if l == lane.Urgent {
		frame = f.gatherUrgent(frame, &ship)
	} else {
		frame = f.gatherBulk(frame, &ship)
	}
	if len(ship.parcels) > 0 {
		frame = unlocked(r, func() []byte { return r.appendChunks(frame, ship.parcels, MaxFrame-wrapRoom-ship.envelopes) })
	}
	// The gate out. The flow ends with its epoch, so if it still stands, the
	// peer is a member and the wraps made now are for exactly today's circle.
	if !f.live() {
		return nil, true
	}
	wraps := false
	for _, p := range ship.parcels {
		if p.entry != nil {
			frame, wraps = f.appendEnvelope(frame, l, p.entry), true
		}
	}
	if ship.served > 0 {
		frame = protocol.AppendServed(frame, ship.served)
	}
	if !f.live() || len(frame) == empty {
		return nil, len(ship.parcels) > 0
	}
	s.stamp(l, frame)
	s.unconfirmed[l].lastData = s.sent[l]
	if wraps {
		s.unconfirmed[l].lastWraps = s.sent[l]
	}
	return frame, false
}

func (s *Session) stamp(l lane.Lane, frame []byte) []byte {
	s.sent[l]++
	protocol.Counts{Seq: s.sent[l], Got: s.got}.Stamp(frame)
	return frame
}

func (f *flow) gatherUrgent(frame []byte, ship *shipment) []byte {
	r := f.session.r
	for n := 0; n < maxHaves && len(f.haves) > 0; n++ {
		frame = protocol.AppendHave(frame, pop(&f.haves))
	}
	for n := 0; n < maxHaves && len(f.outbox) > 0 && !ship.full() && f.due(f.outbox[0]); n++ {
		if f.outbox[0].entry == nil && len(f.haves) > 0 {
			break
		}
		switch o := pop(&f.outbox); {
		case o.entry == nil:
			frame = protocol.AppendPong(frame, o.pong)
		case o.haveOnly:
			if o.entry.durable {
				frame = protocol.AppendHave(frame, o.entry.have(false))
			}
		case o.entry.holders&f.slot != 0 || !r.catalog.holds(o.entry):
		case o.bare:
			ship.add(parcel{entry: o.entry}, int(o.entry.loc.Len))
		default:
			ship.addVersion(&r.catalog, o.entry)
			if f.probe == nil || r.catalog.entries[f.probe.key()] == nil {
				f.probe, f.probedAt = o.entry, r.cfg.Now()
			}
		}
	}
	if f.pingDue {
		frame, f.pingDue = protocol.AppendPing(frame, r.peers.pings), false
	}
	if len(f.outbox) > 0 && len(ship.parcels) == 0 {
		f.nudge() // in case all that was taken turned out to be needless
	}
	return r.appendRequests(frame, f)
}

func (f *flow) gatherBulk(frame []byte, ship *shipment) []byte {
	c := &f.session.r.catalog
	frame = f.appendReconciliation(frame)
	ship.bytes = len(frame)
	for len(f.requested) > 0 && !ship.full() {
		if q := pop(&f.requested); q.Chunk != (content.ChunkID{}) {
			ship.addChunk(q.Chunk)
		} else {
			ship.addVersion(c, c.entries[q.Version])
		}
		ship.served++
	}
	for len(f.ahead) > 0 && !ship.full() {
		ship.addChunk(pop(&f.ahead).id)
	}
	return frame
}

// appendChunks reads the parcels' chunks into a frame, without the lock. One
// that is missing, or would take the frame past limit, is left out, and the peer
// asks for it. A file's size is only its author's claim.
func (r *Replica) appendChunks(frame []byte, parcels []parcel, limit int) []byte {
	shared := map[content.ChunkID]bool{}
	share := r.newWalker(func(ref content.Ref) { shared[ref.ID] = true })
	send := r.newWalker(func(ref content.Ref) {
		if !shared[ref.ID] && len(frame) < limit-content.MaxChunk {
			frame, _ = protocol.AppendChunk(frame, func(b []byte) ([]byte, error) { return r.appendChunk(b, ref.ID) })
		}
	})
	for _, p := range parcels {
		clear(shared)
		clear(share.lists)
		for _, base := range p.bases {
			share.whole(base)
		}
		send.whole(p.content)
	}
	r.moved.Add(1)
	return frame
}

// appendEnvelope wraps e afresh, whatever epoch it is stored under.
func (f *flow) appendEnvelope(frame []byte, l lane.Lane, e *entry) []byte {
	r := f.session.r
	if !f.live() || e.loc.File == 0 {
		return frame
	}
	o, err := r.journal.read(e)
	if errors.Is(err, store.ErrDamaged) {
		r.loseEnvelopes(e)
		return frame
	}
	var w *envelope.Wrapper
	var wrapped envelope.Envelope
	if err == nil {
		w, err = r.journal.wrapperFor(r.log, r.cfg.Sign)
	}
	if err == nil {
		wrapped, err = r.wrap(w, o, EnvelopeSent, f.session.peer)
	}
	if err != nil {
		r.stop(err)
		return frame
	}
	if !f.tableSent[l] && e.Kind != folder.Stub {
		frame, f.tableSent[l] = protocol.AppendTable(frame, w.Signed), true
	}
	return protocol.AppendEnvelope(frame, wrapped)
}
