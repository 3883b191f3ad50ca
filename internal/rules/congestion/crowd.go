package congestion

import (
	"math"
	"time"
)

// A dip is a moment with no queue of ours.
type dip struct {
	last         time.Duration // when the previous one ended
	since        time.Duration // when the flight had shrunk to fit; 0 before
	least        time.Duration // the shortest round trip of what was sent since
	window, peak float64       // what to go on with, in a crowd and alone
	base         time.Duration // as it was before
	inCrowd      bool
	drains       int // how many in a row have found the queue gone
}

// lossy reports whether stray losses alone would keep CUBIC below a third of the
// path. A queue there is a stall and no download's, and to follow CUBIC would leave
// the path mostly empty.
func (m *Model) lossy() bool {
	return m.Loss() > 0.003 && 3*1.22/math.Sqrt(m.Loss())*packet < max(m.most, m.peak)*m.base.get().Seconds()
}

// keep returns the part of the window that a loss leaves. CUBIC alone can take
// minutes to even out two shares, so a large one is cut more, and a small one less.
func (m *Model) keep() float64 {
	switch share := m.window / m.rtt.Seconds() / m.most; {
	case m.most == 0:
		return cubicBeta + 0.04
	case share < 0.3:
		return (1 + cubicBeta) / 2
	case share > 0.5:
		return cubicBeta * max(0.45/share, 0.7)
	}
	return cubicBeta
}

func (m *Model) beginDip(s sample) {
	m.dip = dip{base: m.base.get(), window: m.window, peak: min(m.peak, s.total), inCrowd: m.mode == crowded, drains: m.dip.drains}
	if m.mode == crowded {
		m.dip.peak = s.total
	}
	m.mode = dipping
	m.setWindow(dipTo * s.rate * m.base.get().Seconds())
}

// watchDip waits for a round trip of packets that had no queue of ours ahead.
func (m *Model) watchDip(a Ack) {
	d := &m.dip
	if d.since == 0 || a.Sent < d.since {
		return
	}
	if d.least == 0 || m.rtt < d.least {
		d.least = m.rtt
	}
	drained := d.least < m.base.get()+m.target()/3+m.packetsTime(d.peak)/4
	if !drained && a.Sent-d.since < 2*m.rtt {
		return
	}
	if d.last, m.train = a.At, (train{}); m.base.get() < d.base*19/20 {
		d.last -= dipEvery // base had a queue in it, and may still have
	}
	if d.drains++; !drained {
		d.drains = 0
	}
	// A small buffer is often empty in a crowd too, so it takes more to show that a
	// rate below the best is now all that the path has.
	if drained && (!d.inCrowd || d.drains >= 2 && d.peak > 0.85*m.most || d.drains >= 6) {
		d.drains, m.calm = 0, 0
		m.mode, m.peak = alone, d.peak
		m.setWindow(m.fill(m.window / dipTo / m.base.get().Seconds()))
		return
	}
	m.mode = crowded
	m.setWindow(d.window)
	if m.lossy() {
		m.mode = alone
		return
	}
	if !d.inCrowd {
		m.claiming = true
		m.cubic.start(a.At, m.window)
	}
}
