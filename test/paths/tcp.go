package paths

import (
	"math"
	"time"

	"lockbox/internal/rules/congestion"
)

// tcp is the Control of a rival download: CUBIC as in RFC 9438, with no pacing. It shares no code
// with the control that it is there to judge.
type tcp struct {
	window, plateau       float64 // in segments
	start, grown          float64 // the window after the last cut, and what Reno would have added
	cutAt, lastHeard, rtt time.Duration
	least                 time.Duration
	started               bool // slow start is over
}

// segment is Ethernet's, although the flow's packets are smaller.
const segment = 1448

func newTCP() *tcp { return &tcp{window: 10, least: time.Hour, rtt: time.Second} }

func (c *tcp) Acked(a congestion.Ack) {
	c.lastHeard, c.rtt, c.least = a.At, a.RTT, min(c.least, a.RTT)
	acked := float64(a.Bytes) / segment
	if !c.started {
		if c.window += acked; c.window > 16 && a.RTT > c.least+min(max(c.least/8, 4*ms), 16*ms) { // HyStart
			c.started, c.plateau, c.start, c.cutAt = true, c.window, c.window, a.At
		}
		return
	}
	if a.Newest.Sent <= c.cutAt {
		return
	}
	k := math.Cbrt(max(c.plateau-c.start, 0) / 0.4)
	goal := c.plateau + 0.4*math.Pow((a.At-c.cutAt+c.least).Seconds()-k, 3)
	c.window += acked / c.window * min(max(goal-c.window, 0), c.window/2)
	c.grown += 0.53 * acked / c.window
	c.window = max(c.window, c.start+c.grown)
}

func (c *tcp) Lost(now time.Duration, p congestion.Packet) {
	if p.Sent <= c.cutAt {
		return
	}
	plateau := c.window
	if c.window < c.plateau {
		plateau *= 0.85
	}
	c.window = max(0.7*c.window, 2)
	c.started, c.plateau, c.start, c.grown, c.cutAt = true, plateau, c.window, 0, now
}

func (c *tcp) Sent(p congestion.Packet, _ int) { c.lastHeard = p.Sent }
func (c *tcp) Window() int                     { return int(c.window * segment) }
func (c *tcp) ProbeAt() time.Duration          { return c.lastHeard + 2*c.rtt + 2*ackDelay }
func (*tcp) NextSend() time.Duration           { return 0 }
func (*tcp) Press(time.Duration, int)          {}
func (*tcp) Loss() float64                     { return 0 }
