package link

import (
	"net"
	"time"

	"lockbox/internal/rules/congestion"
)

// RTT returns the shortest round trip so far, or 0 if that is not known. Over TCP only
// Linux tells, and only as far as the relay or proxy, if there is one.
func (c *Conn) RTT() time.Duration {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.ConnectionStats().MinRTT
	}
	return askKernel(c.carrier.(*stream).Conn).rtt
}

// Rate returns the bytes a second that the path has been seen to carry from here, or 0 if that
// is not known. Over TCP it is the kernel's latest measurement, with the limits of RTT.
func (c *Conn) Rate() int {
	q, ok := c.carrier.(*quicCarrier)
	if !ok {
		return askKernel(c.carrier.(*stream).Conn).rate
	}
	return ask(q.control, func(m *congestion.Model) int {
		if rate, measured := m.Rate(); measured {
			return int(rate)
		}
		return 0
	})
}

// Cap returns the bytes a second to which the user has limited uploads, or 0.
func (c *Conn) Cap() int {
	bucket := c.up.current()
	if bucket == nil {
		return 0
	}
	return int(bucket.Limit())
}

// Policed reports whether a QUIC sender is held back by losses with no queue, as at a policer.
func (c *Conn) Policed() bool {
	q, ok := c.carrier.(*quicCarrier)
	return ok && ask(q.control, (*congestion.Model).Policed)
}

// RoundTrip returns the recent round trip, or 0 if the Conn is not QUIC.
func (c *Conn) RoundTrip() time.Duration {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.RTT()
	}
	return 0
}

// Expect returns how long n bytes should take to be sent and acknowledged, or 0 if the Conn
// is not QUIC. A new path is taken to be as fast as the device's others.
func (c *Conn) Expect(n int) time.Duration {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return ask(q.control, func(m *congestion.Model) time.Duration { return m.Expect(n) })
	}
	return 0
}

// Silent reports whether the acknowledgement of packets is known to be overdue.
func (c *Conn) Silent() bool {
	q, ok := c.carrier.(*quicCarrier)
	return ok && q.control.silent()
}

// Moved says that the device is on another network, so that new connections do not
// start at the last one's rate.
func (e *Endpoint) Moved() {
	e.uplink.Forget()
	e.paths.forget()
}

// Arrivals counts the packets that have come on a TCP connection. Only Linux tells.
func Arrivals(c net.Conn) uint64 { return uint64(askKernel(c).packets) }

// Unanswered is that of Lanes, for a TCP connection. Only Linux tells, and only once it has sent a packet again.
func Unanswered(c net.Conn) (silence, rtt time.Duration) {
	kernel := askKernel(c)
	if !kernel.resending {
		return 0, kernel.rtt
	}
	return kernel.quiet, kernel.rtt
}

// tcpState is what the kernel knows of a TCP connection.
type tcpState struct {
	progress progress
	rtt      time.Duration
	rate     int
	acked    uint64        // bytes, in all
	packets  uint32        // that have come
	quiet    time.Duration // since any packet came
	// headless says that some bytes have come, but not the first.
	headless  bool
	resending bool // after a timeout
	over      bool // either end has closed it
}
