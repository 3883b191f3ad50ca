package deposit

import "time"

const (
	// PulseGap is the time between looks at a peer that owes an answer.
	PulseGap = 100 * time.Millisecond
	// Such a peer counts as asleep after stillTime with no sign of life. Less is enough if its
	// link says that packets are overdue, or this device is about to sleep itself.
	stillTime, briefStillTime = 1500 * time.Millisecond, 400 * time.Millisecond
)

// A Pulse tells a peer that has fallen asleep from one that is slow. Several count as one, since a save goes
// to one at a time. A link outlives its peer by many seconds.
type Pulse struct {
	Asleep bool

	since time.Time
	given uint64
}

// Signs are what is known of a peer just now.
type Signs struct {
	// Owes says that it has yet to report some of this device's saves.
	Owes bool
	// Heard is when it last sent a frame, and Given counts the bytes that have reached it.
	Heard time.Time
	Given uint64
	// These are the two reasons for briefStillTime.
	Silent, Hurry bool
}

// Take reports whether to look again after PulseGap.
func (p *Pulse) Take(s Signs, now time.Time) bool {
	const chatter = 1 << 10 // of heartbeats
	if !s.Owes {
		*p = Pulse{}
		return false
	} else if p.since.IsZero() || s.Heard.After(p.since) || s.Given-p.given >= chatter {
		*p = Pulse{since: now, given: s.Given}
	}
	still := now.Sub(p.since)
	p.Asleep = p.Asleep || still >= stillTime || still >= briefStillTime && (s.Silent || s.Hurry)
	return !p.Asleep
}
