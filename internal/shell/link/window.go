package link

import (
	"slices"
	"time"
)

const (
	// firstWindow is where a window starts, once the peer has shown that it has no low limit.
	firstWindow = 256 << 10
	minWindow   = 4 * minPiece
	// baseLife is how long a measurement of the empty path is trusted.
	baseLife = 10 * time.Second
)

// A window limits the bulk bytes on their way to a little more than the path
// can carry in one round trip. Whatever is sent beyond that only waits in a
// queue (the kernel's, a router's, a relay's), and the next urgent frame would
// wait behind it. So the window is steered by round-trip time: it aims for the
// empty path's time plus a quarter.
type window struct {
	creditOnly           bool // the carrier keeps the queue short itself
	opened               bool // size has been raised to firstWindow
	size                 int64
	sent, arrived, freed int64 // running totals of piece costs
	flights              []flight

	base      time.Duration // the round trip with no queue of ours
	probed    time.Duration // base, as last measured on the empty path
	baseUntil time.Time     // after this, the path is emptied to measure base again

	// These describe the time since size last changed.
	mark  int64 // pieces that end after this were sent under the new size
	since time.Time
	least time.Duration // their shortest round trip

	trend int // how many changes in a row found no queue (> 0) or too long a one (< 0)
}

// A flight is a piece that the peer has not confirmed.
type flight struct {
	end   int64
	at    time.Time
	load  int64 // what was on its way then, itself included
	probe bool  // sent into an empty path, to measure it
}

// target is the round trip to steer for. The millisecond covers scheduling.
func (w *window) target() time.Duration { return w.base + w.base/4 + time.Millisecond }

// room returns the size of the next piece, or 0 if it must wait for an ack.
func (w *window) room(now time.Time) int {
	if w.creditOnly {
		const piece = 64 << 10
		if w.sent+piece+frameCost-w.freed > credit {
			return 0
		}
		return piece
	}
	if w.size == 0 {
		w.size, w.trend = minWindow, 3
	}
	// A piece takes a sixteenth of the round trip to send, or 250 µs if that is
	// longer: smaller ones would only cost system calls.
	parts := min(int64(w.target()/(250*time.Microsecond)), 16)
	piece := min(max(w.size/parts, minPiece), maxPiece)
	switch {
	case w.sent+piece+frameCost-w.freed > credit:
		return 0
	case now.After(w.baseUntil) && w.sent > w.arrived:
		return 0
	case now.After(w.baseUntil) || w.base == 0 && w.sent+minPiece-w.arrived <= w.size:
		return minPiece // or its own sending time would pass for the path's
	case w.sent+piece-w.arrived > w.size:
		return 0
	}
	return int(piece)
}

func (w *window) send(cost int64, now time.Time) {
	if w.creditOnly {
		w.sent += cost
		return
	}
	probe := now.After(w.baseUntil) && w.sent == w.arrived
	if probe {
		w.baseUntil = now.Add(baseLife)
	}
	w.sent += cost
	w.flights = append(w.flights, flight{w.sent, now, w.sent - w.arrived, probe})
}

// ack takes the peer's totals, and reports whether they are possible.
func (w *window) ack(arrived, freed int64, now time.Time) bool {
	if arrived < w.arrived || arrived > w.sent || freed < w.freed || freed > w.sent {
		return false
	}
	// A peer with a limit confirms only a twentieth of a second's worth at once.
	if !w.opened && arrived-w.arrived >= minPiece {
		w.size, w.opened = max(w.size, firstWindow), true
	}
	w.arrived, w.freed = arrived, freed
	n := 0
	for ; n < len(w.flights) && w.flights[n].end <= arrived; n++ {
		w.sample(w.flights[n], now)
	}
	if w.flights = slices.Delete(w.flights, 0, n); len(w.flights) == 0 {
		w.flights = nil
	}
	return true
}

// sample grows the window on one short round trip, but shrinks it only after
// four round trips without a short one: loss and jitter delay some pieces,
// while a standing queue delays them all.
func (w *window) sample(f flight, now time.Time) {
	rtt := max(now.Sub(f.at), time.Microsecond)
	if f.probe {
		w.base, w.probed = rtt, rtt
	} else if rtt < w.probed*3/4-time.Millisecond {
		w.baseUntil, w.probed = time.Time{}, 0 // the path got shorter, by an amount that our queue hides
	}
	w.base = min(w.base, rtt)
	if f.end <= w.mark {
		return
	}
	target := w.target()
	if rtt <= target && f.load < w.size*2/3 {
		w.least = 0 // no standing queue, but nor does it show that a full window fits
		return
	}
	if w.least == 0 {
		w.least, w.since = rtt, now
	}
	w.least = min(w.least, rtt)
	factor := float64(target) / float64(w.least)
	switch {
	case w.least > target && now.Sub(w.since) < 4*target:
		return
	case w.least > target:
		// A queue that outlasts three cuts is someone else's, or the route changed.
		if w.trend = min(w.trend, 0) - 1; w.trend <= -3 {
			w.trend, w.baseUntil = 0, time.Time{}
		}
	case w.least < (w.base+target)/2:
		w.trend = max(w.trend, 0) + 1
		factor = max(factor, float64(w.trend)/2)
	default:
		w.trend = 0
	}
	w.size = min(max(int64(float64(w.size)*min(max(factor, 0.5), 2)), minWindow), credit)
	w.mark, w.least = w.sent+w.size/2, 0
}
