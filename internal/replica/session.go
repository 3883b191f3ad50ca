package replica

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/circle"
)

const (
	// MaxFrame bounds the frames of a session.
	MaxFrame = protocol.MaxFrame
	// A session with no member at one end lasts long enough to show a join, or to be shown a
	// removal: until its link has been idle for outsiderTime. However busy it stays, it ends
	// after outsiderFrames or outsiderLimit, which carry the largest log at 32 kbit/s.
	outsiderTime   = 2 * time.Second
	outsiderFrames = 16
	outsiderLimit  = 10 * time.Minute
	// maxOutsiders bounds such sessions.
	maxOutsiders = 64
)

// Link is the connection under a session. Its methods are called under the
// replica's lock, so they neither block nor call back.
type Link interface {
	// Wake says that Next may have a frame for the lane.
	Wake(lane.Lane)
	// Reset ends the connection. No byte still unsent may leave afterwards.
	Reset()
	// Busy reports whether an urgent frame is leaving, or anything has come within the given
	// time, beyond what an answer takes.
	Busy(within time.Duration) bool
}

// Session is the conversation with one peer over one connection. It exchanges
// logs with anyone, and has a flow only while both ends are members in the same
// epoch.
type Session struct {
	r    *Replica
	peer circle.DeviceID
	link Link

	closed  bool
	cleared bool // the device has asked for a newer log since it was last out of contact
	member  bool
	visit   *visit // nil while both ends are members
	began   time.Time
	heard   time.Time
	levelAt time.Time // when the peer's summary was found equal to ours

	sent, got   [lane.Count]uint32
	unconfirmed unconfirmed

	helloDue, refuse bool
	noticed, listens bool            // see outdated.go
	theirs           *protocol.Hello // their last, without its records
	wasFull          bool            // some Hello of theirs has said Full
	// told is the pair of epochs, ours and theirs, that records were sent for.
	told [2]circle.Epoch
	// rebuttal is why the records that the peer offered do not make it a member.
	rebuttal [][]byte

	flow *flow
}

// A visit is the part of a session in which one end is not a member.
type visit struct {
	began, reviewAt time.Time
	got             uint32 // the urgent frames that came before it
}

// reviewVisit ends the session, unless its logs may still be crossing.
func (s *Session) reviewVisit() {
	v, now := s.visit, s.r.cfg.Now()
	if now.Sub(v.began) >= outsiderLimit || s.got[lane.Urgent]-v.got > outsiderFrames || !s.link.Busy(outsiderTime) {
		s.reset()
		return
	}
	v.reviewAt = now.Add(outsiderTime / 8)
	s.r.clock.WakeAt(v.reviewAt)
}

// unconfirmed tracks frames that may still be in a buffer on this machine.
type unconfirmed [lane.Count]struct {
	confirmed, lastData, lastWraps uint32
}

func (u *unconfirmed) data() bool {
	return u[lane.Urgent].lastData > u[lane.Urgent].confirmed || u[lane.Bulk].lastData > u[lane.Bulk].confirmed
}

// ever is data for a peer whose confirmations are not to be believed.
func (u *unconfirmed) ever() bool { return u[lane.Urgent].lastData > 0 || u[lane.Bulk].lastData > 0 }

func (u *unconfirmed) wraps() bool {
	return u[lane.Urgent].lastWraps > u[lane.Urgent].confirmed || u[lane.Bulk].lastWraps > u[lane.Bulk].confirmed
}

// Connect starts a session with whoever has proved that they hold peer's key.
// It replaces any earlier session with them.
func (r *Replica) Connect(peer circle.DeviceID, link Link) *Session {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	if r.book.Peer(peer) != nil {
		r.catchUp.noteReached()
	}
	p, now := &r.peers, r.cfg.Now()
	s := &Session{r: r, peer: peer, link: link, began: now, heard: now}
	if i := slices.IndexFunc(p.sessions, func(old *Session) bool { return old.peer == peer }); i >= 0 {
		p.sessions[i].reset()
	}
	if r.health.err != nil || peer == r.self || !r.log.Live(peer) && len(p.sessions) >= len(r.book.Peers)+maxOutsiders {
		s.closed = true
		link.Reset()
		return s
	}
	r.contact.Connected(slices.ContainsFunc(p.sessions, (*Session).awaitsClearance), now)
	s.listens = p.takeFirst(peer)
	p.sessions = append(p.sessions, s)
	s.logChanged()
	r.clearSessions()
	r.clock.Signal(Membership)
	return s
}

// Close says that the connection has ended.
func (s *Session) Close() {
	s.r.mu.Do(s.close)
}

func (s *Session) close() {
	if s.closed {
		return
	}
	s.closed = true
	hadFlow := s.flow != nil
	if s.endFlow(); hadFlow && s.r.peers.stranded() && len(s.r.book.Thin(s.r.archive.owed())) > 0 {
		s.r.peers.wanted()
	}
	s.r.peers.sessions = slices.DeleteFunc(s.r.peers.sessions, func(other *Session) bool { return other == s })
	s.r.cfg.Wake(Timers)
	s.r.clock.Signal(Membership)
}

func (s *Session) reset() {
	s.link.Reset()
	s.close()
}

func (s *Session) leaving() bool { return s.theirs != nil && s.theirs.Leaving }

// caches reports whether the peer keeps only some content.
func (s *Session) caches() bool { return s.theirs != nil && s.theirs.Caches }

func (s *Session) sayHello() {
	s.helloDue = true
	s.link.Wake(lane.Urgent)
}

func (p *peers) sayHello() {
	for _, s := range p.sessions {
		s.sayHello()
	}
}

func (s *Session) logChanged() {
	r := s.r
	s.member = r.book.Peer(s.peer) != nil
	if s.member && !errors.Is(r.health.usable(), ErrRemoved) {
		s.visit = nil
	} else if now := r.cfg.Now(); s.visit == nil {
		s.visit = &visit{began: now, reviewAt: now.Add(outsiderTime), got: s.got[lane.Urgent]}
		r.clock.WakeAt(s.visit.reviewAt)
	}
	s.sayHello()
	s.startFlow()
}

// holdTheirs reports whether our log has every record that the peer last said it has.
func (s *Session) holdTheirs() bool {
	return s.theirs != nil && s.theirs.Epoch != circle.Epoch{} &&
		!slices.ContainsFunc(s.theirs.Heads, func(id circle.RecordID) bool { return !s.r.log.Has(id) })
}

// hello says what the peer may know. An outsider learns only of its own
// removal, and that its leave has been stored.
func (s *Session) hello() *protocol.Hello {
	r := s.r
	h := &protocol.Hello{Refused: s.refuse}
	s.helloDue, s.refuse = false, false
	if s.member {
		h.Epoch, h.Heads = r.log.Epoch(), r.log.Heads()
		h.Ready, h.Rewrapped, h.Full = s.cleared, r.rewrapper.stale() == 0, r.wants.short()
		h.Caches, h.Ignored, h.Leaving = r.cache.on(), r.peers.ignored, r.peers.handovers > 0
		h.Rules, h.Paused, h.Metered = r.rulesDigest(), r.contact.Paused, r.meter.on
		if s.sent[lane.Urgent] == 0 && r.catchUp.Claim.Whole() {
			h.Summary = r.catchUp.summary()
		}
	}
	if s.theirs == nil && !h.Refused {
		return h
	}
	var theirs protocol.Hello
	if s.theirs != nil {
		theirs = *s.theirs
	}
	if _, known := r.log.Device(s.peer); known && s.holdTheirs() {
		h.Ack = theirs.Epoch
	}
	if pair := [2]circle.Epoch{r.log.Epoch(), theirs.Epoch}; pair != s.told && pair[0] != pair[1] {
		s.told = pair
		size := 0
		for _, record := range append(r.log.Tell(s.peer, theirs.Heads), s.rebuttal...) {
			if size += len(record); size > MaxFrame*3/4 {
				break // the peer's next hello brings the rest
			}
			h.Records = append(h.Records, record)
		}
	}
	return h
}

// hear takes a peer's hello. It is called without the lock.
func (s *Session) hear(h *protocol.Hello) error {
	r := s.r
	var rebuttal [][]byte
	before := r.Log()
	if len(h.Records) > 0 {
		// Records that do not count are no reason to hang up: the ones that we
		// have for the peer may be what settles the matter.
		_ = extendLog(r, func(log *circle.Log) (*circle.Log, error) { return log.Hear(s.peer, h.Records) })
		rebuttal, h.Records = r.Log().Rebut(s.peer, h.Heads, h.Records), nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	if s.closed {
		return ErrClosed
	}
	if r.log != before {
		r.catchUp.noteReached()
		r.catchUp.noteNews()
	}
	if len(rebuttal) > 0 {
		s.rebuttal, s.told = rebuttal, [2]circle.Epoch{}
		s.sayHello()
	}
	if h.Summary != nil && r.catchUp.Starting && bytes.Equal(h.Summary, r.catchUp.summary()) {
		s.levelAt = r.cfg.Now()
	}
	news := s.theirs == nil || s.theirs.Epoch != h.Epoch
	s.wasFull = s.wasFull || h.Full
	if h.Leaving != s.leaving() {
		r.cache.soon()
	}
	if s.theirs = h; news && h.Epoch != r.log.Epoch() {
		s.sayHello()
	}
	r.clearSessions()
	s.startFlow()
	if s.noteProtocol(h); s.owesNotice() || s.listens && s.helloDue {
		s.link.Wake(lane.Urgent)
	}
	r.catchUp.review()
	r.clock.Signal(Membership)
	return nil
}

// startFlow starts a flow if both ends have agreed to one.
func (s *Session) startFlow() {
	if s.flow == nil && s.theirs != nil && s.theirs.Ready {
		s.flowIn(s.theirs.Epoch)
	}
}

// flowIn returns the flow, which it starts if need be, or nil if no file data
// may pass in that epoch. Both gates rest on this, and on enterEpoch ending flows.
func (s *Session) flowIn(epoch circle.Epoch) *flow {
	r := s.r
	if s.closed || !s.cleared || !s.member || s.outdated() || epoch != r.log.Epoch() || r.health.usable() != nil {
		return nil
	}
	if s.flow == nil {
		s.flow = newFlow(s)
	}
	return s.flow
}

func (s *Session) endFlow() {
	if f := s.flow; f != nil {
		s.flow = nil
		f.end()
	}
}
