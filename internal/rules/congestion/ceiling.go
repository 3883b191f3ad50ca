package congestion

import "time"

const (
	// keep is what a cut leaves, and renoAlpha the packets a round trip that then match Reno (RFC 9438).
	keep      = 0.8
	renoAlpha = 3 * (1 - keep) / (1 + keep)
)

// A ceiling bounds the rate where congestion shows as loss and not as a queue: at a policer, or a
// router with little buffer. It rises along a cubic curve, which lingers near the rate that was too
// much. After a first cut, which may have been chance, it rises quickly.
type ceiling struct {
	rate      float64 // 0 if there is none
	plateau   float64
	share     float64 // of all that the device was sending at the cut
	confirmed bool
	cutAt     time.Duration
	rise      time.Duration // from the cut to the plateau
	slope     float64       // the least growth a second: Reno's, if the last cut came early, and so another sender is pushing
	allowed   float64       // bytes, in that time
	tried     time.Duration // of sending at the ceiling, since the cut
}

// near reports whether the sender is close to a rate that has more than once been too much.
func (c *ceiling) near() bool { return c.confirmed && c.rate > 0.97*c.plateau }

// bound lowers a rate to the ceiling, which is higher for a path that the device's others give way to.
func (c *ceiling) bound(rate float64, alone bool) float64 {
	switch {
	case c.rate == 0:
		return rate
	case alone:
		return min(rate, c.rate/c.share)
	}
	return min(rate, c.rate)
}

// fresh reports whether p was sent after the last cut.
func (c *ceiling) fresh(p Packet) bool { return p.Sent > c.cutAt }

// cut starts again below a rate that was too much.
func (c *ceiling) cut(now time.Duration, rate, least, share float64, rtt time.Duration) {
	again := c.rate > 0 || now-c.cutAt < time.Minute && rate < 1.5*c.plateau
	early := c.rate > 0 && c.tried < c.rise*3/4
	if c.confirmed && c.tried > 2*rtt { // A policer lets a sender overshoot for a while, so its limit is nearer the mean.
		rate = min(rate, 1.08*c.allowed/c.tried.Seconds())
	}
	if c.rate > 0 && c.tried < c.rise { // The limit is falling, so make room for the newcomer.
		rate *= 0.85
	}
	rate = max(rate, least)
	*c = ceiling{rate: keep * rate, plateau: rate, share: share, confirmed: again, cutAt: now, rise: 3 * rtt}
	if again {
		c.rise = min(max(10*rtt, 1500*ms), 3*time.Second)
	}
	if early {
		c.slope = min(renoAlpha*share*PacketSize/rtt.Seconds()/rtt.Seconds(), rate)
	}
}

// grow counts a time of sending, and takes the ceiling away once it is far above its plateau.
func (c *ceiling) grow(d time.Duration) {
	if c.rate == 0 {
		return
	}
	c.tried, c.allowed = c.tried+d, c.allowed+c.rate*d.Seconds()
	past := float64(c.tried-c.rise) / float64(c.rise)
	c.rate = max(c.plateau*(1+(1-keep)*past*past*past), keep*c.plateau+c.slope*c.tried.Seconds())
	if c.rate > 2*c.plateau {
		*c = ceiling{cutAt: c.cutAt, plateau: c.plateau}
	}
}

// arrived counts an acknowledgement towards the usual loss, and towards the ceiling's rise.
func (m *Model) arrived(a Ack) {
	if !m.ceiling.fresh(a.Newest) {
		return
	}
	if m.loss.arrived(a.Packets, m.ceiling.near()); m.rounds+m.round.all.count > 0 {
		m.ceiling.grow(min(a.At-m.lastHeard, m.base))
	}
}

// Lost notes a packet that did not arrive.
func (m *Model) Lost(now time.Duration, p Packet) {
	c := &m.ceiling
	if !c.fresh(p) {
		return
	}
	switch verdict := m.loss.lost(p.Number, c.near()); {
	case verdict == unproven, verdict == slight && !c.confirmed:
	case m.loss.futile(m.fill() < 16*PacketSize && m.rate() > m.peak/20):
		m.ceiling, m.roomy, m.dropped = ceiling{cutAt: now}, len(boosts)-1, false
	case verdict == heavy:
		m.Marked(now, p)
	default:
		m.cut(now, min(c.rate, max(c.plateau, m.latest.own)), c.share)
	}
}

// Marked notes a router's warning that its queue is too long, or losses that say so.
func (m *Model) Marked(now time.Duration, p Packet) {
	if !m.ceiling.fresh(p) {
		return
	}
	// What got through lately is the best guess at the limit.
	limit, share := m.ceiling.bound(1.25*m.boost()*m.rates.best().own, m.borrowed), 1.0
	if s, ok := m.round.sample(m.blur()); ok {
		limit, share = min(limit, max(s.atMost, m.latest.own)), s.share()
	} else if m.latest.own > 0 {
		limit, share = min(limit, 1.25*m.latest.own), m.latest.share()
	}
	m.metLimit(limit, share)
	if m.dropped = true; m.rtt > m.span()+2*m.target() && m.ceiling.rate == 0 {
		m.ceiling.cutAt = now // the window will give way to so long a queue
	} else {
		m.cut(now, limit, max(share, 1.0/mostBorrowed))
	}
}

// cut lowers the ceiling. In a queue that another sender keeps full it leaves a few packets, as TCP would.
func (m *Model) cut(now time.Duration, limit, share float64) {
	rtt, least := max(m.rtt, m.least.get()), float64(minRate)
	if rtt > max(m.base, m.calmest+m.target()) && m.rates.best().total < 0.35*m.most {
		m.ceiling.cutAt = now // it is for those with the greater part to give way
		return
	}
	if rtt > m.least.get()+m.target() {
		least = max(least, share*4.5*PacketSize/rtt.Seconds()/keep)
	}
	m.ceiling.cut(now, limit, least, share, rtt)
}

// Policed reports whether losses, and not a queue, keep the sender from raising its rate.
func (m *Model) Policed() bool { return m.ceiling.confirmed && m.rtt < m.base+m.target()/2 }
