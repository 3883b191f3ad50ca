package congestion

import (
	"cmp"
	"math"
	"time"
)

// A spell starts at the rate that the path last had, paced, and its first flight shows whether that
// still holds. That is the plan of Careful Resume (RFC 9959), without its first round trip of
// reconnaissance, which is most of a save's time, and at the whole rate rather than half.
//
// The rate may date from a busy moment, and a save is over before the search for more room begins.
// So until a save has met the limit too, each one's first round is a trial of more.

const (
	// firstWindow is what may be sent, for someone who waits, before anything has been acknowledged.
	firstWindow = 256 << 10
	// warmRounds is how long a spell runs on what was remembered.
	warmRounds = 3
	// trialQueue is the queue that a trial builds if there is no more room, by the time that shows.
	trialQueue = 30 * ms
)

// A memory is what outlasts a quiet spell.
type memory struct {
	peak      float64 // the path's rate when this device sends nothing else
	before    float64 // what the last spell that filled the path found, of those that someone waited for
	last      float64 // and of all
	limit     float64 // the total rate at which the path was last full
	proven    float64 // the most that the path has surely carried
	tested    float64 // peak, when a spell that someone waited for last met the limit
	guessed   bool    // peak has not been measured
	delivered int     // ever, up to maxWindow
}

func (m *Model) warm() bool { return m.rounds < warmRounds }

// resume starts a spell. What someone waits for starts at the path's best, since too fast a start
// costs less than too slow a one. Anything else starts where the last spell ended.
func (m *Model) resume(now time.Duration) {
	m.remember()
	start := m.peak
	if m.pressing <= minRound && m.last > 0 {
		start = min(start, m.last)
	}
	m.rates.reset(rate{start, start})
	m.spell, m.dip, m.rtt = spell{began: now, calmest: m.base, reach: reach(m.base), mark: m.uplink.delivered.Load()}, dip{settled: m.dip.settled}, m.base
	m.ceiling.grow((now - m.lastHeard) / 20)
}

// trial is by how much the first round of a save tries for more than the rate.
func (m *Model) trial() float64 {
	if !m.borrowed || m.rounds > 0 || m.slowed || m.filled || m.dropped || m.peak < 1.05*m.tested {
		return 1
	}
	return max(1, 0.9+trialQueue.Seconds()/(m.base+8*ms).Seconds()) // the pace adds a tenth
}

// remember takes what a spell has found. A slow one may have been a busy moment, so only awaited ones
// lower the peak, and it takes two in a row. One that overflowed a queue lowers it part of the way.
func (m *Model) remember() {
	rate, _ := m.Rate()
	if m.found > 0 {
		rate = min(rate, m.found) // Rate may still hold what the spell began with
	}
	switch {
	case m.guessed:
		m.peak = rate
	case !m.filled && m.found == 0:
		if m.last = max(m.last, m.rates.best().own); m.before > 0 {
			m.before = max(m.before, m.latest.own)
		}
	case !m.awaited:
		m.last = rate
	default:
		lowered := max(rate, min(cmp.Or(m.before, m.peak), m.peak))
		if m.dropped {
			lowered = min(lowered, math.Sqrt(rate*m.peak))
		}
		m.peak, m.before, m.last, m.proven = lowered, rate, rate, min(m.proven, lowered)
	}
	if m.awaited && (m.slowed || m.filled || m.dropped) {
		m.tested = m.peak
	}
}

// Moved says that the peer is at another address. The rate is still the best guess, but it is tried afresh.
func (m *Model) Moved() {
	m.least, m.ceiling = floor{}, ceiling{}
	m.least.add(m.lastHeard, m.base)
	m.resume(m.lastHeard)
}

// warmWindow adjusts the window at the start of a spell, and of a connection.
func (m *Model) warmWindow(window float64) float64 {
	first := firstWindow / 4
	if m.borrowed || m.awaited {
		if first = firstWindow; m.warm() && m.boost() < 2 {
			window *= max(1, 1.5/m.trial()) // the base may have grown; pacing keeps the queue short meanwhile
		}
		if m.rounds == 0 { // Many small messages prove no rate, though they count as delivered.
			window = min(window, max(firstWindow, 1.5*m.proven*m.span().Seconds()))
		}
	}
	return min(window, float64(first+m.delivered))
}

// watchOpening checks the remembered rate against each acknowledgement. Their spread shows
// the path's rate, even if the flight is far too small to fill it.
func (m *Model) watchOpening(a Ack, total int64) {
	if guess := m.uplink.guess(); m.guessed && m.warm() && m.peak > guess && m.proven < guess {
		m.rates.reset(rate{guess, guess}) // another path has found the uplink's rate
		m.peak, m.roomy = guess, 0
	}
	if s, ok := m.round.sample(m.blur()); ok && (m.warm() || m.roomy > 2) {
		m.raise(s.atLeast)
	}
	if m.opened = m.opened || m.dip.active || m.rounds > 2*warmRounds; m.opened {
		return
	}
	o := &m.opening
	early := o.all.count == o.early.count
	o.add(a, total)
	s, ok := o.sample(m.blur())
	// The first round trips had no queue of ours ahead of them, unless another path made one.
	if early && (o.all.count > o.early.count || a.Flight == 0) && m.rounds == 0 && o.early.count > 1 && !m.shared {
		m.rebase(o.first.RTT, o.early.level())
	}
	if !ok {
		return
	}
	if m.raise(s.atLeast); s.stretched && o.bytes > 3*minRound {
		m.raise(s.own)
		m.slowed = true
	} else if m.awaited && a.At-o.first.At > 2*m.blur() {
		// With any jitter, atLeast stays below the rate that a save began at, and would never raise it.
		m.peak = max(m.peak, s.own)
		m.rates.raise(s.own)
	}
	// One stall can stretch a few packets.
	enough := o.complete(m.base/2) || a.Flight <= 2*PacketSize && o.bytes > 3*minRound
	if s.stretched && !m.trickled(s) && enough && (m.filled || s.atMost < m.rates.best().own) {
		m.rates.reset(rate{s.likely, s.likely / s.share()})
		m.metLimit(s.likely, s.share())
		m.filled, m.limit = true, max(m.limit, m.peak)
	}
}

// rebase takes the round trips of a spell's first packets. They may have begun to queue behind each
// other, which the very first cannot, so the base grows only if that one shows jitter too.
func (m *Model) rebase(first, level time.Duration) {
	least := m.least.get()
	m.base = max(min(level, least+3*(first-least), reach(m.base)), (m.base+min(level, m.base))/2)
	m.calmest, m.reach = m.base, reach(m.base)
}

func (m *Model) raise(rate float64) {
	m.peak, m.proven = max(m.peak, rate), max(m.proven, rate)
	m.rates.raise(rate)
}

// metLimit ends the search for more room. The first limit that the path meets by itself replaces the guess.
func (m *Model) metLimit(found, share float64) {
	if m.roomy, m.limit = 0, max(m.rates.best().total, m.most); m.guessed && share > 2.0/3 {
		m.peak, m.guessed = min(m.peak, max(found/share, m.proven)), false
		if m.rates.best().own > m.peak { // The guess would otherwise pass for a round's rate, and outlast several.
			m.rates.reset(rate{m.peak, m.peak})
		}
	}
}

// Rate returns the path's rate when this device sends nothing else, and whether it has been measured.
func (m *Model) Rate() (rate float64, measured bool) {
	switch {
	case m.filled:
		return min(m.peak, m.rates.best().total), true
	case m.guessed:
		return max(m.uplink.guess(), m.proven), false
	}
	return m.peak, true
}

// Expect returns how long it takes for n bytes to be sent and acknowledged.
func (m *Model) Expect(n int) time.Duration {
	rate, _ := m.Rate()
	return m.base + seconds(float64(n)/rate)
}
