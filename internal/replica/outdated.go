package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/circle"
)

// With a device of an earlier protocol only logs are exchanged. One of protocol 1 hangs up on any
// later hello, so in its next session this device lets it speak first, and answers in kind.
// Nothing is ever said in protocol 1 unasked, since the peer may have been upgraded meanwhile.

func (s *Session) outdated() bool {
	// Release 0.3.1 takes a standby for a member, and would want wraps for it.
	return s.theirs != nil && (s.theirs.Outdated || s.theirs.Before04 && (slices.Contains(s.r.peers.named, s.peer) || s.r.log.HasStandby()))
}

// HubNamesOutdated takes a hub's word on which members are too old to sync. Only a hub can tell
// release 0.3.0 from 0.3.1. A member whose own hello shows a later release is believed over it.
func (r *Replica) HubNamesOutdated(members []circle.DeviceID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Equal(members, r.peers.named) {
		return
	}
	r.peers.named = slices.Clone(members)
	for _, s := range r.peers.sessions {
		if s.outdated() {
			s.endFlow()
			s.link.Wake(lane.Urgent)
		} else {
			s.startFlow()
		}
	}
	r.catchUp.review()
	r.clock.Signal(Membership)
}

// outdatedMembers returns those that have shown themselves to be outdated, or that a hub has named.
func (r *Replica) outdatedMembers() []circle.DeviceID {
	all := slices.Clone(r.peers.outdated)
	others := r.peers.named
	if r.log.HasStandby() {
		others = slices.Concat(others, r.peers.before04)
	}
	for _, id := range others {
		if r.log.Live(id) && !slices.Contains(all, id) {
			all = append(all, id)
		}
	}
	return all
}

// owesNotice reports whether it is time to send an outdated member its notice.
// That makes it hang up, so the logs must agree first.
func (s *Session) owesNotice() bool {
	return s.outdated() && s.member && !s.closed && !s.noticed && s.theirs.Epoch == s.r.log.Epoch()
}

// listening reports whether the first hello has to wait for the peer's.
func (s *Session) listening() bool { return s.listens && s.theirs == nil }

func (s *Session) appendHello(buf []byte) []byte {
	if s.theirs != nil && s.theirs.First {
		return protocol.AppendFirstHello(buf, s.hello())
	}
	return protocol.AppendHello(buf, s.hello())
}

func (s *Session) noteProtocol(h *protocol.Hello) {
	p, log := &s.r.peers, s.r.log
	p.outdated = slices.DeleteFunc(p.outdated, func(old circle.DeviceID) bool { return old == s.peer || !log.Live(old) })
	if h.Outdated && log.Live(s.peer) {
		p.outdated = append(p.outdated, s.peer)
	}
	p.before04 = slices.DeleteFunc(p.before04, func(old circle.DeviceID) bool { return old == s.peer || !log.Live(old) })
	if h.Before04 {
		p.before04 = append(p.before04, s.peer)
	} else {
		p.named = slices.DeleteFunc(p.named, func(old circle.DeviceID) bool { return old == s.peer })
	}
	p.takeFirst(s.peer)
	if h.First {
		p.first = append(p.first[max(0, len(p.first)-len(p.outdated)-maxOutsiders):], s.peer)
	}
}

// takeFirst reports whether a device last spoke protocol 1, and forgets that.
func (p *peers) takeFirst(id circle.DeviceID) bool {
	before := len(p.first)
	p.first = slices.DeleteFunc(p.first, func(old circle.DeviceID) bool { return old == id })
	return len(p.first) < before
}
