// Package congestion decides how fast to send on a path.
//
// The window is the path's recent rate times a round trip that is a little longer than its base. The
// base is the round trip while this sender has no queue of its own, so it includes jitter, and the
// queues of other traffic. It is measured as a spell of sending begins, and in dips (dip.go). A sender
// therefore fills a jittery path, keeps its own queue short, and holds a share beside a download.
// Losses count only when there are more than chance explains (loss.go). The rate is remembered
// through quiet spells, so a save pays for no slow start, and a device's paths take turns on its
// uplink (uplink.go). journal/congestion.md compares this with BBR.
//
// It does no I/O and reads no clock. Times count from any fixed moment, sizes are
// in bytes, and rates in bytes a second.
package congestion

import "time"

const (
	ms = time.Millisecond

	// PacketSize is the most that is sent at once.
	PacketSize  = 1200
	minWindow   = 3 * PacketSize
	firstWindow = 256 << 10
	maxWindow   = 16 << 20
	minRate     = 24 * PacketSize

	// AckDelay is how long QUIC holds back the acknowledgement of a lone packet.
	AckDelay = 25 * ms
	// warmRounds is how long a spell of sending runs on what was remembered.
	warmRounds = 3
)

// boosts multiply the rate, by the number of rounds in a row that have found room for more.
var boosts = [...]float64{1, 1, 1.1, 1.25, 1.5, 2}

// A Packet is one that asks for an acknowledgement.
type Packet struct {
	Number int64 // counts such packets
	Sent   time.Duration
	Size   int
}

// An Ack is what one acknowledgement showed.
type Ack struct {
	At      time.Duration
	RTT     time.Duration // without the time that the receiver held it
	Newest  Packet
	Packets int
	Bytes   int
	Flight  int // what is still on its way
}

// A Model is one sender's view of one path. It is not safe for concurrent use.
type Model struct {
	uplink *Uplink

	least     floor         // the shortest round trip
	base, rtt time.Duration // the usual round trip with no queue of ours, and the latest

	rates   recent
	latest  rate          // the rate of this spell's last round
	peak    float64       // the path's rate when this device sends nothing else
	before  float64       // what the last spell of sending that filled the path found; 0 if there was none
	most    float64       // the best total of this spell since the path was last found empty
	calmest time.Duration // the least base of this spell
	proven  float64       // the most that the path has surely carried
	guessed bool          // peak has not been measured
	filled  bool          // this spell has met a queue, or congestion
	roomy   int           // rounds in a row that have found room for more

	rounds    int           // in this spell
	began     time.Duration // when this spell did
	delivered int           // ever, up to maxWindow
	round     round
	limited   bool // the window was nearly full during this round
	dip       dip
	loss      lossWatch
	ceiling   ceiling

	pacer               pacer
	lastSent, lastHeard time.Duration
	booking
}

// New returns the model of a path of which only a round trip is known.
func New(uplink *Uplink, now, rtt time.Duration) *Model {
	m := &Model{uplink: uplink, base: max(rtt, time.Microsecond), rtt: rtt, guessed: true, roomy: len(boosts) - 1, loss: newLossWatch(), lastHeard: now}
	m.least.add(now, m.base)
	m.resume(now)
	return m
}

// target is the queue to keep. It covers timers and Wi-Fi's bursts, and grows with the
// delay that jitter or other traffic adds. That gives about 40% of a link beside a download.
func (m *Model) target() time.Duration {
	least := m.least.get()
	return min(max(least/4, 4*ms), 16*ms) + max(m.base-least, 0)/4
}

// span is the round trip that the window allows for.
func (m *Model) span() time.Duration { return m.base + m.target() }

// blur is how much jitter may stretch or squeeze a time between two acknowledgements.
func (m *Model) blur() time.Duration { return max(m.base-m.least.get(), 0)*3/2 + 2*ms }

// rate is what to send at.
func (m *Model) rate() float64 {
	if m.dip.active {
		return m.dip.rate
	}
	return m.ceiling.bound(m.rates.best().own*boosts[m.roomy], m.borrowed)
}

// claim is the rate for which the window keeps a queue, however little gets through. It wins
// a share back from other traffic.
func (m *Model) claim() float64 {
	best := m.rates.best()
	if m.dip.active || m.ceiling.rate > 0 {
		return 0
	}
	return 0.5 * m.most * best.own / best.total
}

// fill is what the path holds at the rate, and the queue to keep.
func (m *Model) fill() float64 {
	rate := m.rate()
	return rate*m.base.Seconds() + max(max(rate, m.claim())*m.target().Seconds(), PacketSize)
}

// Window returns how much may be on its way.
func (m *Model) Window() int {
	window := m.fill()
	first := firstWindow / 4
	if m.pressing > 0 || m.pressed >= m.began {
		if first = firstWindow; m.rounds < warmRounds && m.roomy < len(boosts)-1 {
			window *= 1.5 // the base may have grown; pacing keeps the queue short meanwhile
		}
	}
	window = min(window, float64(first+m.delivered))
	if m.passing > 0 {
		return maxWindow
	}
	return int(min(max(window, minWindow), maxWindow))
}

func (m *Model) pace() float64 {
	gain := 1.25
	if m.rounds < warmRounds || m.dip.active {
		gain = 1.1
	}
	pace := gain * max(m.rate(), minRate)
	if m.rounds >= warmRounds {
		pace = max(pace, gain*m.fill()/m.span().Seconds())
	}
	return m.ceiling.bound(pace, m.borrowed)
}

// NextSend returns the earliest time for the next packet.
func (m *Model) NextSend() time.Duration {
	switch {
	case m.passing > 0:
		return m.lastSent
	case m.pressing > 0:
		return m.pacer.next
	}
	return max(m.pacer.next, m.awaited())
}

// ProbeAt returns when one more packet may be sent although the window is full, or should be
// although there is nothing to say, if no acknowledgement has come by then.
func (m *Model) ProbeAt() time.Duration {
	rtt := max(m.rtt, m.base)
	pause := max(rtt/2, AckDelay)
	if m.lastSent-m.lastHeard > 10*time.Second {
		pause = max(pause, 250*ms)
	}
	return max(m.lastSent+pause, m.lastHeard+rtt*3/2+AckDelay)
}

// Rate returns the path's rate when this device sends nothing else, and whether it has been measured.
func (m *Model) Rate() (rate float64, measured bool) {
	if m.filled {
		return min(m.peak, m.rates.best().total), true
	}
	if m.guessed {
		return max(m.uplink.guess(), m.proven), false
	}
	return m.peak, true
}

// Expect returns how long it takes for n bytes to be sent and acknowledged.
func (m *Model) Expect(n int) time.Duration {
	rate, _ := m.Rate()
	return m.base + seconds(float64(n)/rate)
}

// RTT returns the latest round trip.
func (m *Model) RTT() time.Duration { return m.rtt }

// Loss returns the share of the last few thousand packets that were lost by chance. A new
// path counts as lossy until some hundreds have passed.
func (m *Model) Loss() float64 { return m.loss.atMost() }

// Repair returns the loss that repair packets should allow for. In a long run of pressed bytes they
// would cost more than the one round trip that a loss near its end does.
func (m *Model) Repair() float64 {
	if m.pressing > 0 && m.pressed-m.since > 20*m.base {
		return 0
	}
	return m.Loss()
}

// Overdue returns how long an acknowledgement can take before the peer may be thought gone.
func (m *Model) Overdue() time.Duration {
	return max(min(m.rtt, m.base*3/2)*6/5, m.base+m.blur()) + m.uplink.queued(m.lastHeard)
}

// Moved says that the peer is at another address. The rate is still the best guess, but it is tried afresh.
func (m *Model) Moved() {
	m.least, m.ceiling = floor{}, ceiling{}
	m.least.add(m.lastHeard, m.base)
	m.resume(m.lastHeard)
}

// Sent notes a packet. flight is all that is on its way, the packet included.
func (m *Model) Sent(p Packet, flight int) {
	if flight == p.Size {
		if p.Sent-m.lastHeard > 2*m.base && p.Sent > m.pacer.next+m.base {
			m.resume(p.Sent)
		}
		m.lastHeard = p.Sent
	}
	m.joinDip(p.Sent)
	m.lastSent = p.Sent
	m.limited = m.limited || flight >= m.Window()*3/4
	m.pacer.spend(p.Sent, p.Size, m.pace())
	m.dip.sent(p.Sent, flight <= m.Window()+p.Size)
	m.take(p.Sent, p.Size)
}

// resume starts a spell of sending at the rate that the path had. One slow spell may have
// been a busy moment, and too fast a start costs less than too slow a one, so it takes two.
func (m *Model) resume(now time.Duration) {
	if m.guessed {
		m.peak = m.uplink.guess()
	} else if rate, _ := m.Rate(); m.filled {
		m.peak, m.before = max(rate, min(m.before, m.peak)), rate
	}
	m.rates.reset(m.peak)
	m.latest, m.most, m.calmest = rate{}, 0, m.base
	m.filled, m.rounds, m.round, m.rtt = false, 0, round{}, m.base
	m.dip, m.began = dip{settled: m.dip.settled}, now
	m.ceiling.grow((now - m.lastHeard) / 20)
}

// Acked takes an acknowledgement.
func (m *Model) Acked(a Ack) {
	a.RTT = max(a.RTT, time.Microsecond)
	// A pause in the acknowledgements is a stall, or a pause in the sending, and is no measure of the rate.
	if r := &m.round; r.all.count > 0 && (a.At-m.lastHeard > max(m.rtt*3/2, AckDelay)+AckDelay ||
		m.rounds < warmRounds && a.Newest.Sent-r.last.Newest.Sent > max(m.base/3, AckDelay)) {
		m.endRound(m.lastHeard)
	}
	if m.ceiling.fresh(a.Newest) {
		m.loss.arrived(a.Packets, m.ceiling.near())
		if m.round.all.count > 0 {
			m.ceiling.grow(min(a.At-m.lastHeard, m.base))
		}
	}
	m.lastHeard = a.At
	if a.Flight == 0 && m.pacer.next+m.base/2 < a.At {
		m.pressing, m.passing, m.borrowed = 0, 0, false // what is left was guessed too high
	}
	total := m.uplink.add(a, a.RTT-m.base)
	m.delivered = min(m.delivered+a.Bytes, maxWindow)
	m.least.add(a.At, a.RTT)
	if lone := a.Packets == 1 && a.Flight == 0 && m.pacer.next < a.At-AckDelay; lone { // it was held back for company
		m.endRound(a.At)
		return
	}
	m.rtt = a.RTT
	m.round.add(a, total)
	if m.dip.active {
		m.watchDip(a)
	}
	// A flight that is shorter than a round trip shows the path's rate too, by the spread of its acknowledgements.
	length := max(m.rtt, 8*ms)
	if s, ok := m.round.sample(m.blur()); ok && (m.rounds < warmRounds || m.roomy > 2) {
		m.raise(s.atLeast)
		if length = max(m.base, 8*ms); m.rounds > 0 && !s.stretched {
			length = max(m.rtt, 8*ms)
		}
	}
	if idle := a.Flight == 0 && m.pacer.next < a.At; idle || m.round.complete(length) {
		m.endRound(a.At)
		if !idle {
			m.round.add(a, total)
		}
	}
}

func (m *Model) raise(rate float64) {
	m.peak, m.proven = max(m.peak, rate), max(m.proven, rate)
	m.rates.raise(rate)
}

// endRound learns from the acknowledgements of about a round trip.
func (m *Model) endRound(now time.Duration) {
	s, ok := m.round.sample(m.blur())
	limited, whole := m.limited, m.round.complete(m.base)
	if r := m.round; !ok && m.rounds == 0 && r.all.count > 0 { // a small save, of which many may show jitter
		m.base += (r.all.level() - m.base) / 8
	}
	if m.round, m.limited = (round{}), false; !ok {
		return
	}
	if m.rounds++; m.rounds == 1 && s.total < 1.5*s.own {
		m.base = max(s.early, (m.base+s.early)/2)
		m.calmest = m.base
	}
	if whole && s.own > m.rates.best().own*0.4 && s.level < m.base {
		m.base = (m.base + s.level) / 2
	}
	queued, held := s.mean > m.base+m.target()/2, m.ceiling.rate > 0 && s.offered > 0.85*m.ceiling.rate
	limited = limited || held
	m.uplink.measured(m, s, queued || held)
	if m.dip.spoils(s) {
		return
	}
	m.latest = s.rate
	best := m.rates.best().own
	limited = limited || s.offered > best
	switch {
	case s.stretched && s.atMost < best*0.7 && m.rounds <= warmRounds:
		m.rates.reset(0) // what was remembered is wrong
		fallthrough
	case whole && m.rounds > 1 && limited:
		kept := min(max(int(400*ms/m.rtt), 2), keptRounds)
		if m.late(s) {
			kept = 1
		}
		m.rates.add(s.rate, kept)
		m.peak, m.most = max(m.peak, s.own), max(m.most, s.total)
		m.filled = m.filled || queued || s.stretched || held
	}
	switch {
	case s.stretched || queued && m.rounds > 1 || held:
		m.metLimit(s.total)
	case limited || s.offered >= m.rates.best().own*0.9:
		m.roomy = min(m.roomy+1, len(boosts)-1)
	}
	m.guessed = m.guessed && m.rounds < warmRounds
	if limited {
		m.considerDip(now, s)
	}
}

// metLimit ends the search for more room. The first limit that is met replaces the guess.
func (m *Model) metLimit(rate float64) {
	if m.roomy = 0; m.guessed {
		m.peak, m.guessed = min(m.peak, max(rate, m.proven)), false
	}
}

// Lost notes a packet that did not arrive.
func (m *Model) Lost(now time.Duration, p Packet) {
	if !m.ceiling.fresh(p) {
		return
	}
	switch m.loss.lost(p.Number, m.ceiling.near()) {
	case heavy:
		m.Marked(now, p)
	case slight:
		if c := &m.ceiling; c.confirmed {
			c.cut(now, max(min(c.rate, max(c.plateau, m.latest.own)), m.leastCeiling(c.share)), c.share, max(m.rtt, m.least.get()))
		}
	}
}

// Marked notes a router's warning that its queue is too long, or losses that say so.
func (m *Model) Marked(now time.Duration, p Packet) {
	if !m.ceiling.fresh(p) {
		return
	}
	// What got through lately is the best guess at the limit.
	limit, share := m.ceiling.bound(1.25*boosts[m.roomy]*m.rates.best().own, m.borrowed), 1.0
	if s, ok := m.round.sample(m.blur()); ok {
		limit, share = min(limit, max(s.atMost, m.latest.own)), s.own/s.total
	} else if m.latest.own > 0 {
		limit, share = min(limit, 1.25*m.latest.own), m.latest.own/m.latest.total
	}
	if m.metLimit(limit / share); m.rtt > m.span()+2*m.target() && m.ceiling.rate == 0 {
		m.ceiling.cutAt = now
		return // the window will give way to so long a queue
	}
	m.ceiling.cut(now, max(limit, m.leastCeiling(share)), max(share, 1.0/mostBorrowed), max(m.rtt, m.least.get()))
}

// leastCeiling keeps a few packets in a queue that another sender keeps full.
func (m *Model) leastCeiling(share float64) float64 {
	if m.rtt > m.least.get()+m.target() {
		return max(share*5*PacketSize/m.rtt.Seconds()/keep, minRate)
	}
	return minRate
}

// Policed reports whether losses keep the sender from raising its rate.
func (m *Model) Policed() bool { return m.ceiling.confirmed && m.rtt < m.base+m.target()/2 }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
