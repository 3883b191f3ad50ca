package replica

import (
	"sync/atomic"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/compare"
	"lockbox/internal/replica/feed"
	"lockbox/internal/replica/fence"
	"lockbox/internal/replica/lookup"
	"lockbox/internal/replica/pull"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/rules/reorder"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/fetch"
)

// flow is the exchange of file data with one peer within one epoch. Nothing
// carries over to the next, which begins by comparing what both ends hold.
type flow struct {
	// watched has the waiting versions that the peer has sent as they were saved, over a link that is not metered.
	watched causal.Set

	r       *Replica
	session *Session
	epoch   circle.Epoch
	supplier

	exchange // report.go
	meeting  meeting
	greeting greeting
	lookups  lookup.Peer
	pulling  pull.Peer
	// noted is set once the device has been told that the peer has news.
	noted bool
	// passedOver is set once a barrier has stopped waiting for the peer's report.
	passedOver bool
	comparing  compare.Peer
	vouching   fence.Peer

	peer    uplink.Peer
	outbox  outbox
	feed    feed.Feed
	transit transit

	// promises has the versions whose content the peer has said is coming. They end with the flow.
	promises  causal.Set
	requested requested
	passage   passage
	afar      afar
	// declined has the large versions that the peer has no room to be sent unasked, and
	// declineDue those that it is to be told this device has none for.
	declined, declineDue causal.Set
	// filledAt is when the last full bulk frame left.
	filledAt time.Time
	// parked has the peer's versions that came before others that they need.
	parked reorder.Buffer[*arrival]

	// Each lane's table is used by that lane's one reader or writer.
	tableSent [lane.Count]bool
	inbound   [lane.Count]inbound
}

// A supplier is a peer or a depot, as something to fetch content from.
type supplier struct {
	// report is what it holds, as last heard.
	report *copies.Report
	source *fetch.Source
	// mayOffer is set if it may have content that is queued here.
	mayOffer bool
	// guessed has the versions of which it is not to be asked for chunks on the
	// chance that it has some: see wants.guess.
	guessed causal.Set
	// frugal is set if its link is metered, so that it is asked for no history.
	frugal bool
}

type inbound struct {
	table *envelope.Table
	// opener is the table's. Frames that are staged ahead of their turn read it too.
	opener     atomic.Pointer[envelope.Opener]
	checkpoint []byte // its parts so far
}

func newFlow(s *Session) *flow {
	r := s.r
	f := &flow{r: r, session: s, epoch: r.log.Epoch(), supplier: supplier{report: r.book.Peer(s.peer)}}
	f.exchange = exchange{digestsDue: true, pong: r.peers.pings}
	f.beginMeeting()
	f.outbox = outbox{r: r, flow: f}
	f.vouching.Report = f.report
	f.source = &fetch.Source{
		Holds: func(d causal.Dot) bool { return f.report.Content.Has(d) },
		Lacks: func(d causal.Dot, claimed bool) {
			if f.guessed.Add(d); claimed {
				f.report.Content.Remove(d)
				r.cache.soon()
			}
		},
		Wake: func() { f.wake(lane.Urgent) },
	}
	if link, ok := s.link.(interface{ RoundTrip() time.Duration }); ok {
		f.source.RoundTrip = link.RoundTrip
	}
	if link, ok := s.link.(meteredLink); ok {
		f.source.Arriving = func() uint64 { return link.Taken(lane.Urgent) + link.Taken(lane.Bulk) }
	}
	f.beginTransit()
	f.beginAfar()
	f.beginGreeting()
	r.wants.fetcher.AddSource(f.source)
	r.wants.flows++
	r.wants.recount()
	r.clock.Signal(Progress)
	r.health.tap(Event{Kind: FlowStarted, Epoch: f.epoch, Peer: s.peer})
	f.peer = uplink.Peer{Link: s.link, Report: f.report, Asked: uplink.Idle}
	r.sender.queue.Join(&f.peer)
	s.flow = f
	r.sender.resume(f)
	f.wake(lane.Urgent)
	return f
}

func (f *flow) end() {
	f.endTransit()
	f.endGreeting()
	f.r.wants.flowEnded(f)
	f.r.puller.drop(f)
	f.r.sender.queue.Leave(&f.peer)
	f.r.reviewMeetings()
	f.r.clock.WakeAt(f.r.cfg.Now())
	f.r.alarms[Reconcile].Nudge()
}

func (f *flow) wake(l lane.Lane) { f.session.link.Wake(l) }

// live reports whether the flow has not ended.
func (f *flow) live() bool { return f.session.flow == f }

// silent reports whether the peer has said nothing for so long that nothing should
// wait for it.
func (f *flow) silent() bool { return f.r.clock.Passed(f.session.heard.Add(silenceTime)) }

// owes reports whether the peer has yet to send its report, or the rest of its answer to a pull.
// Those are waited for as long as the connection lives: on a slow link one frame takes many seconds.
func (f *flow) owes() bool { return !f.reported() || f.pulling.Outstanding() || f.meeting.theirs }

// silenceTime is how long a device waits on a peer that says nothing.
const silenceTime = 2 * time.Second
