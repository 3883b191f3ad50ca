package congestion

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxLead bounds how far ahead an Uplink can be booked.
const maxLead = 500 * time.Millisecond

// An Uplink is what all of a device's paths share. It counts what they deliver, so
// a path that is slow only because the device is also sending elsewhere is not
// remembered as slow. It also keeps a timetable, in which they book their bytes.
// Paths that start together then build no queue, and what someone waits for has
// the link to itself.
//
// It is safe for concurrent use. Its Models must share one clock.
type Uplink struct {
	delivered atomic.Int64

	mu    sync.Mutex
	peaks map[*Model]float64 // of the paths that have been measured
	// spread is the rate to try on several paths together, which may be more than any has alone.
	spread float64

	free    time.Duration // when the last booking ends
	last    *Model        // who made it
	others  time.Duration // when the last by any other path ends
	claimed time.Duration // when the last that was large and pressed ends
}

func (u *Uplink) add(n int) int64 { return u.delivered.Add(int64(n)) }

// measured takes a train of m's. One that met no queue shows that the uplink has none.
func (u *Uplink) measured(m *Model, s sample, queued bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if queued {
		u.spread = min(u.spread, s.total)
	} else {
		u.spread = max(u.spread, 1.25*s.total)
	}
	if u.peaks == nil {
		u.peaks = map[*Model]float64{}
	}
	u.peaks[m] = m.peak
}

// book adds n bytes of m's to the timetable. It returns when they will have left,
// or 0 if m has the uplink to itself, and so need only mind its own path.
func (u *Uplink) book(m *Model, now time.Duration, n int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	rate := u.spread
	for _, peak := range u.peaks {
		rate = max(rate, peak)
	}
	if len(u.peaks) == 0 {
		rate = m.peak
	}
	if u.last != m {
		u.last, u.others = m, u.free
	}
	from, alone := max(u.free, now-lateness), u.others < now-4*lateness
	if alone {
		from = min(from, now+m.target()+seconds(float64(m.pressing)/rate))
	}
	if u.free = min(from+seconds(float64(n)/rate), now+maxLead); alone {
		return 0
	}
	return u.free
}

// Press says that someone waits for the next n bytes. They go ahead of whatever
// the device's other paths have not pressed.
func (m *Model) Press(now time.Duration, n int) {
	n += n/16 + packet/8 // headers
	m.uplink.book(m, now, n)
	if m.pressing += n; n > minTrain && m.uplink.claim(m, now) && m.mode == alone {
		m.setWindow(max(m.window, m.fill(m.peak))) // it may have been cut to a share
	}
}

// claim reports whether m takes the uplink over from paths that are giving way.
func (u *Uplink) claim(m *Model, now time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	idle := now > u.claimed
	u.claimed = u.free
	return idle && u.others > now-lateness
}

// take accounts for a packet. One that was not pressed is booked afterwards, along
// with about a millisecond's others, and the next must wait for that turn to end.
func (m *Model) take(now time.Duration, size int) {
	if m.pressing > 0 {
		m.pressing = max(m.pressing-size, 0)
	} else if m.unbooked += size; float64(m.unbooked) >= max(2*packet, m.peak/1000) {
		m.turn, m.unbooked = m.uplink.book(m, now, m.unbooked), 0
	}
}

// Close takes the path out of its Uplink.
func (m *Model) Close() {
	m.uplink.mu.Lock()
	defer m.uplink.mu.Unlock()
	delete(m.uplink.peaks, m)
}
