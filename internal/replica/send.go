package replica

import (
	"errors"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/chunks"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

const (
	// A frame takes no more versions or chunks once it has this many bytes.
	frameTarget = 384 << 10
	// A bulk lane that asks for frames less than quickFrames apart would spend much of its
	// time waiting for the lock, and gets larger ones. Any larger, and a requested chunk
	// might not fit.
	quickFrames, largeFrameTarget = 2 * time.Millisecond, 704 << 10
	// tableRoom is what a table can add to a frame, in the largest circle.
	tableRoom = 320 << 10
)

// A full peer asks again and again for the start of what it cannot store. Frames to it that
// are under retryFrame are no progress, or no wait for it would ever time out.
const retryFrame = 32 << 10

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
	r.mu.LockFor(l)
	defer r.mu.Unlock()
	s.endIfSilenced()
	if !s.closed && l == lane.Urgent && s.helloDue && !s.listening() {
		return s.stamp(l, s.appendHello(buf)), false
	}
	if l == lane.Urgent && s.owesNotice() {
		s.noticed = true
		return s.stamp(l, protocol.AppendNotice(buf)), false
	}
	f := s.flow
	if f == nil {
		return nil, false
	}
	frame = protocol.BeginData(buf, f.epoch)
	empty := len(frame)
	var ship shipment
	frame = f.gather(l, frame, &ship)
	if ship.scheduled {
		r.sender.review()
	}
	if ship.open != nil {
		r.sender.load(ship.open)
	}
	var carried cargo
	if len(ship.items) > 0 {
		frame = lock.Without(&r.mu, func() []byte {
			readEnvelopes(ship.items)
			return appendChunks(r, frame, ship.items, MaxFrame-tableRoom-ship.envelopes)
		})
		if !s.wasFull || len(frame) >= retryFrame {
			carried = cargoOf(l, ship.items)
			r.gauges.noteSent(carried)
		}
	}
	if l == lane.Bulk && ship.scheduled && r.sender.queue.Sent(&f.peer, len(frame), r.cfg.Now()) {
		r.sender.review()
	}
	// The gate out. The flow ends with its epoch, so if it still stands, the
	// peer is a member and the wraps made now are for exactly today's circle.
	wraps := false
	for i := range ship.items {
		if p := &ship.items[i]; p.version != nil && f.live() {
			frame, wraps = f.appendEnvelope(frame, l, p), true
		}
	}
	if len(ship.items)+len(ship.shipped) > 0 {
		frame = protocol.AppendRoute(frame, ship.route, ship.coming, ship.shipped)
	}
	if ship.served > 0 {
		frame = protocol.AppendServed(frame, ship.served)
	}
	if ship.pulled {
		if frame = protocol.AppendPulled(frame); f.live() {
			r.sender.resume(f)
		}
	}
	if r.health.check() != nil || !f.live() || len(frame) == empty {
		return nil, ship.scheduled
	}
	if s.stamp(l, frame); l == lane.Bulk && ship.full() {
		f.filledAt = r.cfg.Now()
	}
	f.noteLeaving(l, len(frame), carried)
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

func (f *flow) frameTarget(l lane.Lane) int {
	if f.careful() {
		return carefulTarget
	} else if l == lane.Bulk && f.filledAt.Add(quickFrames).After(f.r.cfg.Now()) {
		return largeFrameTarget
	}
	return frameTarget
}

// gather chooses what a frame carries. A frame is for one kind of work, since its route
// is for all of its items.
func (f *flow) gather(l lane.Lane, frame []byte, ship *shipment) []byte {
	queue, now := &f.r.sender.queue, f.r.cfg.Now()
	ship.target = f.frameTarget(l)
	if l == lane.Bulk && f.digestsDue { // They tell the peer that it is behind.
		return frame
	} else if l == lane.Urgent {
		ship.scheduled = f.digestsDue
		frame = f.appendAsks(f.comparing.Append(f.vouching.Append(f.appendReport(frame), f.r.told().Content)))
		if ship.bytes = len(frame); f.requested.serve(l, ship, ship.target) {
			return frame
		}
	}
	f.r.sender.refresh()
	turn := f.outbox.turn(l, now)
	ship.target, ship.route = min(ship.target, ship.bytes+turn.Budget), turn.Route
	if turn.Work == uplink.Answer {
		ship.scheduled = true
		return f.answer(frame, ship)
	}
	for f.outbox.drain(l, ship) {
		item, ok := queue.Take(&f.peer, turn, now)
		if !ok {
			break
		}
		ship.scheduled = true
		f.outbox.add(item, turn, ship)
	}
	return frame
}

// answer serves the peer's requests and its pull, half a frame each.
func (f *flow) answer(frame []byte, ship *shipment) []byte {
	if f.careful() && f.feed.Due() { // There is no room for both.
		return f.gatherFeed(frame, ship)
	} else if ship.target > 1 && !f.careful() { // The size of a requested chunk is a guess, and it may be tiny.
		ship.target = max(ship.target, 2*content.MaxChunk)
	}
	if !f.feed.Due() {
		f.requested.serve(lane.Bulk, ship, ship.target)
		return frame
	}
	f.requested.serve(lane.Bulk, ship, ship.target/2)
	ship.target = max(ship.target, content.MaxChunk/2) // A trickle may be a chunk, which is many headers.
	return f.gatherFeed(frame, ship)
}

// appendAsks appends what this device wants of the peer.
func (f *flow) appendAsks(frame []byte) []byte {
	r, fetcher := f.r, &f.r.wants.fetcher
	if f.untold.Empty() {
		frame = f.pulling.Append(frame)
	}
	if len(f.declineDue) > 0 {
		frame, f.declineDue = protocol.AppendDeclined(frame, f.declineDue), nil
	}
	frame = f.passage.append(frame)
	frame = f.appendAfar(frame)
	now, waited := r.cfg.Now(), f.source.Waiting()
	frame = protocol.AppendRequests(frame, fetcher.Demands(f.source, lane.Urgent, now), true)
	requests, pressing := fetcher.Demands(f.source, lane.Bulk, now), protocol.ForReader
	f.frugal = f.session.metered()
	r.wants.fill(&f.supplier)
	if !r.space.Full() {
		requests = append(requests, r.wants.requests(f.source, fetch.Awaited, now)...)
	}
	awaited := len(requests) > 0
	if !r.wants.putOff() {
		requests = append(requests, r.wants.requests(f.source, fetch.Spare, now)...)
	}
	if needed, _ := fetcher.Active(fetch.Needed); len(requests) > 0 && (awaited || needed > 0) {
		if !awaited {
			pressing = protocol.ForSecondCopy
		}
		frame = protocol.AppendPressing(frame, pressing)
	}
	frame = protocol.AppendRequests(frame, requests, false)
	if !waited && f.source.Waiting() {
		r.clock.WakeAt(now.Add(fetch.StallTime))
	}
	return frame
}

// appendChunks reads the items' chunks into a frame, without the lock. One
// that is missing, or would take the frame past limit, is left out, and the peer
// asks for it. A file's size is only its author's claim.
func appendChunks(r *Replica, frame []byte, items []shipped, limit int) []byte {
	var ids []content.ChunkID
	for i := range items {
		p := &items[i]
		if p.content.Level == 0 && p.content.Stored() && p.bases == nil {
			ids = append(ids[:0], p.content.ID)
		} else {
			ids = goesAlong(&r.stock, p.content, p.bases).AppendIDs(ids[:0])
		}
		end := min(limit, len(frame)+fetch.Small+2*content.MaxChunk) - content.MaxChunk
		frame = r.stock.Read(frame, ids, end, protocol.AppendChunk)
	}
	return frame
}

// goesAlong returns the chunks by which a content differs from its bases. If a large
// one has too many, it returns only the first lists: the peer has to
// ask for the rest anyway, and later saves would wait behind whatever went now.
func goesAlong(stock *chunks.Stock, ref content.Ref, bases []content.Ref) chunks.Listing {
	l := stock.List(ref, bases, chunks.Limit{Chunks: 16 * maxItems, Bytes: fetch.Small})
	if l.Cut && ref.Size > fetch.Small {
		lists := l.Lists()
		return chunks.Listing{Refs: lists[:min(len(lists), 8)]}
	}
	return l
}

// readEnvelopes is called without the lock. It leaves any trouble for appendEnvelope to find.
func readEnvelopes(items []shipped) {
	for i := range items {
		if p := &items[i]; p.version != nil {
			p.stored, _, _ = p.place.Read(p.version.Dot)
		}
	}
}

// outgoing returns a version's envelope and key, for the gate out. It reports false if there is none to send.
func (a *archive) outgoing(p *shipped) (shelf.Item, bool) {
	v := p.version
	it, err := p.stored, error(nil)
	if it.Header.ID != v.ID || it.Envelope.IsStub() && !v.Strike {
		it, _, err = a.shelf.Read(v.Segment, v.Dot)
	}
	if !a.tree.Stubs.Has(v.Dot) && !a.live(v.Dot) && !a.tree.Past.Has(v.Dot) {
		return it, false // It has been forgotten meanwhile.
	} else if errors.Is(err, store.ErrDamaged) || err == nil && (it.Header.ID != v.ID || it.Envelope.IsStub() && v.Kind != folder.Stub && a.live(v.Dot)) {
		a.lose(causal.SetOf(v.Dot))
		return it, false
	} else if a.tree.Stubs.Has(v.Dot) {
		it.Envelope = it.Envelope.Stub()
	}
	if err != nil {
		a.r.health.stop(err)
	}
	return it, err == nil
}

// appendEnvelope wraps a version afresh, whatever epoch it is stored under.
func (f *flow) appendEnvelope(frame []byte, l lane.Lane, p *shipped) []byte {
	r, a, v := f.r, &f.r.archive, p.version
	it, ok := a.outgoing(p)
	if !ok {
		return frame
	}
	w, err := a.shelf.Wrapper(r.log)
	if err == nil {
		err = a.wrap(w, &it, EnvelopeSent, f.session.peer)
	}
	if err != nil {
		r.health.stop(err)
		return frame
	}
	if !f.tableSent[l] && !it.Envelope.IsStub() {
		frame, f.tableSent[l] = protocol.AppendTable(frame, w.Signed), true
	}
	r.health.tap(Event{Kind: VersionSent, Peer: f.session.peer, ID: v.ID, Version: v})
	return protocol.AppendEnvelope(frame, it.Envelope, p.notes)
}
