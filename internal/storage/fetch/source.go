package fetch

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

const (
	// A source's window bounds the bytes asked of it and not yet received. It grows
	// while answers come within queueTime of the quickest, so a slow link holds
	// little that a later request would have to wait behind.
	minWindow, startWindow, maxWindow = 128 << 10, 1 << 20, 32 << 20
	queueTime                         = 250 * time.Millisecond
	maxRequests                       = 8192
	// listCost is the assumed size of a list of chunks.
	listCost = 8 << 10
	// demandCost is the usual size of a chunk that is read ahead.
	demandCost = content.MaxChunk * 3 / 4
	// StallTime is how long a source may answer nothing before it loses its requests
	// to the others. After giveUpTime with no part of an answer, a demand fails, even if there are none.
	StallTime  = 1500 * time.Millisecond
	giveUpTime = 15 * time.Second
)

// Source is a peer that can be asked for chunks.
type Source struct {
	// RoundTrip, if set, returns that of the link's packets just now.
	RoundTrip func() time.Duration
	// Arriving, if set, returns a count that grows while a long frame from the peer is on its way in.
	Arriving func() uint64
	// Holds reports whether the peer has said that it has a version's content.
	Holds func(causal.Dot) bool
	// Wake asks for a call of Requests.
	Wake func()
	// Lacks is called when the peer has failed to send part of a version. claimed says
	// that its report had the version as it was asked.
	Lacks func(d causal.Dot, claimed bool)

	sent     [lane.Count][]*request // by the lane of their answers, in order
	demands  [lane.Count][]*Demand  // to send
	inFlight int
	window   int
	quickest time.Duration
	pace     pace
	// waitingSince is when the peer last answered, or was asked after a pause.
	waitingSince time.Time
	stalled      bool
	// arrived is what Arriving last returned, and arrivedAt when that was news.
	arrived   uint64
	arrivedAt time.Time
}

// hopeUntil is when the source is given up on. On a slow link one frame of answers may take minutes.
func (s *Source) hopeUntil(now time.Time) time.Time {
	if s.Arriving != nil {
		if n := s.Arriving(); n != s.arrived {
			s.arrived, s.arrivedAt = n, now
		}
	}
	if s.arrivedAt.After(s.waitingSince) {
		return s.arrivedAt.Add(giveUpTime)
	}
	return s.waitingSince.Add(giveUpTime)
}

// request is for a chunk, on behalf of some fetches, a demand or both.
type request struct {
	ref     content.Ref
	fetches []*fetch
	demand  *Demand
	source  *Source
	// claimed says that the source had reported the first fetch's version.
	claimed bool
	cost    int
	load    int // the costs of all that was asked for then, its own included
	at      time.Time
	// void is set once the job has been handed back for others to do.
	void bool
}

// prompt is how soon an answer can come. A queue that other traffic has built is
// no reason to ask for less: that would only give it the whole link.
func (s *Source) prompt() time.Duration {
	if s.RoundTrip == nil {
		return s.quickest
	}
	return s.quickest + s.RoundTrip()
}

// latency is the part of an answer's time that does not depend on its size.
func (s *Source) latency() time.Duration {
	if s.RoundTrip != nil {
		if trip := s.RoundTrip(); trip > 0 && (s.quickest == 0 || trip < s.quickest) {
			return trip
		}
	}
	return s.quickest
}

// pace is how fast a source has lately answered bulk requests, while it had some.
type pace struct {
	bytes, seconds float64
	last           time.Time
}

// note takes answers of which the first could have begun to arrive at from.
func (p *pace) note(bytes int, from, now time.Time) {
	const kept = 31.0 / 32
	busy := max(0, min(now.Sub(from), now.Sub(p.last)))
	*p = pace{kept*p.bytes + float64(bytes), kept*p.seconds + busy.Seconds(), now}
}

// transfer guesses how long the source takes to send so many bytes. One that has sent
// nothing is given a chunk for each round trip.
func (s *Source) transfer(bytes int) time.Duration {
	if s.pace.bytes == 0 {
		return max(s.latency(), time.Millisecond) * time.Duration(bytes/demandCost)
	}
	return time.Duration(float64(bytes) / s.pace.bytes * s.pace.seconds * float64(time.Second))
}

func (s *Source) hasRoom() bool {
	return !s.stalled && s.inFlight < s.window && len(s.sent[lane.Bulk]) < maxRequests
}

func (s *Source) hasRoomForSave() bool {
	return !s.stalled && s.inFlight < s.window+Small && len(s.sent[lane.Bulk]) < maxRequests
}

// AddSource starts to use a source.
func (x *Fetcher) AddSource(s *Source) {
	// On a long path the window would take a second to grow, and a waking may last only a few.
	const usualTrip = 40 * time.Millisecond
	s.window, x.sources = startWindow*int(min(max(s.latency()/usualTrip, 1), 4)), append(x.sources, s)
}

// RemoveSource hands what a source was asked for to the others.
func (x *Fetcher) RemoveSource(s *Source) {
	x.sources = slices.DeleteFunc(x.sources, func(other *Source) bool { return other == s })
	x.handBackAll(slices.Concat(s.sent[:]...))
	for _, d := range slices.Concat(s.demands[:]...) {
		x.route(d)
	}
}

func (s *Source) send(l lane.Lane, q *request) {
	if len(s.sent[lane.Urgent])+len(s.sent[lane.Bulk]) == 0 {
		s.waitingSince = q.at
	}
	q.source, s.sent[l], s.inFlight = s, append(s.sent[l], q), s.inFlight+q.cost
	q.load = s.inFlight
}

// Requests fills a source's window, by rank up to last, and in each with small files first.
// While a reader waits, only saves go on.
func (x *Fetcher) Requests(s *Source, last Rank, now time.Time) (ids []content.ChunkID) {
	if len(x.byDot) == 0 || !x.Accepts() {
		return nil
	}
	roomy := x.Fits(0)
	for rank := range last + 1 {
		if rank > Awaited && x.reading() {
			break
		}
		for _, small := range [...]bool{true, false} {
			// A small save does not wait for a window that a reader or a large file has filled.
			room := func() bool {
				return s.hasRoom() || rank == Awaited && small && len(ids) < lookAhead && (x.reading() || s.hasRoomForSave())
			}
			for i := 0; i < len(x.fetches) && x.active[rank][btoi(!small)] > 0 && room(); i++ {
				t := x.fetches[i]
				for len(t.missing) > 0 && t.rank == rank && small == (t.root.Size <= Small) && t.servedBy(s) && room() && (roomy || x.mends(t, 0)) {
					ref := t.missing[0]
					if t.missing = t.missing[1:]; x.ask(s, t, ref, now) {
						ids = append(ids, ref.ID)
					}
					if len(t.missing) == 0 {
						x.advance(t)
					}
				}
			}
		}
	}
	return ids
}

// ask reports whether the chunk needs a request of its own.
func (x *Fetcher) ask(s *Source, t *fetch, ref content.Ref, now time.Time) bool {
	if q := x.asked[ref.ID]; q != nil && q.ref.Level == ref.Level && (ref.Level == 0 || q.ref == ref) {
		q.fetches, t.inFlight = append(q.fetches, t), t.inFlight+1
		return false
	} else if _, here := x.Stock.Chunks.Has(ref.ID); here && ref.Level == 0 {
		t.stack = append(t.stack, step{ref: ref})
		return false
	}
	q := &request{ref: ref, fetches: []*fetch{t}, cost: listCost, at: now, claimed: s.Holds(t.dot)}
	if ref.Level == 0 {
		q.cost = int(min(ref.Size, content.MaxChunk))
	}
	x.asked[ref.ID], t.inFlight, t.reserved = q, t.inFlight+1, t.reserved-int64(q.cost)
	s.send(lane.Bulk, q)
	return true
}

// Served closes a lane's oldest n requests. What did not come the peer lacks,
// unless this disk may have refused it.
func (x *Fetcher) Served(s *Source, l lane.Lane, n uint64, refused bool, now time.Time) error {
	if n > uint64(len(s.sent[l])) {
		return errors.New("the peer answered requests that were not made")
	}
	answered, blamed := s.sent[l][:n], s
	if s.sent[l], s.waitingSince, s.stalled = s.sent[l][n:], now, false; len(s.sent[l]) == 0 {
		s.sent[l] = nil
	}
	if refused {
		blamed = nil
	}
	var touched []*fetch
	before := s.inFlight
	for _, q := range answered {
		took := max(now.Sub(q.at), time.Microsecond)
		if s.inFlight -= q.cost; s.quickest == 0 || took < s.quickest {
			s.quickest = took
		}
		if due := s.prompt() + queueTime; took < due {
			s.window = min(s.window+q.cost, maxWindow)
		} else {
			// Late answers come a window at a time, so a cut for each would leave the link idle.
			s.window = max(min(s.window, int(float64(q.load)*float64(due)/float64(took))), minWindow)
		}
		touched = x.handBack(q, blamed, touched)
	}
	if l == lane.Bulk && n > 0 {
		s.pace.note(before-s.inFlight, answered[0].at.Add(s.latency()), now)
	}
	for _, t := range touched {
		x.advance(t)
	}
	s.Wake()
	return nil
}

// handBack ends a request. If it brought nothing, blamed is not asked again. It
// adds the fetches that can now go on to touched.
func (x *Fetcher) handBack(q *request, blamed *Source, touched []*fetch) []*fetch {
	if q.void {
		return touched
	} else if q.void = true; q.demand != nil {
		x.route(q.demand)
	}
	if x.asked[q.ref.ID] == q {
		delete(x.asked, q.ref.ID)
	}
	_, here := x.Stock.Chunks.Has(q.ref.ID)
	for _, t := range q.fetches {
		if t.inFlight--; t.ended {
			continue
		}
		if t.stack = append(t.stack, step{ref: q.ref}); !here && blamed != nil && t.servedBy(blamed) {
			t.failed = append(t.failed, blamed)
			blamed.Lacks(t.dot, q.claimed && t == q.fetches[0])
		}
		if n := len(touched); n == 0 || touched[n-1] != t {
			touched = append(touched, t)
		}
	}
	return touched
}

func (x *Fetcher) handBackAll(requests []*request) {
	var touched []*fetch
	for _, q := range requests {
		touched = x.handBack(q, nil, touched)
	}
	for _, t := range touched {
		x.advance(t)
	}
}

// Tick takes their requests from the sources that have gone quiet. passed reports
// whether a deadline has come, and if not has Tick called again by then.
func (x *Fetcher) Tick(now time.Time, passed func(time.Time) bool) {
	for _, s := range x.sources {
		open := slices.DeleteFunc(slices.Concat(s.sent[:]...), func(q *request) bool { return q.void })
		if len(open) == 0 || !passed(s.waitingSince.Add(StallTime)) {
			continue
		}
		if !passed(s.hopeUntil(now)) {
			// With nobody else to ask, a slow answer is better than none.
			open = slices.DeleteFunc(open, func(q *request) bool { return !x.hasRival(q) })
		}
		if len(open) > 0 {
			s.stalled = true
			x.handBackAll(open)
			x.wakeAll()
		}
	}
}

// hasRival reports whether another source could answer a request.
func (x *Fetcher) hasRival(q *request) bool {
	return slices.ContainsFunc(x.sources, func(s *Source) bool {
		if s == q.source || s.stalled {
			return false
		} else if q.demand != nil {
			return s.Holds(q.demand.of) && !slices.Contains(q.demand.tried, s)
		}
		return q.fetches[0].servedBy(s)
	})
}

// Waiting reports whether a source has requests to answer.
func (s *Source) Waiting() bool { return len(s.sent[lane.Urgent])+len(s.sent[lane.Bulk]) > 0 }
