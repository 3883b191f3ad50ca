package congestion

import (
	"cmp"
	"time"
)

const (
	minRound = 8 * PacketSize
	// keptRounds is the most rounds for which a rate is believed.
	keptRounds = 8
)

// A round is the acknowledgements of about one round trip.
type round struct {
	first, last Ack
	bytes       int           // after first
	from, to    int64         // the Uplink's counts at first and last
	gap         time.Duration // the longest between two acknowledgements
	all, early  trips         // early is before a queue could build
}

// trips sums up some round trips.
type trips struct {
	count            int
	least, most, sum time.Duration
}

func (t *trips) add(rtt time.Duration) {
	*t = trips{t.count + 1, min(cmp.Or(t.least, rtt), rtt), max(t.most, rtt), t.sum + rtt}
}

func (t *trips) mean() time.Duration { return t.sum / time.Duration(t.count) }

// level is the round trip to allow for. It leans to the longest, since packets that keep their
// order wait for the slowest ahead of them, and do so more the faster they are sent.
func (t *trips) level() time.Duration { return (t.mean() + t.most) / 2 }

// A rate is that of one path, and that of all the device's paths over the same time.
type rate struct{ own, total float64 }

func (r rate) share() float64 { return r.own / r.total }

// A sample is what a round has shown.
type sample struct {
	rate
	offered         float64       // the rate at which it was sent
	atLeast, atMost float64       // own, whatever jitter may have done
	likely          float64       // own, allowing that a flight's first packet usually meets less jitter than the rest
	stretched       bool          // it arrived more slowly than it was sent
	least, mean     time.Duration // round trips
	level           time.Duration
	from, to        time.Duration // when it was sent
}

func (r *round) add(a Ack, total int64) {
	const early = 8 * ms
	if r.all.count == 0 {
		r.first, r.from = a, total
	} else {
		r.bytes, r.gap = r.bytes+a.Bytes, max(r.gap, a.At-r.last.At)
	}
	r.last, r.to = a, total
	if r.all.add(a.RTT); a.At-r.first.At <= early {
		r.early = r.all
	}
}

func (r *round) complete(length time.Duration) bool {
	return r.bytes >= minRound && r.last.At-r.first.At >= length
}

func (r *round) sample(blur time.Duration) (s sample, ok bool) {
	if r.bytes < minRound {
		return s, false
	}
	from, to := r.first.Newest.Sent, r.last.Newest.Sent
	sending, arriving := max(to-from, ms), r.last.At-r.first.At
	// One long gap is a stall or a busy machine, and must not pass for a slow path.
	brisk := arriving - max(r.gap-3*arriving/time.Duration(r.all.count), 0)
	over := func(span time.Duration) float64 { return float64(r.bytes) / max(span, sending).Seconds() }
	return sample{
		rate:    rate{over(arriving), over(arriving) * float64(r.to-r.from) / float64(r.bytes)},
		offered: over(0), atLeast: over(arriving + blur), atMost: over(brisk - blur),
		likely:    over(brisk - blur/3),
		stretched: brisk > sending*9/8+blur,
		least:     r.all.least, mean: r.all.mean(), level: r.all.level(),
		from: from, to: to,
	}, true
}

// recent holds the rates of the last few rounds, the newest first.
type recent struct {
	rounds [keptRounds]rate
	most   rate
}

func (r *recent) best() rate { return r.most }

func (r *recent) reset(to rate) { *r = recent{rounds: [keptRounds]rate{to}, most: to} }

func (r *recent) raise(to float64) {
	if to > r.most.own {
		r.rounds[0] = rate{to, max(to, r.rounds[0].total)}
		r.most = rate{to, max(to, r.most.total)}
	}
}

// add takes a round's rate, and forgets all but the last keep.
func (r *recent) add(latest rate, keep int) {
	copy(r.rounds[1:], r.rounds[:])
	clear(r.rounds[keep:])
	r.rounds[0], r.most = latest, rate{}
	for _, old := range r.rounds {
		r.most = rate{max(r.most.own, old.own), max(r.most.total, old.total)}
	}
}

// A floor is the least value of the last five to ten minutes. Only a new value ages the old ones.
type floor struct {
	now, before time.Duration
	since       time.Duration
}

func (f *floor) add(at, value time.Duration) {
	if f.now == 0 {
		f.now, f.before, f.since = value, value, at
	} else if at-f.since > 5*time.Minute {
		f.now, f.before, f.since = value, f.now, at
	}
	f.now = min(f.now, value)
}

func (f *floor) get() time.Duration { return min(f.now, f.before) }

// A pacer spreads packets out. It lets them catch up after a timer that ran late.
type pacer struct{ next time.Duration }

// lateness is how late a timer may usually run.
const lateness = 2 * ms

func (p *pacer) spend(now time.Duration, size int, rate float64) {
	const burst = 16 * PacketSize
	p.next = max(p.next, now-max(lateness, min(seconds(burst/rate), 4*lateness))) + seconds(float64(size)/rate)
}
