package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/store"
)

const (
	// maxCheckpoint bounds an encoded checkpoint.
	maxCheckpoint = 64 << 20
)

// Receive takes a frame, which it does not keep. One goroutine calls it for
// each lane, in order. After an error the caller closes the connection.
func (s *Session) Receive(l lane.Lane, frame []byte) error { return s.Stage(l, frame)() }

// Stage is Receive in two parts. It hashes and stores the frame's chunks and checks
// its envelopes, and may do so for several frames at once. The function that it
// returns does the rest, and is called in the frames' order.
func (s *Session) Stage(l lane.Lane, frame []byte) (finish func() error) {
	r := s.r
	r.received.Add(int64(len(frame)))
	parsed, err := protocol.Parse(frame)
	refused := false
	var ahead checked
	var stored []uplink.Chunk
	if d := parsed.Data; d != nil && (len(d.Chunks) > 0 || l == lane.Bulk && len(d.Envelopes) > 0) {
		r.mu.LockFor(l)
		f := s.flowIn(d.Epoch)
		open := f != nil
		if open && l == lane.Bulk && len(d.Chunks) > 0 {
			r.collector.NoteArrival(r.cfg.Now())
		}
		// On the urgent lane, what was asked for is a reader's, who may borrow from the margin.
		refused = open && len(d.Chunks) > 0 && (l == lane.Bulk || d.Served == 0) && !r.wants.fetcher.Accepts()
		r.mu.Unlock()
		// Chunks need no lock, as they mean nothing without an envelope.
		if open && !refused && len(d.Chunks) > 0 {
			stored, err = r.stock.Take(l, d.Chunks)
		}
		if open {
			d.Chunks = nil
			ahead = checkAhead(r.cfg.Circle, d.Envelopes, f.inbound[l].opener.Load())
		}
	}
	return func() error {
		if err != nil && !store.IsFull(err) {
			return err
		}
		return s.receive(l, parsed, ahead, stored, refused || err != nil)
	}
}

func (s *Session) receive(l lane.Lane, parsed protocol.Frame, ahead checked, stored []uplink.Chunk, refused bool) error {
	r := s.r
	r.mu.LockFor(l)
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
	versions, err := f.open(l, d, ahead, log)
	if err == nil && d.Checkpoint != nil {
		err = f.takeCheckpointPart(l, d.Checkpoint, log)
	}
	if err != nil {
		return err
	}

	if l == lane.Bulk && len(versions) > 0 {
		r.index.throttle()
	}
	r.mu.LockFor(l)
	defer r.mu.Unlock()
	if s.admit(d) != f {
		return nil
	}
	defer r.clock.Signal(Progress)
	r.gauges.noteReceived(l, versions, len(stored) > 0 && !refused)
	f.passOn(l, d, stored, versions)
	return f.take(l, d, versions, refused)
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
	if s.heard = s.r.cfg.Now(); s.member {
		if s.r.peers.lastHeard = s.heard; s.cleared {
			s.r.contact.Heard(s.heard)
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
		s.r.health.tap(Event{Kind: PushRefused, Peer: s.peer, Epoch: d.Epoch})
	}
	return f
}

// open checks d's envelopes: signed by a device of this circle, wrapped by the
// peer for exactly log's members, and opening with our key. It needs no lock.
func (f *flow) open(l lane.Lane, d *protocol.Data, ahead checked, log *circle.Log) (_ []*arrival, err error) {
	in, versions := &f.inbound[l], ahead.versions
	if d.Table != nil {
		table, err := envelope.ParseTable(slices.Clone(d.Table))
		if err != nil {
			return nil, err
		}
		if table.Sender != f.session.peer || !table.Matches(log) {
			return nil, errors.New("the peer's wraps are not for exactly this circle's members")
		}
		opener, err := table.Opener(f.r.self, f.r.cfg.inbox())
		if err != nil {
			return nil, err
		}
		in.opener.Store(opener)
		in.table = table
	}
	if versions == nil {
		if versions, err = verifyEnvelopes(log.ID(), d.Envelopes); err != nil {
			return nil, err
		}
	}
	if opener := in.opener.Load(); opener == nil || opener != ahead.opener {
		if err := openBodies(versions, opener); err != nil {
			return nil, err
		}
	}
	for _, x := range versions {
		x.from, x.lane = f, l
		// An evicted author counts: the peer took the version while it could
		// have been called synced.
		if _, known := log.Device(x.Header.Author); !known {
			return nil, errors.New("the peer sent a version by a device that was never in this circle")
		}
	}
	return versions, nil
}

// checked is the part of flow.open that has been done ahead of a frame's turn.
type checked struct {
	// versions is nil unless all are signed, and opener unless it has opened them all.
	versions []*arrival
	opener   *envelope.Opener
}

// checkAhead reports no error, since flow.open repeats whatever has failed.
func checkAhead(id circle.ID, envelopes []protocol.Noted, opener *envelope.Opener) checked {
	versions, err := verifyEnvelopes(id, envelopes)
	if err != nil || openBodies(versions, opener) != nil {
		opener = nil
	}
	return checked{versions, opener}
}

func openBodies(versions []*arrival, opener *envelope.Opener) error {
	for _, x := range versions {
		err := x.Unwrap(opener)
		if err == nil && !x.Envelope.IsStub() {
			err = x.Envelope.Open(x.Key, &x.meta)
		}
		if err != nil {
			return fmt.Errorf("a version from the peer: %w", err)
		}
	}
	return nil
}

// verifyEnvelopes reads headers, and checks that their authors have signed them.
func verifyEnvelopes(id circle.ID, envelopes []protocol.Noted) ([]*arrival, error) {
	var verifier envelope.Verifier
	versions := make([]*arrival, len(envelopes))
	for i, p := range envelopes {
		x := &arrival{notes: p.Notes}
		x.Firm, versions[i] = p.Synced, x
		err := x.Read(id, p.Envelope)
		if err == nil {
			err = verifier.Verify(x.Envelope, &x.Header.Header)
		}
		if err != nil {
			return nil, fmt.Errorf("a version from the peer: %w", err)
		}
	}
	return versions, nil
}

// takeCheckpointPart is called without the lock.
func (f *flow) takeCheckpointPart(l lane.Lane, part *protocol.CheckpointPart, log *circle.Log) error {
	in := &f.inbound[l]
	if in.checkpoint = append(in.checkpoint, part.Bytes...); len(in.checkpoint) > maxCheckpoint {
		return errors.New("the peer's checkpoint is too large")
	} else if !part.Last {
		return nil
	}
	k, err := causal.ParseCheckpoint(log.ID(), in.checkpoint)
	if in.checkpoint = nil; err != nil {
		return err
	}
	for _, s := range k.Signers {
		if _, known := log.Device(s.ID); !known {
			return errors.New("a checkpoint is signed by a device that was never in this circle")
		}
	}
	f.r.checkpoints.receive(f, k, part.Proposal)
	return nil
}

// take applies a frame that has passed the gate.
func (f *flow) take(l lane.Lane, d *protocol.Data, versions []*arrival, refused bool) error {
	r := f.r
	if l == lane.Urgent {
		if err := f.takeReport(d); err != nil {
			return err
		}
	}
	if len(versions) > 0 || d.Checkpoint != nil {
		if f.takeVersions(l, versions); !f.live() {
			return nil
		}
	}
	f.takeShipped(l, d, versions)
	if n := len(versions); n > 0 && l == lane.Urgent && versions[n-1].notes.Pushed {
		r.wants.hasten(versions[n-1].Header.Dot)
	}
	if d.Pulled {
		r.puller.answered(f)
	}
	if d.Pull != nil {
		f.takePull(d.Pull)
	}
	if d.Served > 0 {
		if err := r.wants.fetcher.Served(f.source, l, d.Served, refused, r.cfg.Now()); err != nil {
			return err
		}
		r.wants.sweepSoon()
	}
	f.declined.AddAll(d.Declined)
	f.takeStranded(d.Stranded)
	f.takeQuery(d.Query)
	f.takeStatement(d.Statement)
	if err := f.requested.add(d); err != nil {
		return err
	} else if len(d.Demands) > 0 {
		f.wake(lane.Urgent)
	}
	r.sender.review()
	r.puller.review()
	r.catchUp.review()
	return r.health.check()
}

// takeVersions archives the versions that are news, and any that were waiting for them.
// Between steps it lets go of the lock, so that a save or an eviction need not wait. An
// eviction ends the rest.
func (f *flow) takeVersions(l lane.Lane, versions []*arrival) {
	now, most := f.r.cfg.Now(), step
	if l == lane.Bulk {
		most = f.r.stride.Versions(now, step)
	} else if slices.ContainsFunc(versions, func(x *arrival) bool { return x.meta.Content.Stored() }) {
		f.r.stride.NoteSave(now)
	}
	for {
		n := 0
		for weight := 0; n < len(versions) && weight < most; n++ {
			weight += versions[n].weight()
		}
		more := f.takeStep(l, versions[:n])
		if versions = versions[n:]; !more && len(versions) == 0 {
			return
		}
		if f.r.mu.Yield(); !f.live() {
			return
		}
	}
}

// takeStep reports whether more of the parked versions may be ready.
func (f *flow) takeStep(l lane.Lane, versions []*arrival) (more bool) {
	r := f.r
	in := intake{archive: &r.archive}
	for _, x := range versions {
		if x.Received = true; !x.Envelope.IsStub() {
			table := f.inbound[l].table
			r.health.tap(Event{Kind: EnvelopeAccepted, Epoch: table.Epoch, Peer: f.session.peer, ID: x.Header.ID, Envelope: x.Envelope, Table: table})
		}
		if e := x.Envelope; !in.offer(x) && f.parked.Add(x.Header.Dot, 1024+2*(len(e.Header)+len(e.Body)), x) {
			// Its bytes are the frame's until now.
			x.Envelope = envelope.Envelope{Header: bytes.Clone(e.Header), Proof: bytes.Clone(e.Proof), Body: bytes.Clone(e.Body)}
		}
	}
	for moved := true; moved; {
		moved = false
		for other := range r.peers.flows() {
			moved = other.parked.Release(func(x *arrival) bool { return !in.full() && in.offer(x) }) || moved
		}
	}
	// A full disk acknowledges nothing, and pulls again once it has room.
	if _, err := in.finish(); err != nil {
		f.pulling.Asked = nil
		return false
	}
	for _, x := range in.accepted {
		if !x.Covered {
			x.from.outbox.noteSent(x.Header.Dot)
		}
		r.sender.relayVersion(x)
	}
	return in.full()
}
