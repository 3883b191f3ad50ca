package wan

import (
	"math"
	"time"
)

const (
	// segment is what Lockbox puts in a TCP packet.
	segment = 1220
	// These are Linux's, in packets and for CUBIC (RFC 9438).
	firstWindow, leastWindow = 10, 2
	cubicKeep, cubicScale    = 0.7, 0.4
	leastTimeout             = 200 * time.Millisecond
)

// A TCP says when the bytes of one direction of a stock connection arrive, for a network that has no kernel
// in it. It follows each packet, with slow start, CUBIC and resends. It knows of no queue, so a caller
// with a capped link adds that. The zero TCP is a new connection. It is not safe for concurrent use.
type TCP struct {
	window, plateau float64 // in packets; plateau is 0 until the first loss
	reno            float64 // what Reno's window would be
	cutAt           time.Time
	flight          []flown
	left, arrived   time.Time // of the last packet
}

// A flown is a packet whose fate the sender learns a round trip after it has left.
type flown struct {
	left time.Time
	lost bool
}

// Send takes size bytes that are written now, and returns when the last of them can be read. lost decides each packet's fate.
func (t *TCP) Send(now time.Time, size int, rtt time.Duration, lost func() bool) time.Time {
	if timeouts := now.Sub(t.left) / (rtt + leastTimeout); timeouts > 0 { // It starts slowly again after a pause.
		t.flight, t.window = nil, max(t.window/math.Exp2(float64(timeouts)), min(t.window, firstWindow))
		if t.left.IsZero() {
			t.window = firstWindow
		}
	}
	for ; size > 0; size -= segment {
		t.left = t.awaitRoom(later(now, t.left), rtt)
		p, arrives := flown{t.left, lost()}, t.left.Add(rtt/2)
		wait := rtt + rtt/4
		if size <= segment { // No later packet shows its loss.
			wait = 2 * rtt
		}
		for again := p.lost; again; again, wait = lost(), max(2*wait, rtt+leastTimeout) {
			arrives = arrives.Add(wait)
		}
		t.flight, t.arrived = append(t.flight, p), later(t.arrived, arrives)
	}
	return t.arrived
}

// awaitRoom takes the acknowledgements up to the first time, from now on, at which a packet may leave.
func (t *TCP) awaitRoom(now time.Time, rtt time.Duration) time.Time {
	limited := float64(2*len(t.flight)) >= t.window
	for len(t.flight) > 0 && (float64(len(t.flight)+1) > t.window || !t.flight[0].left.Add(rtt).After(now)) {
		p := t.flight[0]
		t.flight, now = t.flight[1:], later(now, p.left.Add(rtt))
		switch {
		case p.left.Before(t.cutAt):
		case p.lost:
			t.plateau, t.cutAt = t.window, now
			t.window = max(cubicKeep*t.window, leastWindow)
			t.reno = t.window
		case !limited:
		case t.plateau == 0, t.window < cubicKeep*t.plateau:
			t.window++
		default:
			past := now.Sub(t.cutAt).Seconds() - math.Cbrt(t.plateau*(1-cubicKeep)/cubicScale)
			t.reno += 3 * (1 - cubicKeep) / (1 + cubicKeep) / t.window
			t.window = min(max(t.window, t.reno, t.plateau+cubicScale*past*past*past), t.window+1)
		}
	}
	return now
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
