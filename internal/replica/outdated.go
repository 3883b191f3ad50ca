package replica

import (
	"slices"

	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/circle"
)

// With a device of an earlier protocol only logs are exchanged. One of protocol 1 hangs up on any
// later hello, so in its next session this device lets it speak first, and answers in kind.
// Nothing is ever said in protocol 1 unasked, since the peer may have been upgraded meanwhile.

func (s *Session) outdated() bool { return s.theirs != nil && s.theirs.Outdated }

// owesNotice reports whether it is time to send an outdated member an empty frame of this
// protocol. That makes it hang up and say that it must be upgraded, so the logs must agree first.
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
	if p.takeFirst(s.peer); h.First {
		p.first = append(p.first[max(0, len(p.first)-len(p.outdated)-maxOutsiders):], s.peer)
	}
}

// takeFirst reports whether a device last spoke protocol 1, and forgets that.
func (p *peers) takeFirst(id circle.DeviceID) bool {
	before := len(p.first)
	p.first = slices.DeleteFunc(p.first, func(old circle.DeviceID) bool { return old == id })
	return len(p.first) < before
}
