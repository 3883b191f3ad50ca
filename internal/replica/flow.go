package replica

import (
	"slices"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/envelope"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

// flow is the exchange of file data with one peer within one epoch. Nothing
// carries over to the next, which begins by comparing what both ends hold.
type flow struct {
	session *Session
	slot    mask
	epoch   circle.Epoch
	witness witness

	// The urgent lane.
	outbox   []outgoing
	haves    []protocol.Have
	dirs     map[*entry]bool // directories pushed
	inquired []*entry
	pingDue  bool
	pong     uint64

	// lag is the usual wait for an acknowledgement, and probe a push whose
	// acknowledgement is being timed.
	lag      time.Duration
	probe    *entry
	probedAt time.Time

	// The bulk lane.
	requested []protocol.Request // by the peer
	ahead     []streamed
	reconciler
	backlog
	source

	// Each lane's table is used by that lane's one reader or writer.
	tableSent [lane.Count]bool
	inbound   [lane.Count]inbound
}

type inbound struct {
	table    *envelope.Table
	opener   *envelope.Opener
	verifier envelope.Verifier
}

// outgoing is a push, the Have that follows it, or a pong. They keep their
// order, so a link cut at any point leaves a state that once existed.
type outgoing struct {
	entry    *entry
	haveOnly bool
	wait     hedge // unless another peer acknowledges first
	pong     uint64
	bare     bool // send the envelope without the content
}

func newFlow(s *Session) *flow {
	r := s.r
	f := &flow{session: s, slot: s.slot, epoch: r.log.Epoch(), pong: r.peers.pings}
	f.begin()
	f.deferred = slices.Clone(r.author.unflushed())
	r.addSource(f)

	lacks := func(e *entry) bool {
		return e.whole && !e.inOrder && e.holders&f.slot == 0 && e.Author.Value() == r.self
	}
	if thin := r.catalog.thinEntries(); len(thin) <= maxRepush {
		backlog := slices.DeleteFunc(slices.Clone(thin), func(e *entry) bool { return !lacks(e) })
		if backlog = r.catalog.withHistory(backlog, func(e *entry) bool { return !lacks(e) }); len(backlog) <= maxRepush {
			for _, e := range oldestFirst(backlog) {
				f.push(e, hedge{})
			}
		}
	}
	f.wake(lane.Urgent)
	f.wake(lane.Bulk)
	return f
}

func (f *flow) wake(l lane.Lane) { f.session.link.Wake(l) }

// live reports whether the flow has not ended.
func (f *flow) live() bool { return f.session.flow == f }

func (f *flow) tell(h protocol.Have) {
	f.haves = append(f.haves, h)
	f.wake(lane.Urgent)
}
