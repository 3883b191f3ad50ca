package paths

import (
	"slices"
	"time"

	"lockbox/internal/rules/congestion"
)

// A Control is the congestion control of one flow, with the methods of congestion.Model.
type Control interface {
	Sent(p congestion.Packet, flight int)
	Acked(congestion.Ack)
	Lost(now time.Duration, p congestion.Packet)
	Press(now time.Duration, n int)
	Window() int
	NextSend() time.Duration
	ProbeAt() time.Duration
	Loss() float64
}

const (
	packetSize = 1200
	payload    = packetSize - 33 // less QUIC's headers and tag
	udpHeaders = 28
	ackDelay   = 25 * ms
)

// A load is what a packet carries.
type load struct {
	size     int
	reliable bool   // it is sent again if it is taken for lost
	arrive   func() // may be nil
	arrived  bool
}

type packet struct {
	congestion.Packet
	*load
	settled bool          // acknowledged, or taken for lost
	toldAt  time.Duration // when the first acknowledgement that covers it was sent; 0 before
}

// A flow is one direction of a connection. It acknowledges every second packet, and takes one for
// lost when three later ones have arrived, or one and an eighth of a round trip has passed (RFC 9002).
type flow struct {
	*network
	control Control

	hurried, datagrams, stream []*load // waiting, in this order
	bulk                       int     // bytes that wait behind those
	received                   int     // bulk bytes that have arrived

	sent          []*packet // from the oldest that is not settled
	next, largest int64     // the next packet's number, and the largest acknowledged
	flight        int
	rtt, smoothed time.Duration
	wakeAt        time.Duration

	untold []*packet // arrived since the last acknowledgement
	newest *packet   // the highest number to have arrived
	heldAt time.Duration
}

func (n *network) newFlow(c Control) *flow {
	return &flow{network: n, control: c, largest: -1, rtt: n.RTT, smoothed: n.RTT}
}

// push starts a transfer.
func (f *flow) push(size int) {
	f.bulk += size
	f.send()
}

func (f *flow) take() (l *load) {
	switch {
	case len(f.hurried) > 0:
		l, f.hurried = f.hurried[0], f.hurried[1:]
	case len(f.datagrams) > 0:
		l, f.datagrams = f.datagrams[0], f.datagrams[1:]
	case len(f.stream) > 0:
		l, f.stream = f.stream[0], f.stream[1:]
	case f.bulk > 0:
		f.bulk -= payload
		l = &load{size: packetSize, reliable: true, arrive: func() { f.received += payload }}
	default:
		l = &load{size: 40} // a probe
	}
	return l
}

// send sends what it may, and sets a timer for the rest. Like Go's, it is up to a millisecond late.
func (f *flow) send() {
	for {
		due := f.control.NextSend()
		if idle := len(f.hurried)+len(f.datagrams)+len(f.stream) == 0 && f.bulk <= 0; idle && f.flight == 0 {
			return
		} else if idle || f.flight >= f.control.Window() {
			due = f.control.ProbeAt()
		}
		if due > f.now {
			if f.wakeAt <= f.now || due+ms < f.wakeAt {
				f.wakeAt = due + time.Duration(f.dice.Int64N(int64(ms)))
				at := f.wakeAt
				f.at(at, func() {
					if f.wakeAt == at {
						f.send()
					}
				})
			}
			return
		}
		l := f.take()
		p := &packet{Packet: congestion.Packet{Number: f.next, Sent: f.now, Size: l.size}, load: l}
		f.next, f.flight, f.sent = f.next+1, f.flight+l.size, append(f.sent, p)
		f.control.Sent(p.Packet, f.flight)
		f.forward(l.size+udpHeaders, func() { f.receive(p) })
	}
}

func (f *flow) receive(p *packet) {
	if !p.arrived {
		if p.arrived = true; p.arrive != nil {
			p.arrive()
		}
	}
	inOrder := f.newest == nil || p.Number == f.newest.Number+1
	if f.newest == nil || p.Number > f.newest.Number {
		f.newest, f.heldAt = p, f.now
	}
	if f.untold = append(f.untold, p); len(f.untold) >= 2 || !inOrder {
		f.acknowledge()
	} else {
		f.at(f.now+ackDelay, func() {
			if slices.Contains(f.untold, p) {
				f.acknowledge()
			}
		})
	}
}

func (f *flow) acknowledge() {
	for _, p := range f.untold {
		p.toldAt = f.now
	}
	f.untold = f.untold[:0]
	newest, told, held := f.newest, f.now, f.now-f.heldAt
	f.back(false, func() { f.hear(newest, told, held) })
}

// hear takes an acknowledgement, which repeats all earlier ones.
func (f *flow) hear(newest *packet, told, held time.Duration) {
	if !newest.settled {
		f.rtt = f.now - newest.Sent - held
		f.smoothed += (f.rtt - f.smoothed) / 8
	}
	f.largest = max(f.largest, newest.Number)
	ack := congestion.Ack{At: f.now, RTT: f.rtt}
	for _, p := range f.sent {
		if p.Number > f.largest {
			break
		} else if !p.settled && p.toldAt > 0 && p.toldAt <= told {
			p.settled, f.flight = true, f.flight-p.Size
			ack.Newest, ack.Packets, ack.Bytes = p.Packet, ack.Packets+1, ack.Bytes+p.Size
		}
	}
	f.findLosses()
	if ack.Flight = f.flight; ack.Packets > 0 {
		f.control.Acked(ack)
	}
	f.send()
}

func (f *flow) findLosses() {
	for ; len(f.sent) > 0 && f.sent[0].Number <= f.largest; f.sent = f.sent[1:] {
		p := f.sent[0]
		if p.settled {
			continue
		}
		if due := p.Sent + max(f.rtt, f.smoothed)*9/8; f.largest-p.Number < 3 && f.now < due {
			f.at(due, func() { f.findLosses(); f.send() })
			return
		}
		p.settled, f.flight = true, f.flight-p.Size
		if f.control.Lost(f.now, p.Packet); p.reliable {
			f.stream = append(f.stream, p.load)
		}
	}
}
