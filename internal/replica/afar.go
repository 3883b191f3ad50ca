package replica

import (
	"io"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// Once a cache has dropped a file, a device that reaches the holders only through it knows of no
// second copy. So the cache carries the device's query to them, and their statements back. Those
// end waits and show in the status. They stay out of the book, so nothing is dropped on their
// word. A Departure asks afresh.

// A query is renewed after minQueryGap, and then ever less often.
const minQueryGap, maxQueryGap = 4 * time.Second, time.Minute

// afar is a flow's part in that.
type afar struct {
	// query is the latest that the peer has been given to carry, and held the last answer of each member.
	query    copies.Query
	held     map[circle.DeviceID]causal.Set
	answered bool
	askedAt  time.Time
	gap      time.Duration
	// round is zero unless the query is for a leave, and then one more than the last ping
	// before it. heldIn has the round of each answer.
	round  uint64
	heldIn map[circle.DeviceID]uint64
	// theirs is the peer's own latest query, if it has made one.
	theirs *copies.Query
	// These are due to the peer, at most one by each member.
	queries    []copies.Query
	statements []copies.Statement
}

// beginAfar puts the others' queries to the peer, which may have come back with less than it had.
func (f *flow) beginAfar() {
	f.r.peers.forgetAfar(f.session.peer)
	for other := range f.r.peers.flows() {
		if q := other.afar.theirs; q != nil && q.Asker != f.session.peer {
			f.afar.queries = append(f.afar.queries, *q)
		}
	}
}

// appendAfar appends one of each, since they can be large.
func (f *flow) appendAfar(frame []byte) []byte {
	a := &f.afar
	if len(a.queries) > 0 {
		frame = protocol.AppendQuery(frame, pop(&a.queries))
	}
	if len(a.statements) > 0 {
		frame = protocol.AppendStatement(frame, pop(&a.statements))
	}
	if len(a.queries)+len(a.statements) > 0 {
		f.wake(lane.Urgent)
	}
	return frame
}

func (f *flow) sendQuery(q copies.Query) {
	others := slices.DeleteFunc(f.afar.queries, func(old copies.Query) bool { return old.Asker == q.Asker })
	f.afar.queries = append(others, q)
	f.wake(lane.Urgent)
}

func (f *flow) sendStatement(s copies.Statement) {
	same := func(old copies.Statement) bool { return old.Signer == s.Signer && old.Held.Asker == s.Held.Asker }
	f.afar.statements = append(slices.DeleteFunc(f.afar.statements, same), s)
	f.wake(lane.Urgent)
}

// askAfar has a cache ask after the versions that were synced, and now seem to be only here.
func (f *flow) askAfar() {
	r, a, now := f.r, &f.afar, f.r.cfg.Now()
	if len(r.peers.inReach()) == len(r.book.Peers) {
		return
	}
	lone := r.book.Thin(r.archive.owed()).Intersect(r.book.Content).Minus(r.archive.firm.Pending())
	leaving := r.peers.handovers+r.peers.departures > 0
	if leaving {
		lone = lone.Union(r.unpassedNear(nil))
	}
	if lone = lone.Intersect(f.report.Headers); len(lone) == 0 {
		a.query, a.held = copies.Query{}, nil
		return
	}
	r.wants.reviewStrandedSoon()
	q := copies.NewQuery(r.self, copies.Nonce{}, lone)
	if !a.query.Versions.Includes(q.Versions) && (a.answered || len(a.query.Versions) == 0) {
		a.gap = 0
	}
	if now.Sub(a.askedAt).Abs() < a.gap {
		return
	}
	if _, err := io.ReadFull(r.cfg.Rand, q.Nonce[:]); err == nil {
		if a.query, a.answered, a.round = q, false, 0; leaving {
			a.round = r.peers.pings + 1
		}
		a.askedAt, a.gap = now, min(max(2*a.gap, minQueryGap), maxQueryGap)
		f.sendQuery(q)
	}
}

// askAfarAfresh gives each cache a new query at once.
func (p *peers) askAfarAfresh() {
	for f := range p.flows() {
		if f.session.caches() {
			f.afar.gap = 0
			f.askAfar()
		}
	}
}

// vouchedAfar returns what members out of reach hold, by their answers to queries
// for a leave that were made after a ping.
func (r *Replica) vouchedAfar(ping uint64) (dots causal.Set) {
	for f := range r.peers.flows() {
		for member, held := range f.afar.held {
			if f.afar.heldIn[member] > ping {
				dots = dots.Union(held)
			}
		}
	}
	return dots.Minus(r.archive.forkedOf(dots))
}

// takeQuery passes on the peer's own, and answers one that it has carried.
func (f *flow) takeQuery(q *copies.Query) {
	r := f.r
	switch {
	case q == nil || r.book.Peer(q.Asker) == nil:
	case q.Asker != f.session.peer:
		f.sendStatement(r.told().State(*q, f.epoch, r.cfg.Sign))
	default:
		f.afar.theirs = new(copies.NewQuery(q.Asker, q.Nonce, q.Versions))
		for other := range r.peers.flows() {
			if other != f {
				other.sendQuery(*f.afar.theirs)
			}
		}
	}
}

// takeStatement passes on the peer's own, and counts one that it has carried.
func (f *flow) takeStatement(s *copies.Statement) {
	r, a := f.r, &f.afar
	switch {
	case s == nil || r.book.Peer(s.Signer) == nil:
	case s.Signer == f.session.peer:
		s.Held = copies.NewQuery(s.Held.Asker, s.Held.Nonce, s.Held.Versions) // An honest one fits.
		for other := range r.peers.flows() {
			if other.session.peer == s.Held.Asker {
				other.sendStatement(*s)
			}
		}
	case !slices.Contains(r.peers.inReach(), s.Signer) && s.Answers(a.query, f.epoch):
		if !s.Held.Versions.Includes(a.held[s.Signer]) {
			a.gap = minQueryGap // It will be fetching them again.
		}
		r.peers.forgetAfar(s.Signer)
		if a.held == nil {
			a.held, a.heldIn = map[circle.DeviceID]causal.Set{}, map[circle.DeviceID]uint64{}
		}
		a.held[s.Signer], a.heldIn[s.Signer], a.answered = s.Held.Versions, a.round, true
		r.clock.Signal(Progress)
	}
}

// forgetAfar is called when there is later word from a member.
func (p *peers) forgetAfar(member circle.DeviceID) {
	for f := range p.flows() {
		delete(f.afar.held, member)
	}
}

// heldAfar returns those of some versions that are here, and that a member out of reach has said it holds too.
func (r *Replica) heldAfar(among causal.Set) (dots causal.Set) {
	for f := range r.peers.flows() {
		for _, held := range f.afar.held {
			dots = dots.Union(among.Intersect(held))
		}
	}
	return dots.Intersect(r.book.Content).Minus(r.archive.forkedOf(dots))
}

// withHoldersAfar adds such members to a version's holders.
func (r *Replica) withHoldersAfar(ids []circle.DeviceID, d causal.Dot) []circle.DeviceID {
	for f := range r.peers.flows() {
		if len(f.afar.held) == 0 || len(r.heldAfar(causal.SetOf(d))) == 0 {
			continue
		}
		for _, p := range r.book.Peers {
			if f.afar.held[p.ID].Has(d) && !slices.Contains(ids, p.ID) {
				ids = append(ids, p.ID)
			}
		}
	}
	return ids
}
