package replica

import (
	"errors"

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
	if number := s.r.depot.polls.wanted(); s.takesPolls && !s.oneWay && s.pollSent < number && s.r.someAway() {
		s.pollSent = number
		s.queue(lane.Urgent, &parcel.Poll{Number: number})
	}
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
