// Package congestion decides how fast to send on a path. It measures the path's
// rate and round trip, and does not forget them in a quiet spell, so a save pays
// for no slow start. It steers by delay and ignores stray losses, so a transfer
// fills a lossy link and leaves little queue. When the queue is someone else's it
// behaves as CUBIC does, and so takes an equal share.
//
// It does no I/O and reads no clock. Times count from any fixed moment, sizes are
// in bytes, and rates in bytes a second.
package congestion

import "time"

const (
	packet      = 1450
	minWindow   = 4 * packet
	firstWindow = 256 << 10
	maxWindow   = 16 << 20

	// dipEvery is how often a transfer empties the path, to see it as it is.
	dipEvery = 5 * time.Second
	dipTo    = 0.9
	// baseLife is half the time for which a shortest round trip is believed.
	baseLife = 15 * time.Second
)

type mode uint8

const (
	alone   mode = iota // the window is the path's contents, plus a short queue
	dipping             // it is a little less, to learn whose the queue is
	crowded             // it follows CUBIC
)

// A Model is one sender's view of one path. It is not safe for concurrent use.
type Model struct {
	uplink *Uplink

	base     floor         // the round trip of the empty path
	rtt      time.Duration // the latest round trip
	peak     float64       // the path's rate when this device sends nothing else
	before   float64       // peak, after the last spell of sending that met a queue
	queued   bool          // this spell has
	most     float64       // the highest that peak has been with no crowd; 0 if that is not known
	calm     int           // how many samples in a row have not reached the path's rate
	train    train
	standing bool // the last train met a longer queue than ours, and few losses
	outrun   bool // it had few losses, and well under the best rate

	sent, lost float64 // packets, fading with age

	mode              mode
	window            float64
	limited           bool // the window has held a packet back during this train
	dip               dip
	cubic             cubic
	claiming          bool // it has been crowded out, and has lost no packet since
	pacer             pacer
	lastAck, lastSent time.Duration

	pressing, unbooked int           // bytes: still to send, and sent
	turn               time.Duration // when the Uplink lets it go on
}

// New returns the model of a path of which only a round trip is known.
func New(uplink *Uplink, now, rtt time.Duration) *Model {
	m := &Model{uplink: uplink, rtt: rtt, window: firstWindow, dip: dip{last: now}, calm: calmToProbe, lastAck: now, sent: 100, lost: 1}
	m.base.add(now, rtt)
	m.peak = firstWindow / m.fill(1)
	return m
}

// Window returns how much may be on its way.
func (m *Model) Window() int { return int(m.window) }

// Expect returns how long it takes for n bytes to be sent and acknowledged.
func (m *Model) Expect(n int) time.Duration {
	return m.base.get() + seconds(float64(n)/m.peak)
}

// RTT returns the latest round trip.
func (m *Model) RTT() time.Duration { return m.rtt }

// Loss returns the share of the last few thousand packets that were lost by chance. A new
// path counts as lossy until some hundreds have passed.
func (m *Model) Loss() float64 { return m.lost / m.sent }

// target is the queue to keep: enough to cover timers and Wi-Fi's bursts.
func (m *Model) target() time.Duration {
	return min(max(m.base.get()/4, 4*time.Millisecond), 16*time.Millisecond)
}

// fill is the window that carries a rate, and leaves the target queue.
func (m *Model) fill(rate float64) float64 { return rate * (m.base.get() + m.target()).Seconds() }

func (m *Model) setWindow(w float64) { m.window = min(max(w, minWindow), maxWindow) }

// calmToProbe is how many samples must find room before the pace is doubled.
const calmToProbe = 4

func (m *Model) probing() bool { return m.mode == alone && m.calm >= calmToProbe }

func (m *Model) pace() float64 {
	switch {
	case m.probing():
		return 2 * m.window / m.base.get().Seconds()
	case m.mode == crowded:
		return 1.25 * m.window / m.rtt.Seconds()
	}
	return 1.1 * m.window / m.base.get().Seconds()
}

// NextSend returns the earliest time for the next packet.
func (m *Model) NextSend() time.Duration {
	if m.pressing > 0 {
		return m.pacer.next
	}
	return max(m.pacer.next, m.turn)
}

// Sent notes a packet. flight is all that is on its way, the packet included.
func (m *Model) Sent(p Packet, flight int) {
	now, size := p.Sent, p.Size
	m.lastSent = now
	if flight == size && now-m.lastAck > 2*m.base.get() {
		m.resume(now)
		m.lastAck = now
	}
	const fade = 1 - 1.0/2000
	m.sent, m.lost = m.sent*fade+1, m.lost*fade
	m.pacer.spend(now, size, m.pace())
	m.take(now, size)
	m.limited = m.limited || float64(flight) >= m.window*3/4
	if m.mode == dipping && m.dip.since == 0 {
		m.dip.since = now
	}
}

// resume starts after a quiet spell where the path was left.
func (m *Model) resume(now time.Duration) {
	if m.mode == crowded && now-m.lastAck < time.Second {
		return
	}
	m.mode, m.dip, m.standing, m.outrun, m.rtt = alone, dip{last: now}, false, false, m.base.get()
	// One bad spell may have been a busy machine, and too fast a start costs less than too slow a one.
	next := m.peak
	if m.before == 0 {
		next = max(next, firstWindow/m.fill(1))
	}
	if m.queued {
		next, m.before, m.queued = max(next, m.before), m.peak, false
	}
	m.peak = next
	m.setWindow(m.fill(m.peak))
}

// A Packet is one that asks for an acknowledgement.
type Packet struct {
	Number int64 // counts such packets
	Sent   time.Duration
	Size   int
}

// ProbeAt returns when a packet may be sent into a path that has fallen silent.
func (m *Model) ProbeAt() time.Duration {
	return max(m.lastSent+max(m.rtt/2, 25*time.Millisecond), m.lastAck+2*m.rtt+25*time.Millisecond)
}

// An Ack is what one acknowledgement showed.
type Ack struct {
	At, Sent time.Duration // when it came, and when its newest packet left
	Newest   Packet
	RTT      time.Duration // without the time that the receiver held it
	Packets  int
	Bytes    int
	Flight   int // what is still on its way
}

// Acked takes an acknowledgement.
func (m *Model) Acked(a Ack) {
	a.Sent = a.Newest.Sent
	if m.lastAck = a.At; a.Flight == 0 && m.pacer.next+m.base.get()/2 < a.At {
		m.pressing = 0 // what is left was guessed too high
	}
	total := m.uplink.add(a.Bytes)
	// A receiver holds a lone packet's acknowledgement back for company.
	if held := a.Packets == 1 && a.Flight == 0; held {
		if a.RTT < m.base.get() {
			m.base.add(a.At, a.RTT)
		}
		m.endTrain(a.At)
		return
	}
	m.rtt = max(a.RTT, time.Microsecond)
	m.base.add(a.At, m.rtt)
	if m.train.brokenBy(a, m.base.get()) {
		m.endTrain(a.At)
	}
	m.train.add(a, total)
	switch m.mode {
	case alone:
		if s, ok := m.train.sample(); ok && s.rate > m.peak {
			m.setWindow(max(m.window, m.fill(s.rate)))
		}
	case dipping:
		m.watchDip(a)
	case crowded:
		if m.limited {
			m.setWindow(m.cubic.grow(a.At, m.window, a.Bytes))
		}
	}
	if a.Flight == 0 || m.train.complete(m.base.get()) {
		m.endTrain(a.At)
		if a.Flight > 0 {
			m.train.add(a, total)
		}
	}
}

// Lost notes a packet that was sent at the given time and did not arrive.
func (m *Model) Lost(now time.Duration, p Packet) {
	sent, size := p.Sent, p.Size
	if now-m.lastAck > 4*m.rtt+200*time.Millisecond {
		return // an outage says nothing of the path's rate
	}
	m.train.lost += size
	queue := m.rtt - m.base.get()
	full := queue >= 3*m.target()+m.packetsTime(m.peak) || m.mode == crowded && queue > m.target()
	if size > 0 && m.train.lost <= max(3*packet, m.train.bytes/12) && !full {
		m.lost++ // by chance, and not to a full queue
	}
	// A loss says that the link is full only if there is a queue. Our own is
	// short, so a longer one that overflows is being filled by someone else.
	if m.mode == alone && m.limited && (m.standing || m.outrun && queue > m.target()*3/2) && !m.lossy() {
		m.mode, m.dip = crowded, dip{last: now}
		m.cubic.start(sent-1, m.window)
	}
	if m.mode == crowded && queue > m.target() && sent > m.cubic.epoch {
		m.claiming = false
		m.setWindow(m.cubic.cut(now, m.window, m.keep()))
	}
}

// Marked notes a router's warning that its queue is too long.
func (m *Model) Marked(now, sent time.Duration) {
	m.train.marked = true
	m.Lost(now, Packet{Sent: sent})
}

func (m *Model) endTrain(now time.Duration) {
	s, ok := m.train.sample()
	limited := m.limited
	if m.train, m.limited = (train{}), false; !ok {
		return
	}
	m.standing = !s.overflowed && s.least > m.base.get()+m.target()*3/2+m.packetsTime(m.peak)
	m.outrun = !s.overflowed && limited && s.total < 0.8*m.most
	switch m.mode {
	case alone:
		m.steer(now, s, limited)
		m.uplink.measured(m, s, s.last > m.base.get()+m.target()/2)
	case crowded:
		if m.lossy() {
			m.mode, m.standing = alone, false
			m.setWindow(m.fill(s.rate))
			return
		}
		// CUBIC's own cuts would take many round trips to follow a falling rate.
		if s.overflowed {
			m.setWindow(min(m.window, 1.5*s.rate*m.rtt.Seconds()))
		}
		// What looked like the start of a crowd may have been the path becoming slower.
		if s.overflowed && s.total < m.peak/4 && (m.dip.base == 0 || m.claiming) {
			m.beginDip(s)
			m.dip.inCrowd = false
			return
		}
		// Steering by delay has been giving way, and CUBIC would be slow to win it back.
		if due := 0.4 * m.peak * s.least.Seconds(); m.claiming && limited && due > m.window {
			m.setWindow(min(due, 1.25*m.window))
			m.cubic.start(now, m.window)
		}
		if wait := max(dipEvery, 40*m.rtt); now-m.dip.last > wait || m.dip.drains > 0 && now-m.dip.last > wait/3 {
			m.beginDip(s)
		}
	}
}

// steer keeps a fixed number of bytes queued. Senders that do so share a link
// equally, and the queue's growth tells how much the others have taken.
func (m *Model) steer(now time.Duration, s sample, limited bool) {
	base, target := m.base.get(), m.target()
	m.peak = max(m.peak, s.rate)
	// A slow train shows only a lazy sender, unless the window or the path held it back.
	telling := limited || s.stretched
	switch {
	case !telling && s.rate < m.peak*3/4:
		return
	case s.overflowed:
		m.calm, m.queued, m.peak = 0, true, min(m.peak, s.total)
		m.setWindow(s.rate * base.Seconds())
	case s.last > base+target/2:
		m.calm, m.queued = 0, true
		if s.least < base+target*3/2 {
			m.most = max(m.most, s.rate)
		}
		if s.least > base+target/2 {
			m.setWindow(s.rate*base.Seconds() + m.peak*s.share()*target.Seconds() + 2*packet)
		}
	default:
		if m.calm++; limited && m.probing() {
			m.setWindow(max(m.window, 2*s.rate*base.Seconds()))
		}
		m.setWindow(max(m.window, m.fill(s.rate)))
	}
	if s.least > base+2*target+m.packetsTime(s.rate) || limited && now-m.dip.last > dipEvery {
		m.beginDip(s)
	}
}

// packetsTime is the queue that the smallest window makes on a slow link.
func (m *Model) packetsTime(rate float64) time.Duration { return seconds(minWindow / rate) }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
