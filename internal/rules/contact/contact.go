// Package contact decides when a device may send file data: only while its shell gives it
// leave, and only once it has reason to think its membership log current. Otherwise a thief
// who merely answered first would get a stale device's files. It reads no clock.
package contact

import (
	"time"

	"lockbox/internal/rules/circle"
)

const (
	// AskTime bounds how long a device that comes back in touch asks around
	// for a newer log before its sessions carry file data.
	AskTime = 500 * time.Millisecond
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

	askUntil  time.Time
	talkUntil time.Time // zero unless TalkFor has been called
	talkTo    map[circle.DeviceID]time.Time
	// heardAt is wall-clock time, which goes on while the machine sleeps.
	heardAt time.Time
}

// Before reports whether now is before t by both clocks: the monotonic one stands still during
// a suspend, and the wall clock can be set back.
func Before(now, t time.Time) bool { return now.Before(t) && now.Round(0).Before(t) }

// Connected is called with each new session.
func (s *State) Connected(now time.Time) {
	if !now.Before(s.askUntil) {
		s.askUntil = now.Add(AskTime)
	}
}

// Heard is called when a member that has been cleared sends a frame.
func (s *State) Heard(now time.Time) { s.heardAt = now.Round(0) }

// TalkFor gives leave to talk for d, or with 0 for no longer.
func (s *State) TalkFor(d time.Duration, now time.Time) { s.talkUntil = now.Add(d) }

// Forget has what the device has lately heard no longer count. Nor does what it has asked, if
// it has no session.
func (s *State) Forget(sessions int) {
	if s.heardAt, s.VouchedAt = (time.Time{}), (time.Time{}); sessions == 0 {
		s.askUntil = time.Time{}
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
	// Flowing says that some session carries file data already.
	Flowing bool
	// Unmanaged says that the log is here, and that no hub can add to it.
	Unmanaged bool
}

// Clear reports whether new sessions may carry file data. If the device is only waiting for
// answers, it also returns when it will stop waiting.
func (s *State) Clear(r Reach, now time.Time) (ok bool, at time.Time) {
	switch {
	case !s.MayTalk(now):
		return false, time.Time{}
	// An eviction resets busy links, which is no loss of contact.
	case s.Hub, Before(now, s.VouchedAt.Add(vouchTime)), r.Flowing, now.Sub(s.heardAt).Abs() < AskTime,
		r.Told == r.Members && r.Unmanaged,
		r.Told == r.Online && !s.SettledAt.Before(s.askUntil.Add(-AskTime)),
		!now.Before(s.askUntil):
		return true, time.Time{}
	}
	return false, s.askUntil
}
