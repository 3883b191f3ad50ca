package congestion

import "time"

const (
	minTrain = 8 * packet
	// minSpan keeps acknowledgements that arrive in a bunch from passing for a fast path.
	minSpan = 4 * time.Millisecond
)

// A train is packets that were sent with no pause, for up to a round trip. The
// spread of their acknowledgements shows the path's rate, even if they are far
// too few to fill it.
type train struct {
	first, last Ack
	bytes, lost int   // after first
	from, to    int64 // the Uplink's counts at first and last
	least       time.Duration
	marked      bool
}

// A sample is what a train has shown.
type sample struct {
	rate, total float64       // of this path, and of all the device's
	least, last time.Duration // round trips
	overflowed  bool          // too much was lost for chance
	stretched   bool          // it arrived more slowly than it was sent
}

func (s sample) share() float64 { return s.rate / s.total }

func (t *train) add(a Ack, total int64) {
	if t.first.Packets == 0 {
		t.first, t.from, t.least = a, total, a.RTT
	} else {
		t.bytes += a.Bytes
	}
	t.last, t.to, t.least = a, total, min(t.least, a.RTT)
}

func (t *train) brokenBy(a Ack, base time.Duration) bool {
	return t.first.Packets > 0 && a.Sent-t.last.Sent > max(4*base, 200*time.Millisecond)
}

func (t *train) complete(base time.Duration) bool {
	return t.bytes >= minTrain && t.last.At-t.first.At >= max(base, 2*minSpan)
}

func (t *train) sample() (s sample, ok bool) {
	span := max(t.last.At-t.first.At, t.last.Sent-t.first.Sent, minSpan).Seconds()
	return sample{
		rate: float64(t.bytes) / span, total: float64(t.to-t.from) / span,
		least: t.least, last: t.last.RTT,
		overflowed: t.marked || t.lost > 4*packet && t.lost > t.bytes/12,
		stretched:  t.last.At-t.first.At > (t.last.Sent-t.first.Sent)*9/8+minSpan/2,
	}, t.bytes >= minTrain
}

// A floor is the least of the recent values. Only a new value ages the old ones.
type floor struct {
	now, before time.Duration
	since       time.Duration
}

func (f *floor) add(at, value time.Duration) {
	if f.now == 0 {
		f.now, f.before, f.since = value, value, at
	} else if at-f.since > baseLife {
		f.now, f.before, f.since = value, f.now, at
	}
	f.now = min(f.now, value)
}

func (f *floor) get() time.Duration { return max(min(f.now, f.before), time.Microsecond) }

// A pacer spreads packets out. It lets them catch up after a timer that ran late.
type pacer struct{ next time.Duration }

// lateness is how late a timer may usually run.
const lateness = 2 * time.Millisecond

func (p *pacer) spend(now time.Duration, size int, rate float64) {
	const burst = 16 * packet
	p.next = max(p.next, now-max(lateness, min(seconds(burst/rate), 4*lateness))) + seconds(float64(size)/rate)
}
