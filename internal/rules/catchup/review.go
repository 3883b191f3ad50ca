package catchup

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// A Scene is how a device's exchanges with its peers stand.
type Scene struct {
	// Sources and Online, which has the members with a session, are needed only while Listening.
	Sources []Source
	Online  []circle.DeviceID
	// Member says that the device is one, and running.
	Member bool
	// Pulling says that a request for headers is under way.
	Pulling bool
	// Checking says that some content may be here that the report lacks.
	Checking bool
	// Full says that the disk has no room for what comes.
	Full bool
	// Restocking says that it lists some files on an inventory's word alone, and is still fetching them.
	Restocking bool
	// Depot says that one has brought what it had, and can carry a question.
	Depot bool
	Waits
}

// Waits are the parts of a Scene that run out. To ask about one is to be woken when it does.
type Waits interface {
	// Probing reports whether a peer may yet say that this device lacks something.
	Probing() bool
	// Expects reports whether the content of one of some versions is on its way.
	Expects(dots causal.Set) bool
	// ExpectsHeaders reports whether a member that has yet to be Asked, or the depot, has headers for this device.
	ExpectsHeaders() bool
	// ExpectsRemovals reports whether a checkpoint is about to remove versions.
	ExpectsRemovals() bool
}

// A Source is a peer in reach that has no more headers for this device.
type Source struct {
	*copies.Report
	Claim
}

// Listening reports whether Review needs the sources.
func (m *Machine) Listening(h *Holdings) bool {
	return m.Starting || !m.Met || m.Asking(h) || len(m.Answers.Denials) > 0
}

// Adopted says that the device has taken on a checkpoint over headers that it lacks.
func (m *Machine) Adopted() {
	m.Partial = true
	m.askAgain()
}

// Review ends the questions that have been answered. It returns what is left of the skipped history.
func (m *Machine) Review(holdings Holdings, s *Scene) (skipped causal.Set, due Due) {
	h, everyone := &holdings, false
	if len(s.Sources) > 0 || m.Listening(h) {
		due = m.hear(h, s)
		unasked := m.Unasked(h, s.Online)
		if everyone = s.Member && len(unasked) == 0; everyone {
			h.Skipped = nil
		}
		due |= m.endPartial(h, s, everyone)
		due |= m.endRefill(h, s, unasked)
	}
	due |= m.endStart(h, s)
	due |= m.endDoubts(h, s, everyone)
	if s.Member {
		due |= m.reviewQuestions(h, s)
	}
	if m.reviewClaim(h, s) {
		due |= Tell
	}
	return h.Skipped, due
}

// hear takes the sources' word. A sound one has sent all that anyone kept of what it does not await.
func (m *Machine) hear(h *Holdings, s *Scene) (due Due) {
	asking := m.Asking(h)
	for _, source := range s.Sources {
		if !m.Asked(source.ID) {
			if m.asked = append(m.asked, source.ID); asking {
				due |= Record | SaveIndex
			}
		}
		if !source.Sound {
			continue
		}
		if len(h.Skipped) > 0 {
			h.Skipped = h.Skipped.Minus(source.Headers.Minus(source.Awaits))
		}
		// What has replaced a version may be under any of the checkpoints.
		if m.Partial && !s.Pulling && source.Headers.Includes(h.Log.Covered()) {
			m.Answers.Vouched = m.Answers.Vouched.Union(h.Missing.Minus(source.Awaits))
		}
	}
	return due
}

func (m *Machine) endPartial(h *Holdings, s *Scene, everyone bool) Due {
	if !m.Partial || len(h.Missing) > 0 && (s.Pulling || !everyone && !m.Answers.Vouched.Includes(h.Missing)) {
		return 0
	}
	m.Partial = false
	return Install
}

func (m *Machine) endRefill(h *Holdings, s *Scene, unasked []circle.DeviceID) Due {
	if m.Filled {
		return 0
	}
	exhausted := s.Member && len(unasked) == 0 && !s.Probing() && !m.unwitnessed(h, s)
	if s.Pulling || s.Full || h.Staging || !exhausted && !m.vouchedFor(h, s, unasked) {
		return 0
	}
	m.Filled = true
	m.Forfeit(h, m.Gone.Intersect(m.Shared).Minus(m.Saved).Minus(m.Mended).Minus(h.headers()))
	m.owed = h.Log.Frontier.Dots()
	// Nothing can have been synced before a circle's second device had it.
	if !m.Joined || len(h.Members.Machines()) > 2 {
		m.gathering = true
		m.Suspect(h, h.own(h.waiting()).Union(m.Firm))
	}
	return Wake | Record
}

// vouchedFor reports whether one source is enough to end a refill.
func (m *Machine) vouchedFor(h *Holdings, s *Scene, unasked []circle.DeviceID) bool {
	witness := func(s Source) bool { return s.Sound && !s.Doubts && len(s.Awaits.Intersect(h.Missing)) == 0 }
	witnessed := m.witnessed != 0 && m.witnessed == m.Answers.Serial || slices.ContainsFunc(s.Sources, witness)
	if m.Partial || len(h.Headless) > 0 || !witnessed || m.LacksShared(h) {
		return false
	}
	have := h.headers()
	hasMore := func(id circle.DeviceID) bool { return !have.Includes(h.Copies.Peer(id).Headers) }
	return !slices.ContainsFunc(unasked, hasMore)
}

func (m *Machine) endStart(h *Holdings, s *Scene) (due Due) {
	if len(m.awaited) > 0 {
		m.awaited = m.awaited.Intersect(h.Tree.Waiting) // One that is whole may wait for another's content.
		m.small = m.small.Intersect(m.awaited).Minus(h.Copies.Content)
	}
	if m.Starting && !s.Probing() && !s.Expects(m.small) && !s.ExpectsRemovals() {
		m.Starting, m.Starved = false, s.Full
		m.owed = h.Log.Frontier.Dots()
		due = Wake
	} else if !s.Full && !s.ExpectsHeaders() {
		m.Starved = false
	}
	if len(m.awaited) > 0 && !m.Behind() { // In the same step, or the readers that it lets go would be refused.
		m.awaited = h.Offered(m.awaited)
		m.small = m.small.Intersect(m.awaited)
	}
	m.changes.keep(h.Tree.Waiting)
	return due
}
