package congestion

import "time"

// A dip is a moment with no queue of ours.
type dip struct {
	last         time.Duration // when the previous one ended
	since        time.Duration // when the flight had shrunk to fit; 0 before
	least        time.Duration // the shortest round trip of what was sent since
	window, peak float64       // what to go on with, in a crowd and alone
	base         time.Duration // as it was before
	inCrowd      bool
	drained      bool // the queue went, in a crowd; the next dip must show that again
}

// unshared reports whether a lossy path gives its whole rate. A stall and a stray
// loss can look like a crowd there, and CUBIC would then leave it mostly empty.
func (m *Model) unshared(rate float64) bool {
	return m.Loss() > 0.003 && m.most > 0 && rate > 0.88*m.most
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
	m.dip = dip{base: m.base.get(), window: m.window, peak: min(m.peak, s.total), inCrowd: m.mode == crowded, drained: m.dip.drained}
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
	if d.drained = drained && d.inCrowd && !d.drained; drained && !d.drained {
		m.mode, m.peak = alone, d.peak
		m.setWindow(m.fill(m.window / dipTo / m.base.get().Seconds()))
		return
	}
	m.mode = crowded
	m.setWindow(d.window)
	if !d.inCrowd {
		m.claiming = true
		m.cubic.start(a.At, m.window)
	}
}
