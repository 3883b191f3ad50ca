package replica

import (
	"context"
	"errors"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/parcel"
)

// A member that is out of reach may have deposited at another keeper, which has yet to pass that on. So a sync has
// its depot poll the others, and then takes all that the depot holds.

// ErrUncollected fails a sync whose depot has gone before it had given all.
var ErrUncollected = errors.New("the depot went out of reach before this device had collected all that it holds: run this again")

// polls counts those that the user has asked for, and open those whose syncs have yet to end.
type polls struct {
	count uint64
	open  int
}

// polling is a session's part in them.
type polling struct {
	takesPolls bool
	// pollSent is the number of the last that has left, and polled the depot's last answer.
	pollSent uint64
	polled   parcel.Polled
	// census is the number of the last that is sent even with every member in reach, since a removed device may have deposited.
	census   uint64
	censusAt time.Time
	// censused has the headers that the depot had as that began, and passedOn those of the last that every keeper answered.
	censused, passedOn causal.Set
	// awaited is the last that a command has waited for, and awaitedAt when.
	awaited   uint64
	awaitedAt time.Time
}

// TakesPolls says that the depot is of a release that does. Call it before Next.
func (s *DepotSession) TakesPolls() { s.r.mu.Do(func() { s.takesPolls = true }) }

// PollKeepers has the barriers that are made until end is called wait for what all the keepers in reach hold now.
func (r *Replica) PollKeepers() (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.depot.polls
	p.count++
	p.open++
	r.depot.stir()
	return func() { r.mu.Do(func() { p.open-- }) }
}

// wanted returns the number of the poll that has to be answered, or zero.
func (p *polls) wanted() uint64 {
	if p.open == 0 {
		return 0
	}
	return p.count
}

// someAway reports whether a depot may have what no member in reach has.
func (r *Replica) someAway() bool {
	return len(r.peers.inReach()) < len(r.book.Peers) || r.inventories.rescue != nil
}

func (s *DepotSession) poll() {
	number := s.census
	if wanted := s.r.depot.polls.wanted(); wanted > max(number, s.pollSent) && s.r.someAway() {
		number = wanted
	}
	if s.takesPolls && !s.oneWay && s.pollSent < number {
		s.pollSent = number
		s.queue(lane.Urgent, &parcel.Poll{Number: number})
	}
}

func (s *DepotSession) takeCensus() {
	s.r.depot.polls.count++
	s.census, s.censusAt = s.r.depot.polls.count, s.r.cfg.Now()
	s.censused = nil
	for _, p := range s.r.book.Peers {
		s.censused.AddAll(s.r.depot.listing.For(p.ID).Headers)
	}
	s.link.Wake(lane.Urgent)
}

func (s *DepotSession) takePolled(f *parcel.Polled) {
	s.polled = *f
	s.link.Wake(lane.Bulk) // for a rescue
	s.reviewLeft()
	if s.census != 0 && s.hasAnswered(s.census) && !f.Short {
		s.passedOn = s.censused
		s.r.historian.reviewBases()
	}
}

// hasPassedOn reports whether every keeper has answered since the depot took a header. If not, it has them asked.
func (s *DepotSession) hasPassedOn(d causal.Dot) bool {
	if !s.takesPolls || s.passedOn.Has(d) {
		return true
	} else if s.hasAnswered(s.census) {
		s.takeCensus()
	}
	return false
}

// hasAnswered reports whether the depot has answered a poll, or is of a release that takes none.
func (s *DepotSession) hasAnswered(poll uint64) bool { return !s.takesPolls || s.polled.Number >= poll }

// isShortOfAnswers reports whether a keeper has failed to answer a sync's poll, or another command's of late.
func (s *DepotSession) isShortOfAnswers(poll uint64) bool {
	recent := s.awaited != 0 && s.r.cfg.Now().Sub(s.awaitedAt) < 2*censusTime
	return s.polled.Short && (poll != 0 || recent) || recent && !s.hasAnswered(s.awaited)
}

// censusTime is how long CollectAll waits for the other keepers. A depot takes under half of that to find one silent.
const censusTime = 12 * time.Second

// CollectAll is Collect for a caller that acts on what is not in the depot. It has the depot ask the other
// keepers afresh. short says that one of them may hold more.
func (r *Replica) CollectAll(ctx context.Context) (asked []string, short bool, err error) {
	asked, err = r.Collect(ctx)
	if err != nil || asked == nil {
		return asked, true, err
	}
	var polled *DepotSession
	var census uint64
	until := r.cfg.Now().Add(censusTime)
	err = r.clock.Await(ctx, func() (bool, error) {
		s := r.depot.open()
		if s != nil && s != polled {
			s.takeCensus()
			polled, census = s, s.census
			s.awaited, s.awaitedAt = census, s.censusAt
		}
		answered := s != nil && s.hasAnswered(census) && s.collected && s.pressing == 0
		short = !answered || s.polled.Short || r.depot.listing.Short
		r.clock.SignalAt(until)
		return answered || r.clock.Passed(until) || s == nil && !r.awaitsDepotPing(0), r.health.check()
	})
	return asked, short, err
}

// behindKeepers reports whether the depot has yet to get what the other keepers in its reach held at a poll.
func (s *DepotSession) behindKeepers(poll uint64) bool {
	return poll != 0 && s.r.someAway() && (s.takesPolls && s.polled.Number < poll || s.r.depot.awaitsKeepers())
}

// A collection is a barrier's part in the depot.
type collection struct {
	poll uint64
	// from names the depot that has answered, and offered has the content that it had then.
	from    string
	offered causal.Set
}

// begin reports whether the depot has brought all its headers since a ping, or will not. One that does
// not answer the ping is out of reach, and so is not waited for any longer.
func (c *collection) begin(r *Replica, ping uint64) bool {
	if r.awaitsDepot(ping) || c.poll != 0 && r.someAway() && r.awaitsDepotPing(ping) {
		return false
	}
	c.from, c.offered = "", r.depot.offered().Union(r.depot.partsComing())
	if s := r.depot.answered(ping); s != nil {
		if s.behindKeepers(c.poll) {
			s.poll() // A member may have gone since the last look.
			return false
		}
		c.from = s.name
	}
	return true
}

// missing returns what the depot offered, and this device still means to fetch.
func (c *collection) missing(r *Replica) causal.Set {
	if c.poll == 0 {
		return nil
	}
	return r.affordable(r.wants.lacking()).Intersect(c.offered)
}

// resumes reports whether the depot has gone before it had given that, and is being dialled again.
func (c *collection) resumes(r *Replica) bool {
	return !r.depot.collected() && len(c.missing(r)) > 0 && r.awaitsDepotPing(0)
}

// Collected returns the depot that has answered a barrier, once that has been waited for, or "". The error
// names the files that it has then gone away with.
func (r *Replica) Collected(t *Receipt) (depot string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := &t.barrier.collection
	if !r.depot.collected() {
		err = naming(ErrUncollected, r.archive.tree, c.missing(r))
	}
	return c.from, err
}
