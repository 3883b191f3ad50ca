package replica

import (
	"iter"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// peers is who the device is talking to.
type peers struct {
	ignored uint32 // see SetIgnored

	sessions []*Session
	book     *copies.Book
	depot    *depot
	// outdated has the members whose last frame was of an older protocol.
	outdated []circle.DeviceID
	// named has those that a hub calls too old to sync.
	named []circle.DeviceID
	// before04 has those whose last hello was of 0.3.1 or earlier.
	before04 []circle.DeviceID
	// first has the devices, members or not, that spoke protocol 1 in their last session.
	first []circle.DeviceID

	present   []circle.DeviceID // as a hub last said; nil until one has
	wanted    func()            // see WhenWanted
	lastHeard time.Time
	pings     uint64
	refused   int64
	// These count those that have begun and not ended: see leave.go.
	departures, handovers int
	// admitting counts the calls of Admit that are under way.
	admitting int
}

func (p *peers) flows() iter.Seq[*flow] {
	return func(yield func(*flow) bool) {
		for _, s := range p.sessions {
			if s.flow != nil && !yield(s.flow) {
				return
			}
		}
	}
}

func (p *peers) anyFlow() bool {
	return slices.ContainsFunc(p.sessions, func(s *Session) bool { return s.flow != nil })
}

// anySupplier reports whether there is a flow, or a depot that has brought what it had.
func (p *peers) anySupplier() bool { return p.anyFlow() || p.depot.standsIn() }

// stranded reports whether there are members but no flow, and a shell to tell.
func (p *peers) stranded() bool { return p.wanted != nil && len(p.book.Peers) > 0 && !p.anyFlow() }

// connectedIDs returns the members that have a session.
func (p *peers) connectedIDs() []circle.DeviceID {
	return p.membersWith(func(*Session) bool { return true })
}

// onlineIDs returns those of them with which files may pass.
func (p *peers) onlineIDs() []circle.DeviceID { return p.membersWith((*Session).online) }

func (p *peers) membersWith(is func(*Session) bool) (ids []circle.DeviceID) {
	for _, s := range p.sessions {
		if s.member && is(s) {
			ids = append(ids, s.peer)
		}
	}
	return ids
}

// ping asks every peer to say when its report is complete, and returns the number
// that they will answer with.
func (p *peers) ping() uint64 {
	p.pings++
	p.depot.notePing()
	for f := range p.flows() {
		f.pingDue = true
		f.wake(lane.Urgent)
	}
	return p.pings
}

func (p *peers) resetAll() {
	for len(p.sessions) > 0 {
		p.sessions[0].reset()
	}
}

// dropOutsiders ends the sessions whose time is up.
func (p *peers) dropOutsiders(passed func(time.Time) bool) {
	for _, s := range slices.Clone(p.sessions) {
		if s.visit != nil && passed(s.visit.reviewAt) {
			s.reviewVisit()
		}
	}
}

// SetIgnored tells the members how many files this device keeps outside the replica,
// so that whoever evicts it knows what goes with it.
func (r *Replica) SetIgnored(files uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers.ignored != files {
		r.peers.ignored = files
		r.peers.sayHello()
	}
}
