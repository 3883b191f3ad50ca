package congestion

import (
	"cmp"
	"time"
)

const (
	// dipEvery divides the wall clock, so that devices which share a link dip together. One
	// that dipped alone would take the others' queue for part of the path, and add its own to it.
	dipEvery = 4 * time.Second
	// dipLength is longer than the clocks of two machines usually differ.
	dipLength = 100 * ms
)

// A dip is a moment at half the rate. What is left of the round trip then is not this sender's queue.
type dip struct {
	active       bool
	common       bool // it is one by the clock
	rate         float64
	before       time.Duration // the span at which the dip last went deeper
	began, ended time.Duration
	since        time.Duration // when the flight had shrunk to fit; 0 before
	late         int           // rounds in a row with too long a round trip

	from    time.Duration // when the part that is being measured began
	part    trips
	lowest  time.Duration // the least of the parts' levels
	settled bool          // the last dip found the base about where it was
}

// reach is how far a base may rise before the next dip by the clock.
func reach(base time.Duration) time.Duration { return base*5/4 + 30*ms }

func (d *dip) sent(now time.Duration, fits bool) {
	if d.active && d.since == 0 && fits {
		d.since = now
	}
}

// spoils reports whether a round was sent during the dip, and so says nothing of the path's rate.
func (d *dip) spoils(s sample) bool {
	return d.began > 0 && s.to > d.began && (d.active || s.from < d.ended)
}

// considerDip starts a dip when one is due, or when the round trip has outgrown the window's
// span. Only a dip can tell whether that is our queue, or the path has changed.
func (m *Model) considerDip(now time.Duration, s sample) {
	d := &m.dip
	if d.late++; !m.late(s) {
		d.late = 0
	}
	unsure := !d.settled && m.roomy == 0 && m.rounds > warmRounds && now-max(d.ended, m.began) > 8*m.base
	if !m.saving(now) && m.base < m.reach && (unsure || d.late >= 2 && (d.began == 0 || now-d.ended > 4*m.base)) {
		m.beginDip(now, s.own)
		m.uplink.called.Store(int64(now))
	}
}

// late reports whether every round trip of a round was well over the span.
func (m *Model) late(s sample) bool {
	return s.least > m.base+m.target()*3/2+seconds(2*PacketSize/max(s.total, m.most/2))
}

// joinDip begins a dip if one has fallen due since the last packet. A sender that has little to send takes no part.
func (m *Model) joinDip(now time.Duration) {
	every := dipEvery
	if m.base > m.calmest+m.target()/2 && m.least.get() < every/50 { // on a long path that would cost too much
		every /= 2 // it may have taken in the queue of another device, which only a dip by both can show
	}
	common, called := m.uplink.dipDue(m.lastSent, now, every)
	switch {
	case m.dip.active && common:
		m.dip.began, m.dip.since, m.dip.part = now, 0, trips{}
	case (common || called) && !m.dip.active && !m.saving(now) && m.latest.total > m.rates.best().total/2:
		m.beginDip(now, m.latest.own)
	}
	m.dip.common = m.dip.common || common
}

func (m *Model) beginDip(now time.Duration, rate float64) {
	if m.rtt > 2*m.span() {
		m.rates.reset(m.latest) // the rounds of the dip will be too late to show that the rate was wrong
	}
	m.dip = dip{active: true, began: now, rate: m.ceiling.bound(rate, m.borrowed) / 2, before: m.span(), settled: m.dip.settled}
}

// watchDip takes the mean round trip of each part of the dip. The least of them is the base.
func (m *Model) watchDip(a Ack) {
	d := &m.dip
	if !d.active || d.since == 0 || a.Newest.Sent < d.since {
		return
	}
	if d.part.count == 0 {
		d.from = a.At
	}
	if d.part.add(a.RTT); d.part.count < 2 || a.At-d.from < dipLength/4 {
		return
	}
	falling := d.part.level() > m.least.get()+m.target() && (d.lowest == 0 || d.part.level() < d.lowest-2*ms)
	d.lowest, d.part = min(cmp.Or(d.lowest, d.part.level()), d.part.level()), trips{}
	switch {
	case d.lowest < d.before*2/3 && d.lowest > m.least.get()+m.target():
		// The queue shrinks with our flight, so it is ours, or that of devices that are dipping too.
		m.base, d.before, d.since = min(m.base, d.lowest), d.lowest, 0
	case a.At-d.began >= dipLength && (!d.common || !falling):
		if d.settled = d.lowest < m.base+m.target()/2; !d.settled {
			m.roomy = 3 // the delay was not ours, so win back what was given up to it
		}
		// If the path is empty it may have become slower, though a small buffer is often empty in a crowd too.
		if m.calmest = min(m.calmest, d.lowest); d.lowest < m.calmest+m.target()/2 && m.rates.best().total < m.most/4 {
			m.most = 0
		} else if d.settled {
			m.most *= 0.97
		}
		// A base that is too long makes a queue, and a dip that only this device makes
		// counts the queues of other devices in. So the base rises by steps.
		m.base, d.active, d.ended = min(d.lowest, max(m.reach, m.base)), false, a.At
		if d.common {
			m.base = min(d.lowest, reach(m.reach))
			m.reach = reach(m.base)
		}
	}
}
