// Package contact decides when a device may send file data: only while its shell gives it
// leave, and only once it has reason to think its membership log current. Otherwise a thief
// who merely answered first would get a stale device's files. It reads no clock.
package contact

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

const (
	// AskTime is how long a device that comes back in touch waits for a member that has given no
	// sign. It covers a slow round trip, or a first packet that is lost and sent again.
	AskTime = 2 * time.Second
	// AnswerTime is how long it waits for the log of a member that is there.
	AnswerTime = 5 * time.Second
	// JustNow is how long a member's word counts as current once nothing follows it.
	JustNow = 500 * time.Millisecond
	// vouchTime is how long a hub's word spares it that, if the hub is not connected.
	vouchTime = 2 * time.Second
)

// State is what a device has lately heard. The zero State has leave to talk, and has heard nothing.
type State struct {
	// Hub is set while a hub that has given its log is connected.
	Hub bool
	// Adopted is set while the circle has a personal hub.
	Adopted bool
	// Paused withdraws all leave while it is set.
	Paused bool
	// VouchedAt is when a hub last vouched for the log, and SettledAt when a round of dials last ended.
	VouchedAt, SettledAt time.Time

	askedAt   time.Time
	answered  map[circle.DeviceID]time.Time // when each member's address last answered
	talkUntil time.Time                     // zero unless TalkFor has been called
	talkTo    map[circle.DeviceID]time.Time
	// heardAt is wall-clock time, which goes on while the machine sleeps.
	heardAt time.Time
}

// Before reports whether now is before t by both clocks: the monotonic one stands still during
// a suspend, and the wall clock can be set back.
func Before(now, t time.Time) bool { return now.Before(t) && now.Round(0).Before(t) }

// Connected is called with each new session. One that joins others which are still waiting
// does not lengthen their wait.
func (s *State) Connected(othersWait bool, now time.Time) {
	if !othersWait || !now.Before(s.askedAt.Add(AnswerTime)) {
		s.askedAt = now
	}
}

// Asking reports whether the wait that a new session has begun may still be running.
func (s *State) Asking(now time.Time) bool { return now.Before(s.askedAt.Add(AnswerTime)) }

// Postpone says that the process has stood still for some time, which counts towards no wait.
func (s *State) Postpone(d time.Duration) {
	s.askedAt = s.askedAt.Add(d)
	for id, at := range s.answered {
		s.answered[id] = at.Add(d)
	}
}

// Answered says that a member's address has answered a dial, so that a session is likely to follow.
func (s *State) Answered(member circle.DeviceID, now time.Time) {
	if s.answered == nil {
		s.answered = map[circle.DeviceID]time.Time{}
	}
	s.answered[member] = now
}

// Told says that a member has given its log, and so is no longer awaited.
func (s *State) Told(member circle.DeviceID) { delete(s.answered, member) }

// Heard is called when a member that has been cleared sends a frame.
func (s *State) Heard(now time.Time) { s.heardAt = now.Round(0) }

// TalkFor gives leave to talk for d, or with 0 for no longer.
func (s *State) TalkFor(d time.Duration, now time.Time) { s.talkUntil = now.Add(d) }

// Forget has what the device has lately heard no longer count. Nor does what it has asked, if
// it has no session.
func (s *State) Forget(sessions int) {
	if s.heardAt, s.VouchedAt = (time.Time{}), (time.Time{}); sessions == 0 {
		s.askedAt = time.Time{}
	}
}

// TalkTo exempts one member for d, or with 0 for no longer.
func (s *State) TalkTo(member circle.DeviceID, d time.Duration, now time.Time) {
	if s.talkTo == nil {
		s.talkTo = map[circle.DeviceID]time.Time{}
	}
	if s.talkTo[member] = now.Add(d); d == 0 {
		delete(s.talkTo, member)
	}
}

// MayTalk reports whether the device has leave.
func (s *State) MayTalk(now time.Time) bool {
	return !s.Paused && (s.talkUntil.IsZero() || Before(now, s.talkUntil))
}

// Exempt reports whether a member may be talked to with no leave, and with no asking.
func (s *State) Exempt(member circle.DeviceID, now time.Time) bool {
	return !s.Paused && Before(now, s.talkTo[member])
}

// Reach is whom a device is in touch with.
type Reach struct {
	// Members counts the other members, Online those with a session, and Told those of them
	// whose every record is here.
	Members, Online, Told int
	// Absent has the members with no session.
	Absent []circle.DeviceID
	// Flowing says that some session carries file data already.
	Flowing bool
	// Unmanaged says that the log is here, and that no hub can add to it.
	Unmanaged bool
}

// Clear reports whether new sessions may carry file data. If the device is only waiting for
// answers, it also returns when it will stop waiting.
func (s *State) Clear(r Reach, now time.Time) (ok bool, at time.Time) {
	at = s.askedAt.Add(AskTime)
	awaits := r.Told < r.Online || slices.ContainsFunc(r.Absent, func(id circle.DeviceID) bool { return s.askedAt.Sub(s.answered[id]) < AnswerTime })
	if awaits {
		at = s.askedAt.Add(AnswerTime)
	}
	switch {
	case !s.MayTalk(now):
		return false, time.Time{}
	// An eviction resets busy links, which is no loss of contact.
	case s.Hub, Before(now, s.VouchedAt.Add(vouchTime)), r.Flowing, now.Sub(s.heardAt).Abs() < JustNow,
		r.Told == r.Members && r.Unmanaged,
		!awaits && !s.SettledAt.Before(s.askedAt),
		!now.Before(at):
		return true, time.Time{}
	}
	return false, at
}
