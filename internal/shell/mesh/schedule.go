package mesh

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// A member that went missing lately is dialled every eagerPace, which bounds
	// the time to reconnect after a heal. One that stays away is most likely
	// switched off, and will dial us when it returns.
	eagerPace = 3 * time.Second
	eagerFor  = 10 * time.Minute
	idlePace  = 30 * time.Second
	// absentAfter replaces eagerFor when our hub has lost the member too.
	absentAfter = 10 * time.Second
	// A silent member that has yet to hear of a removal is dialled every
	// knockPace, for eagerFor. Its hub could tell it too, but may be working
	// through thousands of devices that came back with it. One that was last
	// reached over QUIC is found as soon by the pings.
	knockPace = 250 * time.Millisecond
	// arrivalLead is how long a member that has just come to a hub has for
	// dialling us. If both dialled at once, there would be two handshakes.
	arrivalLead = time.Second
	// A member that was last reached over QUIC, and has been silent for absentAfter, is
	// dialled over TCP only every tcpPace. The pings go on.
	tcpPace = 20 * time.Second
	// callerLead is how long a member whose handshake has begun to arrive is left to finish it.
	callerLead = 3 * time.Second
	// firstDelay starts the back-off after a failure that came quickly.
	firstDelay = 100 * time.Millisecond
)

// A schedule says when a peer is dialled next.
type schedule struct {
	due      time.Time
	delay    time.Duration // the next back-off
	missing  time.Time     // since when we have been dialling in vain
	began    time.Time     // when the latest round did
	sighted  time.Time     // when the LAN last brought a round forward
	alive    time.Time     // when a session last heard from the peer
	triedTCP time.Time
	pinged   time.Time
	hurried  time.Time // when it was last pinged between beats
	yielded  time.Time // when it was first left to finish a call of its own
	ponged   []string  // the addresses that have answered a ping in this round
	// expected is set if this device has ended the last session itself, or been away,
	// so that the peer is probably where it was.
	expected  bool
	overRelay bool // its last session was, so the direct ways get no lead
	round     int  // the latest round's number
	pending   bool // the latest round has not ended
	sparing   bool // a spare is being kept, until the dials stop
	dials     context.Context
	stop      context.CancelFunc
	err       error
}

func (s *schedule) pace(now time.Time) time.Duration {
	pace := eagerPace
	if now.Sub(s.missing) >= eagerFor {
		pace = idlePace
	}
	return pace - rand.N(pace/10) // so that a fleet does not dial in step
}

func (s *schedule) backOff(now time.Time) {
	s.due = now.Add(min(s.delay, s.pace(now)))
	s.delay = min(max(2*s.delay, firstDelay), idlePace)
}

// justDialled reports whether a new round would only repeat one under way.
func (s *schedule) justDialled(now time.Time) bool {
	return s.pending && now.Sub(s.began) < directLead
}

// startDials returns the context that stopDials ends.
func (s *schedule) startDials(parent context.Context) context.Context {
	if s.dials == nil {
		s.dials, s.stop = context.WithCancel(parent)
	}
	return s.dials
}

func (s *schedule) stopDials() {
	if s.stop != nil {
		s.stop()
	}
	s.dials, s.stop, s.pending, s.sparing = nil, nil, false, false
}
