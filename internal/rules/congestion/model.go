// Package congestion decides how fast to send on a path.
//
// The window is the path's recent rate times a round trip that is a little longer than its base. The
// base is the round trip while this sender has no queue of its own, so it includes jitter, and the
// queues of other traffic. It is measured as a spell of sending begins, and in dips (dip.go). A sender
// therefore fills a jittery path, keeps its own queue short, and holds a share beside a download.
// Losses count only when there are more than chance explains (loss.go, ceiling.go). The rate is
// remembered through quiet spells, so a save pays for no slow start (warm.go), and a device's paths
// take turns on its uplink (uplink.go). journal/congestion.md compares this with BBR.
//
// It does no I/O and reads no clock. Times count from any fixed moment, sizes are
// in bytes, and rates in bytes a second.
package congestion

import "time"

const (
	ms = time.Millisecond

	// PacketSize is the most that is sent at once.
	PacketSize = 1200
	// AckDelay is how long QUIC holds back the acknowledgement of a lone packet.
	AckDelay = 25 * ms

	minWindow = 3 * PacketSize
	maxWindow = 16 << 20
	// minRate keeps acknowledgements close enough together to be measured.
	minRate = 24 * PacketSize
)

// boosts multiply the rate, by the number of rounds in a row that have found room for more.
var boosts = [...]float64{1, 1, 1.1, 1.25, 1.5, 2, 2, 2}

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
	rates     recent
	roomy     int // rounds in a row that have found room for more

	memory
	spell
	booking
	dip     dip
	loss    lossWatch
	ceiling ceiling

	pacer               pacer
	lastSent, lastHeard time.Duration
}

// A spell is a time of sending, between two quiet ones.
type spell struct {
	began   time.Duration
	shared  bool  // another of the device's paths was sending then
	opening round // its first flight, for as long as that is unbroken
	opened  bool  // that has ended
	slowed  bool  // it has arrived more slowly than it was sent
	rounds  int
	round   round
	limited bool // the window was nearly full during this round
	awaited bool // it has carried a large run of pressed bytes
	dropped bool // it has overflowed a queue
	filled  bool // it has met the path's limit

	mark    int64         // what the Uplink's count would be if no other path had sent since
	stalled time.Duration // when the last pause ended
	busy    time.Duration // when it last sent more than a trickle
	latest  rate          // of the last round
	found   float64       // the best total rate of a round that met a queue
	most    float64       // the best total rate since the path was last seen to have no more
	reach   time.Duration // the most that the base may become before the next dip by the clock
	calmest time.Duration // the least base
}

// New returns the model of a path of which only a round trip is known.
func New(uplink *Uplink, now, rtt time.Duration) *Model {
	m := &Model{uplink: uplink, base: max(rtt, time.Microsecond), roomy: len(boosts) - 1, loss: newLossWatch(), lastHeard: now}
	m.guessed = true
	m.least.add(now, m.base)
	m.resume(now)
	return m
}

// target is the queue to keep. It covers timers and Wi-Fi's bursts, and grows with the
// delay that jitter or other traffic adds. That gives about 40% of a link beside a download.
func (m *Model) target() time.Duration {
	least := m.least.get()
	return min(max(least*2/9, 4*ms), 16*ms) + max(m.base-least, 0)/4 + max(m.base-m.calmest, 0)/10
}

// span is the round trip that the window allows for.
func (m *Model) span() time.Duration { return m.base + m.target() }

// blur is how much jitter may stretch or squeeze a time between two acknowledgements.
func (m *Model) blur() time.Duration { return max(m.base-m.least.get(), 0)*3/2 + 2*ms }

// boost is by how much to try for more. It comes two rounds later beyond the last limit that was met.
func (m *Model) boost() float64 {
	if best := m.rates.best().total; best < 1.15*m.limit {
		return max(boosts[max(m.roomy-2, 0)], min(boosts[m.roomy], m.limit/best))
	}
	return boosts[m.roomy]
}

// rate is what to send at.
func (m *Model) rate() float64 {
	if m.dip.active {
		return m.dip.rate
	}
	rate := m.rates.best().own * max(m.boost(), m.trial())
	if m.ceiling.rate == 0 && m.loss.proven > 0 {
		return rate / (1 - m.loss.chance()) // what is lost by chance has used the link too
	}
	return m.ceiling.bound(rate, m.borrowed)
}

// fill is what the path holds at the rate, and the queue to keep. However little gets through, that
// queue is sized for half of what once got through, which wins a share back from other traffic.
func (m *Model) fill() float64 {
	rate, best := m.rate(), m.rates.best()
	claim := rate
	if !m.dip.active {
		claim = max(rate, m.most/2*best.share())
	}
	return rate*m.base.Seconds() + max(claim*m.target().Seconds(), PacketSize)
}

// Window returns how much may be on its way.
func (m *Model) Window() int {
	if m.passing > 0 {
		return maxWindow
	}
	return int(min(max(m.warmWindow(m.fill()), minWindow), maxWindow))
}

func (m *Model) pace() float64 {
	pace := m.rate() * (1 + min(0.1, m.target().Seconds()/m.base.Seconds()/2))
	if !m.warm() && !m.dip.active {
		if fill := m.fill(); fill < 2*minWindow {
			pace = fill / m.rtt.Seconds() // a window is whole packets, which is too coarse for so few
		} else {
			pace = 1.25 * fill / m.span().Seconds()
		}
	}
	return max(m.ceiling.bound(pace, m.borrowed), minRate)
}

// NextSend returns the earliest time for the next packet.
func (m *Model) NextSend() time.Duration {
	switch {
	case m.passing > 0:
		return m.lastSent
	case m.pressing > 0:
		return m.pacer.next
	}
	return max(m.pacer.next, m.allowed())
}

// ProbeAt returns when one more packet may be sent although the window is full, or should be
// although there is nothing to say, if no acknowledgement has come by then.
func (m *Model) ProbeAt() time.Duration {
	rtt := max(m.rtt, m.base)
	silence := m.lastSent - m.lastHeard
	// A vanished peer is common, and worth little trouble unless someone is waiting.
	pause := min(max(silence/10, 250*ms), time.Second)
	if m.pressing > 0 || m.pressed >= m.lastHeard-2*rtt {
		pause = min(max(silence/250, AckDelay), 250*ms)
	}
	return max(m.lastSent+max(pause, rtt/2), m.lastHeard+rtt*3/2+AckDelay)
}

// RTT returns the latest round trip.
func (m *Model) RTT() time.Duration { return m.rtt }

// Overdue returns how long an acknowledgement can take before the peer may be thought gone.
func (m *Model) Overdue() time.Duration {
	least := m.least.get()
	return max(least*6/5, m.base+(m.base-least)/2) + m.uplink.queued(m.lastHeard)
}

// Sent notes a packet. flight is all that is on its way, the packet included.
func (m *Model) Sent(p Packet, flight int) {
	if flight == p.Size {
		if p.Sent-m.lastHeard > 2*m.base && p.Sent > m.pacer.next+m.base {
			m.resume(p.Sent)
		}
		m.lastHeard = p.Sent
	}
	held := m.pressing == 0 && m.allowed() > p.Sent-lateness
	if held || m.pacer.next > p.Sent-lateness/2 && p.Sent > m.lastSent || flight >= min(m.Window()/2, minRound) {
		if m.trickling(2 * max(m.base, m.rtt)) { // That must not have used up the spell's opening.
			m.resume(p.Sent)
		}
		m.busy = p.Sent
	}
	m.joinDip(p.Sent)
	window := m.Window()
	m.lastSent, m.limited = p.Sent, m.limited || flight >= window*3/4
	m.pacer.spend(p.Sent, p.Size, m.pace())
	m.dip.sent(p.Sent, flight <= window+p.Size)
	m.take(p.Sent, p.Size)
}

// Acked takes an acknowledgement.
func (m *Model) Acked(a Ack) {
	a.RTT = max(a.RTT, time.Microsecond)
	if m.paused(a) {
		m.endRound(m.lastHeard)
		m.opened, m.stalled = true, a.At
	}
	m.arrived(a)
	m.lastHeard, m.delivered = a.At, min(m.delivered+a.Bytes, maxWindow)
	m.least.add(a.At, a.RTT)
	total, idle := m.uplink.add(a, a.RTT-m.base), a.Flight == 0 && m.pacer.next < a.At
	if m.mark += int64(a.Bytes); m.rounds == 0 {
		m.shared = total-m.mark > minRound
	}
	if idle && m.pacer.next+m.base/2 < a.At {
		m.pressing, m.passing, m.borrowed = 0, 0, false // what is left was guessed too high
	}
	// A lone packet's acknowledgement was held back for company, and measures nothing.
	if a.Newest.Sent >= m.began && (a.Packets > 1 || !idle || m.pacer.next+AckDelay > a.At) {
		m.rtt = a.RTT
		m.round.add(a, total)
		m.watchDip(a)
		m.watchOpening(a, total)
	}
	if idle || m.round.complete(max(m.rtt, 8*ms)) {
		if m.endRound(a.At); !idle {
			m.round.add(a, total)
		}
	}
}

// paused reports whether a follows a stall, or a gap in the first flights, which is no measure of the rate.
func (m *Model) paused(a Ack) bool {
	usual := AckDelay + m.blur() + seconds(4*PacketSize/m.pace())
	switch gap := a.At - m.lastHeard; {
	case m.round.all.count == 0:
		return false
	case gap > usual+m.rtt, gap > usual && a.RTT > m.rtt+gap/2:
		return true
	}
	return m.warm() && m.round.bytes >= minRound && a.Newest.Sent-m.round.last.Newest.Sent > max(m.base/3, AckDelay)
}

// trickling reports whether the sender has sent nothing but a trickle, as of requests and receipts, for some time.
func (m *Model) trickling(d time.Duration) bool { return m.lastSent-max(m.busy, m.began) > d }

// trickled reports whether a sample was sent far more slowly than the sender was allowed. Its delays
// are then those of other traffic, as when a download queues the acknowledgements, and show no limit.
func (m *Model) trickled(s sample) bool { return s.offered < m.rates.best().own/4 }

// endRound learns from the acknowledgements of about a round trip.
func (m *Model) endRound(now time.Duration) {
	s, ok := m.round.sample(m.blur())
	trips, limited, whole := m.round.all, m.limited, m.round.complete(min(m.base, m.rtt))
	if m.round, m.limited = (round{}), false; !ok {
		if m.rounds == 0 && trips.count > 0 && !m.shared { // a small save, of which many may show jitter
			m.base += (min(trips.level(), reach(m.base)) - m.base) / 6
		}
		return
	}
	if m.rounds++; whole && s.own > m.rates.best().own*0.4 && s.level < m.base {
		m.base = (m.base + s.level) / 2
	}
	held := m.ceiling.rate > 0 && s.offered > 0.85*m.ceiling.rate
	full := held || (limited || !m.trickled(s)) && (s.stretched || s.mean > m.base+m.target()/2 && m.rounds > 1)
	if m.uplink.measured(m, s, full); m.dip.spoils(s) {
		return
	}
	if whole && s.offered > 0.9*m.rates.best().own && s.mean > m.base+m.target()/2 {
		m.found = max(m.found, s.likely/s.share())
	}
	// A sender that had little to send says nothing of the path.
	limited = limited || held || s.offered > m.rates.best().own
	if m.latest = s.rate; whole && m.rounds > 1 && limited && s.to > m.stalled {
		kept := min(max(int(400*ms/m.rtt), 2), keptRounds)
		if m.late(s) {
			kept = 1
		}
		m.rates.add(s.rate, kept)
		m.peak, m.most, m.filled = max(m.peak, s.own), max(m.most, s.total), m.filled || full
	}
	if full {
		m.metLimit(s.atMost, s.share())
	} else if s.own > 0.9*s.offered && (limited || s.offered >= 0.9*m.rates.best().own) {
		m.roomy = min(m.roomy+1, len(boosts)-1)
	}
	if limited {
		m.considerDip(now, s)
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
