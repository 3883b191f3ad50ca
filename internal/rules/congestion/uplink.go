package congestion

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxWait is the longest that a path gives way to the others between two packets, so that its peer
// goes on hearing from it.
const maxWait = 250 * ms

// mostBorrowed bounds how much faster than it has been seen to go a path is tried.
const mostBorrowed = 4

// An Uplink is what all of a device's paths share. It couples them in four ways.
//
//   - It counts what they deliver, so a path that is slow only because the device is also sending
//     elsewhere is not remembered as slow, and a new path starts at a rate that is known.
//   - They book their bytes in one timetable, so paths that start together build no queue.
//   - What someone waits for has the link to itself, at the rate that all had together.
//   - They dip together.
//
// It is safe for concurrent use. Its Models must share one clock.
type Uplink struct {
	delivered      atomic.Int64
	wall           atomic.Int64 // what to add to a time to get the wall clock's
	called         atomic.Int64 // when a path last began a dip of its own accord
	known          atomic.Int64 // the best rate, when a path was last full; it outlasts the paths
	queue, queueAt atomic.Int64 // the latest queue that any path met, and when
	reserved       atomic.Int64 // until when pressed bytes have the link

	mu     sync.Mutex
	peaks  map[*Model]float64 // of the paths that have been measured
	best   float64            // of peaks
	spread float64            // the rate to try on several paths together, which may be more than any has alone

	free   time.Duration // when the last booking ends
	last   *Model        // who made it
	others time.Duration // when the last by any other path ends
}

// A booking is one path's dealings with its Uplink.
type booking struct {
	pressing, unbooked int           // bytes: still to send, and sent
	passing            int           // of pressing, what need not wait for the window or the pace
	pressed, since     time.Duration // when the latest pressed packet was sent, and the first of its run
	asked              time.Duration // when Press was last called
	passed             time.Duration // when what has passed will be made up for
	borrowed           bool          // that run has taken over the other paths' rate
	turn               time.Duration // when the timetable lets it go on
}

// SetClock says what the wall clock shows now. Call it now and then, since the two clocks drift apart in a sleep.
func (u *Uplink) SetClock(now time.Duration, wall time.Time) {
	u.wall.Store(wall.UnixNano() - int64(now))
}

// dipDue reports whether the clock, and whether one of the paths, has called for a dip between two times.
func (u *Uplink) dipDue(from, to, every time.Duration) (common, called bool) {
	wall := time.Duration(u.wall.Load())
	return (wall+from)/every != (wall+to)/every, time.Duration(u.called.Load()) > from
}

// add takes an acknowledgement that met the given queue, and returns all that has been delivered.
func (u *Uplink) add(a Ack, queue time.Duration) int64 {
	u.queue.Store(int64(max(queue, 0)))
	u.queueAt.Store(int64(a.At))
	return u.delivered.Add(int64(a.Bytes))
}

// queued returns the queue that a packet which was sent at the given time may be in.
func (u *Uplink) queued(sent time.Duration) time.Duration {
	queue := time.Duration(u.queue.Load())
	if sent > time.Duration(u.queueAt.Load())+queue {
		return 0
	}
	return queue
}

// measured takes a round of m's. One that met no limit shows that the uplink has room.
func (u *Uplink) measured(m *Model, s sample, full bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if full {
		u.spread = min(u.spread, s.total)
	} else {
		u.spread = max(u.spread, 1.25*s.total)
	}
	if rate, measured := m.Rate(); measured || m.filled {
		if u.peaks == nil {
			u.peaks = map[*Model]float64{}
		}
		u.peaks[m] = rate
		if u.best = slices.Max(slices.Collect(maps.Values(u.peaks))); m.filled {
			u.known.Store(int64(max(u.best, m.rates.best().total, min(m.peak, m.proven))))
		}
	}
}

// Forget drops what is known of the uplink's rate.
func (u *Uplink) Forget() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.known.Store(0)
	u.peaks, u.best, u.spread = nil, 0, 0
}

// guess returns the rate at which to start on a path that has not been measured.
func (u *Uplink) guess() float64 {
	const usual = 60e6 / 8
	return float64(cmp.Or(u.known.Load(), usual))
}

// takes returns how long n bytes of m's occupy the uplink. The caller holds u.mu.
func (u *Uplink) takes(m *Model, n int) time.Duration {
	return seconds(float64(n) / max(u.spread, cmp.Or(u.best, m.peak)))
}

// book adds n bytes of m's to the timetable. It returns when they will have left,
// or 0 if m has the uplink to itself, and so need only mind its own path.
func (u *Uplink) book(m *Model, now time.Duration, n int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.last != m {
		u.last, u.others = m, u.free
	}
	from, alone := max(u.free, now-lateness), u.others < now-4*lateness
	if alone {
		from = min(from, now+m.target())
	}
	if u.free = min(from+u.takes(m, n), now+maxWait); alone {
		return 0
	}
	return u.free
}

// reserve keeps what is not pressed off the link for the time that n pressed bytes take, and
// some more. A path that is much slower than the uplink thus leaves the others the rest.
func (u *Uplink) reserve(m *Model, now time.Duration, n int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	until := time.Duration(u.reserved.Load())
	end := min(max(until, now)+u.takes(m, 2*n), now+min(u.takes(m, m.pressing), m.span()))
	u.reserved.Store(int64(max(until, end)))
}

// Press says that someone waits for the next n bytes. They go ahead of whatever
// the device's paths have not pressed.
func (m *Model) Press(now time.Duration, n int) {
	n += int(float64(n)*(0.06+min(5*m.Loss(), 0.25))) + PacketSize/8 // headers and repair packets
	// Each guess is a little high, and a trickle of messages would add up to one endless run.
	if m.lastSent >= m.asked && now-m.lastSent > ms && m.trickling(m.base/2) {
		m.pressing, m.passing, m.borrowed, m.since = 0, 0, false, now
	}
	if m.asked = now; m.pressing == 0 && now-m.pressed > m.base/2 {
		m.since = now
	}
	// Small messages pass, up to a quarter of the path's rate.
	if rate := m.rates.best().total / 4; m.pressing == m.passing && n <= minRound && m.passed <= now {
		m.passing += n
		m.passed = max(m.passed, now-seconds(minRound/rate)) + seconds(float64(n)/rate)
	}
	m.pressing += n
	m.uplink.reserve(m, now, n)
	if m.pressing > minRound && !m.borrowed {
		m.borrowed = true
		m.borrow(now)
	}
}

// saving reports whether a run of pressed bytes is too young to be held up by a dip.
func (m *Model) saving(now time.Duration) bool { return m.pressing > 0 && now-m.since < time.Second }

// borrow takes over the rate of the paths that are giving way. How much of it this path
// can carry may be unknown, so it is warm again, and ready to find that the rate is wrong.
func (m *Model) borrow(now time.Duration) {
	if m.dip.active && m.saving(now) {
		m.dip.active, m.dip.ended = false, now
	}
	if m.rounds == 0 && !m.filled {
		m.rates.raise(m.peak)
	}
	best := m.rates.best()
	if rate := min(best.total, max(m.peak, mostBorrowed*best.own)); rate > 1.2*best.own {
		m.rates.raise(rate)
		m.rounds, m.round, m.opening, m.opened = 1, round{}, round{}, false
	}
}

// take accounts for a packet. One that was not pressed is booked afterwards, along
// with about a millisecond's others, and the next must wait for that turn to end.
func (m *Model) take(now time.Duration, size int) {
	if m.pressing > 0 {
		m.pressing, m.passing, m.pressed = max(m.pressing-size, 0), max(m.passing-size, 0), now
		m.awaited = m.awaited || m.borrowed
		m.uplink.reserve(m, now, size)
		return
	}
	m.borrowed = false
	if m.unbooked += size; float64(m.unbooked) >= max(2*PacketSize, m.peak/1000) {
		m.turn, m.unbooked = m.uplink.book(m, now, m.unbooked), 0
		m.limited = m.limited || m.turn > m.pacer.next
	}
}

// allowed returns when the Uplink lets the path send what is not pressed.
func (m *Model) allowed() time.Duration {
	return min(max(m.turn, time.Duration(m.uplink.reserved.Load())), m.lastSent+maxWait)
}

// Close takes the path out of its Uplink.
func (m *Model) Close() {
	m.uplink.mu.Lock()
	defer m.uplink.mu.Unlock()
	delete(m.uplink.peaks, m)
}
