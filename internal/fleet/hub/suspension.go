package hub

import (
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// errSuspended has the whole story, since a device of 0.2.1 can only quote it.
var errSuspended = wire.Refuse(wire.Suspended, wire.WhySuspended)

// standingNotice names the notice that says whether a circle's user is suspended, if there is one.
func (s *server) standingNotice(log *circle.Log) (id org.NoticeID) {
	if n := s.register.StandingOf(log.Enrolment()).Notice; n != nil {
		id = n.ID
	}
	return id
}

// noteRefusal reports whether it has changed the account.
func noteRefusal(a *share.Account) bool {
	if time.Since(a.Refused.Time()) < pleaEvery {
		return false
	}
	a.Refused = now()
	return true
}

// refuseSuspended turns away a suspended user's home. One of 0.2.1 falls back on its allowance
// unless it is told that it is removed. That word costs it the allowance, and nothing else.
func refuseSuspended(c *wire.Conn, allowed bool) *wire.Refusal {
	if allowed && c.Before4() {
		c.Write(0, &wire.Release{Removed: true})
		_, _ = readPlea(c) // The hub has its ticket.
	}
	return errSuspended
}
