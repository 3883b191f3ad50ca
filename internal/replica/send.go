package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/folder"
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
	// maxParcels bounds the time that one frame holds the lock.
	maxParcels = 64
	// tableRoom is what a table can add to a frame, in the largest circle.
	tableRoom = 320 << 10
)

// shipment is what a frame will carry besides its short messages.
type shipment struct {
	parcels       []parcel
	bytes, target int
	// envelopes is the part of bytes that cannot be left out.
	envelopes        int
	served, replaced int
	pulled, closed   bool
	// copies is the content of versions that another peer has already, and firsts the rest.
	copies, firsts int64
}

// parcel is a version to send, or a chunk that goes by itself.
type parcel struct {
	version *folder.Version
	notes   protocol.Notes
	// content goes along, but for what it shares with bases.
	content content.Ref
	bases   []content.Ref
	led     []content.ChunkID // these have gone ahead
	// stored is the envelope, if it has been read from place without the lock.
	place  shelf.Place
	stored shelf.Item
}

func (p *shipment) full() bool {
	return p.closed || p.bytes >= p.target || len(p.parcels) >= maxParcels || p.replaced >= 4*maxParcels
}

// addVersion returns about how many bytes of content go along.
func (p *shipment) addVersion(f *flow, v *folder.Version, bare, pushed bool) (laden int64) {
	r, tree := f.r, f.r.archive.tree
	holders := len(r.book.Holders(v.Dot))
	next := parcel{version: v, place: r.archive.shelf.Place(v.Segment), notes: protocol.Notes{
		Synced: tree.Shown.Has(v.Dot) && (holders > 1 || holders == 1 && v.Author != r.self && !r.archive.unproven.Has(v.Dot)),
		Held:   r.committer.has(v.Dot) || pushed && v.Author == r.self && r.wants.fetcher.Finishing(v.Dot),
		Pushed: pushed,
		Waits:  tree.Waiting.Has(v.Dot),
		Loose:  slices.ContainsFunc(v.Past(), func(d causal.Dot) bool { return !r.archive.log.Frontier.Has(d) }),
	}}
	if !bare && next.notes.Held && v.Content.Stored() && v.Role == folder.Edit && f.wantsContent(v) {
		for _, ref := range v.Replaces[:min(len(v.Replaces), 4)] {
			// A base that was skipped may never reach the peer.
			if old := tree.Named(ref); old != nil && old.Content.Stored() && (f.report.Content.Has(ref.Dot) || old.Content == v.Content || old.Content.Size > fetch.Small) {
				next.bases = append(next.bases, old.Content)
			}
		}
		if laden = min(v.Content.Size, fetch.Small); v.Content.Size <= fetch.Small || next.bases != nil {
			next.content = v.Content
		} else {
			laden = 0
		}
	}
	size := 512 + 64*len(r.book.Peers) + 32*(len(v.Replaces)+len(v.Needs))
	if v.Repeats != nil {
		size += 32 * len(v.Repeats.Authors)
	}
	if v.Extra != nil {
		size += len(folder.AppendMeta(nil, &v.Meta))
	}
	if p.replaced += len(v.Replaces); len(p.parcels) == 2 {
		p.parcels = slices.Grow(p.parcels, maxParcels-2)
	}
	p.parcels, p.bytes, p.envelopes = append(p.parcels, next), p.bytes+size+int(laden), p.envelopes+size
	return laden
}

// wantsContent reports whether v's content is worth sending unasked. It is if v is
// current, or if what replaced v has the same content. It also is if v was written in
// order and its file has since been deleted or renamed over: the peer passes through
// each state of the program that wrote it, and must be able to read them.
func (f *flow) wantsContent(v *folder.Version) bool {
	tree := f.r.archive.tree
	if tree.Shown.Has(v.Dot) {
		return true
	}
	next := tree.Get(v.ReplacedBy())
	return next != nil && (next.Content == v.Content || v.Ordered && next.File != v.File)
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

// Spare reports whether nobody waits for the urgent frame that Next last returned.
// Call it from the same goroutine.
func (s *Session) Spare() bool { return s.spare }

func (s *Session) next(l lane.Lane, buf []byte) (frame []byte, retry bool) {
	r := s.r
	r.mu.LockFor(l)
	defer r.mu.Unlock()
	if s.endIfSilenced(); l == lane.Urgent {
		s.spare = false
	}
	if !s.closed && l == lane.Urgent && s.helloDue {
		return s.stamp(l, protocol.AppendHello(buf, s.hello())), false
	}
	f := s.flow
	if f == nil {
		return nil, false
	}
	frame = protocol.BeginData(buf, f.epoch)
	empty := len(frame)
	ship := shipment{target: f.frameTarget(l)}
	frame = f.gather(l, frame, &ship)
	if len(ship.parcels) > 0 {
		frame = unlocked(r, func() []byte {
			readEnvelopes(ship.parcels)
			return appendChunks(r, frame, ship.parcels, MaxFrame-tableRoom-ship.envelopes)
		})
	}
	// The gate out. The flow ends with its epoch, so if it still stands, the
	// peer is a member and the wraps made now are for exactly today's circle.
	wraps := false
	for i := range ship.parcels {
		if p := &ship.parcels[i]; p.version != nil && f.live() {
			frame, wraps = f.appendEnvelope(frame, l, p), true
		}
	}
	if ship.served > 0 {
		frame = protocol.AppendServed(frame, ship.served)
	}
	if ship.pulled {
		frame = protocol.AppendPulled(frame)
		f.outbox.pushBacklog()
	}
	if r.health.check() != nil || !f.live() || len(frame) == empty {
		return nil, len(ship.parcels) > 0
	}
	if s.stamp(l, frame); l == lane.Urgent {
		s.spare = ship.copies > 0 && ship.firsts <= tinySave && ship.served == 0
	}
	if l == lane.Bulk && ship.full() {
		f.filledAt = r.cfg.Now()
	}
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
	if l == lane.Bulk && f.filledAt.Add(quickFrames).After(f.r.cfg.Now()) {
		return largeFrameTarget
	}
	return frameTarget
}

func (f *flow) gather(l lane.Lane, frame []byte, ship *shipment) []byte {
	if l == lane.Urgent {
		frame = f.appendAsks(f.appendComparison(f.appendVouching(f.appendReport(frame))))
	}
	ship.bytes = len(frame)
	for len(f.requested[l]) > 0 && !ship.full() && (l == lane.Urgent || ship.bytes < ship.target/2 || f.feed.pull == nil && len(f.outbox.queues[l]) == 0) {
		ship.addChunk(pop(&f.requested[l]))
		ship.served++
	}
	if l == lane.Bulk && (f.feed.pull != nil || len(f.feed.parts) > 0) && !ship.full() {
		frame = f.feed.gather(frame, ship)
	}
	for q := &f.outbox.queues[l]; len(*q) > 0 && !ship.full() && f.outbox.due((*q)[0]); {
		if l == lane.Bulk || !(*q)[0].lead.ship(ship, leadStep) {
			f.outbox.ship(l, pop(q), ship)
		}
	}
	if lead := f.r.peers.currentLead(); l == lane.Urgent && lead != nil && lead.flow == f && len(ship.parcels) == 0 {
		lead.ship(ship, 0)
	}
	if l == lane.Bulk && len(f.outbox.queues[l]) == 0 {
		f.outbox.slow = nil
	}
	for l == lane.Bulk && len(f.ahead) > 0 && !ship.full() {
		ship.addChunk(pop(&f.ahead).id)
	}
	return frame
}

func (b *outbox) ship(l lane.Lane, o outgoing, ship *shipment) {
	if b.flow.report.Headers.Has(o.dot) {
		return
	}
	if v := b.r.archive.tree.Get(o.dot); v != nil && b.r.archive.sendable(v) {
		size, at := ship.addVersion(b.flow, v, o.bare, true), b.r.cfg.Now()
		if lead := o.lead; lead != nil {
			ship.parcels[len(ship.parcels)-1].led = lead.ids[:lead.sent]
			size, at = size-size*int64(lead.early)/int64(len(lead.ids)), lead.pushed
		}
		if l == lane.Urgent {
			b.unacked, b.unackedBytes = append(b.unacked, unacked{o.dot, size, at}), b.unackedBytes+size
			if b.r.peers.acknowledged(o.dot) {
				ship.copies += size
			} else {
				ship.firsts += size
			}
		}
	}
}

// appendAsks appends what this device wants of the peer.
func (f *flow) appendAsks(frame []byte) []byte {
	r, fetcher := f.r, &f.r.wants.fetcher
	if f.pullDue != nil && f.untold.Empty() {
		frame, f.pullDue = protocol.AppendPull(frame, f.pullDue), nil
	}
	now, waited := r.cfg.Now(), f.source.Waiting()
	for l := range lane.Count {
		frame = protocol.AppendRequests(frame, fetcher.Demands(f.source, l, now), l == lane.Urgent)
	}
	if r.wants.fill(f); !r.wants.paused() {
		frame = protocol.AppendRequests(frame, fetcher.Requests(f.source, now), false)
	}
	if !waited && f.source.Waiting() {
		r.clock.wakeAt(now.Add(fetch.StallTime))
	}
	return frame
}

// appendChunks reads the parcels' chunks into a frame, without the lock. One
// that is missing, or would take the frame past limit, is left out, and the peer
// asks for it. A file's size is only its author's claim.
func appendChunks(r *Replica, frame []byte, parcels []parcel, limit int) []byte {
	for i := range parcels {
		p := &parcels[i]
		end := min(limit, len(frame)+fetch.Small+2*content.MaxChunk) - content.MaxChunk
		add := func(ref content.Ref) bool {
			if len(frame) < end && !slices.Contains(p.led, ref.ID) {
				frame, _ = protocol.AppendChunk(frame, func(b []byte) ([]byte, error) { return r.stock.Append(b, ref.ID) })
			}
			return len(frame) < end
		}
		if p.content.Level == 0 && p.content.Stored() && p.bases == nil {
			add(p.content)
		} else if p.content.Size > fetch.Small && p.version != nil {
			for _, ref := range smallChange(&r.stock, p.content, p.bases) {
				add(ref)
			}
		} else if p.content.Stored() {
			r.stock.Diff(p.content, p.bases, add)
		}
	}
	r.moved.Add(1)
	return frame
}

// smallChange returns the chunks by which a large content differs from its bases. If
// they are too many to go along, it returns only the first lists: the peer has to
// ask for the rest anyway, and later saves would wait behind whatever went now.
func smallChange(stock *fetch.Stock, ref content.Ref, bases []content.Ref) (chunks []content.Ref) {
	var size int64
	stock.Diff(ref, bases, func(r content.Ref) bool {
		if chunks = append(chunks, r); r.Level == 0 {
			size += r.Size
		}
		return size <= fetch.Small && len(chunks) <= 16*maxParcels
	})
	if size > fetch.Small || len(chunks) > 16*maxParcels {
		chunks = slices.DeleteFunc(chunks, func(r content.Ref) bool { return r.Level == 0 })
		return chunks[:min(len(chunks), 8)]
	}
	return chunks
}

// readEnvelopes is called without the lock. It leaves any trouble for appendEnvelope to find.
func readEnvelopes(parcels []parcel) {
	for i := range parcels {
		if p := &parcels[i]; p.version != nil {
			p.stored, _, _ = p.place.Read(p.version.Dot)
		}
	}
}

// appendEnvelope wraps a version afresh, whatever epoch it is stored under.
func (f *flow) appendEnvelope(frame []byte, l lane.Lane, p *parcel) []byte {
	r, a, v := f.r, &f.r.archive, p.version
	it, err := p.stored, error(nil)
	if it.Header.ID != v.ID || it.Envelope.IsStub() && !v.Strike {
		it, _, err = a.shelf.Read(v.Segment, v.Dot)
	}
	if !a.tree.Stubs.Has(v.Dot) && !a.live(v.Dot) && !a.tree.Past.Has(v.Dot) {
		return frame // It has been forgotten meanwhile.
	} else if errors.Is(err, store.ErrDamaged) || err == nil && (it.Header.ID != v.ID || it.Envelope.IsStub() && v.Kind != folder.Stub && a.live(v.Dot)) {
		a.lose(causal.SetOf(v.Dot))
		return frame
	} else if a.tree.Stubs.Has(v.Dot) {
		it.Envelope = it.Envelope.Stub()
	}
	var w *envelope.Wrapper
	if err == nil {
		w, err = a.shelf.Wrapper(r.log)
	}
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
	return protocol.AppendParcel(frame, it.Envelope, p.notes)
}
