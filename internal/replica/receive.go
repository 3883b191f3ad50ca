package replica

import (
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/circle"
	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
	"lockbox/internal/store"
)

// maxRequested bounds the requests that a peer may have waiting here.
const maxRequested = 1 << 16

// Receive takes a frame, which it does not keep. One goroutine calls it for
// each lane, in order. After an error the caller closes the connection.
func (s *Session) Receive(l lane.Lane, frame []byte) error { return s.Stage(l, frame)() }

// Stage is Receive in two parts. It hashes and stores the frame's chunks, and
// may do so for several frames at once. The function that it returns does the
// rest, and is called in the frames' order.
func (s *Session) Stage(l lane.Lane, frame []byte) (finish func() error) {
	r := s.r
	r.received.Add(int64(len(frame)))
	parsed, err := protocol.Parse(frame)
	if d := parsed.Data; d != nil && len(d.Chunks) > 0 {
		r.mu.Lock()
		open := s.flowIn(d.Epoch) != nil
		if open && l == lane.Bulk {
			r.upkeep.quietAt = r.cfg.Now().Add(streamQuiet)
		}
		r.mu.Unlock()
		// Chunks need no lock, as they mean nothing without an envelope.
		if open {
			err, d.Chunks = r.putChunks(l, d.Chunks), nil
		}
	}
	return func() error {
		if err != nil && !store.IsFull(err) {
			return err
		}
		return s.receive(l, parsed)
	}
}

func (s *Session) receive(l lane.Lane, parsed protocol.Frame) error {
	r := s.r
	r.mu.Lock()
	fresh, err := s.count(l, parsed.Counts)
	var f *flow
	if fresh && parsed.Data != nil {
		f = s.admit(parsed.Data)
	}
	log := r.log
	r.mu.Unlock()
	if fresh && parsed.Hello != nil {
		return s.hear(parsed.Hello)
	} else if f == nil {
		return err
	}

	d := parsed.Data
	versions, err := f.inbound[l].open(d, log, s.peer, r)
	if err != nil {
		return err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if s.admit(d) != f {
		return nil
	}
	defer r.signal(Progress)
	return f.take(l, d, versions)
}

func (r *Replica) putChunks(l lane.Lane, chunks [][]byte) (err error) {
	b, size := r.store.Chunks.Batch(l, nil), 0
	for i := 0; i < len(chunks) && err == nil; i++ {
		err, size = b.Add(content.HashChunk(chunks[i]), chunks[i]), size+len(chunks[i])
	}
	return r.finishBatch(b, err, size)
}

// count checks a frame's number, and reports whether the frame is new.
func (s *Session) count(l lane.Lane, c protocol.Counts) (bool, error) {
	switch s.endIfSilenced(); {
	case s.closed:
		return false, ErrClosed
	case c.Seq <= s.got[l]:
		return false, nil
	case c.Seq != s.got[l]+1:
		return false, errors.New("a frame was lost")
	}
	s.got[l]++
	for l, got := range c.Got {
		s.unconfirmed[l].confirmed = max(s.unconfirmed[l].confirmed, min(got, s.sent[l]))
	}
	if s.heard = s.r.cfg.Now(); s.slot != 0 {
		if s.r.peers.lastHeard = s.heard; s.cleared {
			s.r.peers.inContact = s.heard.Round(0)
		}
	}
	return true, nil
}

// admit is the gate in. It returns the flow that d belongs to, or refuses d
// with a hello that carries the records the peer lacks. Envelopes are stored
// under the same hold of the lock as the last call of this.
func (s *Session) admit(d *protocol.Data) *flow {
	f := s.flowIn(d.Epoch)
	if f == nil && !s.closed && len(d.Envelopes)+len(d.Chunks) > 0 {
		s.refuse = true
		s.sayHello()
		s.r.peers.refused++
		s.r.tap(Event{Kind: PushRefused, Peer: s.peer, Epoch: d.Epoch})
	}
	return f
}

// open checks d's envelopes: signed by a device of this circle, wrapped by the
// peer for exactly log's members, and opening with our key.
func (in *inbound) open(d *protocol.Data, log *circle.Log, peer circle.DeviceID, r *Replica) ([]opened, error) {
	if d.Table != nil {
		table, err := envelope.ParseTable(slices.Clone(d.Table))
		if err != nil {
			return nil, err
		}
		if table.Sender != peer || !table.Matches(log) {
			return nil, errors.New("the peer's wraps are not for exactly this circle's members")
		}
		if in.opener, err = table.Opener(r.self, r.cfg.KEM[0]); err != nil {
			return nil, err
		}
		in.table = table
	}
	versions := make([]opened, len(d.Envelopes))
	for i, encoded := range d.Envelopes {
		e := new(entry)
		o, err := openEnvelope(log.ID(), encoded, in.opener, e)
		if err == nil {
			err = in.verifier.Verify(o.envelope, &e.Header)
		}
		if err != nil {
			return nil, fmt.Errorf("a version from the peer: %w", err)
		}
		// An evicted author counts: the peer took the version while it could
		// have been called synced.
		if _, known := log.Device(e.Author.Value()); !known {
			return nil, errors.New("the peer sent a version by a device that was never in this circle")
		}
		// It would lie unnoticed until the line's author wrote that far.
		if !e.Place.Line.BelongsTo(e.Author.Value(), e.Run) {
			return nil, errors.New("the peer sent a version that stands on another device's line")
		}
		versions[i] = o
	}
	return versions, nil
}

// take applies a frame that has passed the gate.
func (f *flow) take(l lane.Lane, d *protocol.Data, versions []opened) error {
	r := f.session.r
	if len(versions) > 0 {
		f.takeVersions(l, versions)
	}
	if err := r.served(f, d.Served); err != nil {
		return err
	}
	for _, h := range d.Haves {
		r.takeHave(f, h)
	}
	if len(d.Haves) > 0 {
		r.noteHolders()
	}
	if len(d.Requests) > 0 {
		if f.requested = append(f.requested, d.Requests...); len(f.requested) > maxRequested {
			return errors.New("the peer has asked for too much at once")
		}
		f.wake(lane.Bulk)
	}
	if l == lane.Bulk {
		if err := f.reconcile(d); err != nil || !f.live() {
			return err
		}
	}
	if d.Ping > 0 {
		f.enqueue(outgoing{pong: d.Ping})
	}
	f.pong = max(f.pong, d.Pong)
	r.checkCaughtUp()
	return nil
}

// takeVersions stores the versions that are news, under wraps of our own.
func (f *flow) takeVersions(l lane.Lane, versions []opened) {
	r := f.session.r
	if l == lane.Urgent {
		r.fetcher.lastPush = r.cfg.Now()
	}
	seen := make(map[protocol.Key]bool, len(versions))
	versions = slices.DeleteFunc(versions, func(o opened) bool {
		r.tapEnvelope(EnvelopeAccepted, f.session.peer, o.entry.ID, o.envelope, f.inbound[l].table)
		key := o.entry.key()
		old := r.catalog.entries[key]
		if seen[key] || r.isFull() && !o.entry.deletion() {
			return true
		}
		seen[key] = true
		if old == nil || r.lacksEnvelope(old) && (o.entry.Kind != folder.Stub || old.Kind == folder.Stub && old.loc.File == 0) {
			return false
		}
		if old.durable {
			f.tell(old.have(false))
		}
		r.offerContent(old, f)
		return true
	})
	if len(versions) == 0 || r.storeEnvelopes(versions) != nil {
		return // a full disk acknowledges nothing, and catches up once it has room
	}
	for _, o := range versions {
		e := r.enter(o.entry)
		// While its envelope was lost, no search for damage covered it.
		if e.whole = e.whole && !r.builtOnDamage(e); e.whole {
			r.queueCommit(lane.Bulk, e)
		} else {
			r.startFetch(e, f.slot|e.holders)
		}
		if e == o.entry && e.Author.Value() == r.self && !r.catalog.replaced(e) {
			r.noteRollback()
		}
	}
}

// enter puts a stored version in the catalog, or completes its old entry.
func (r *Replica) enter(e *entry) *entry {
	if old := r.catalog.entries[e.key()]; old == nil {
		// One that is replaced already takes effect now, without being shown.
		now := r.cfg.Now()
		e.shownAt = uint32(now.Unix())
		r.catalog.tree.SetNow(now.UnixNano())
		r.catalog.add(e)
	} else {
		r.journal.discard(old)
		s := r.journal.segment(e.loc.File)
		s.entries[slices.Index(s.entries, e)] = old
		if old.loc = e.loc; old.Kind == folder.Stub {
			old.Meta = e.Meta
		}
		e = old
	}
	if w := r.fetcher.wants[e.key()]; w != nil {
		e.holders |= w.holders
		for f := range r.peers.flows() {
			if f.acked != nil && w.holders&f.slot != 0 {
				f.acked[e] = true // or a survey that is yet to run would forget it
			}
		}
		if !r.lacksEnvelope(e) {
			delete(r.fetcher.wants, e.key())
		}
	}
	return e
}

// lacksEnvelope reports whether e should be fetched again: its record was
// lost, or it came as a stub and nothing here has replaced it.
func (r *Replica) lacksEnvelope(e *entry) bool {
	return e.loc.File == 0 || e.Kind == folder.Stub && !r.catalog.replaced(e)
}
