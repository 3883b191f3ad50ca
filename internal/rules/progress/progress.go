// Package progress tells how far a long transfer has come, and how long the rest will take. It reads no clock.
package progress

import "time"

const (
	// window is the least time over which a rate is taken, once a transfer has lasted that long.
	window = 15 * time.Second
	// settling is how long a transfer is watched before its rate is believed.
	settling = 2 * time.Second
	// A gap between two looks means that the device has slept.
	gap = time.Minute
)

// A Reading is how a transfer stands. The zero Reading is of none.
type Reading struct {
	Bytes, Done int64
	// Left is the time that the rest would take at the recent rate. It is zero while nothing moves.
	Left time.Duration
	// Sittings is for the caller to set, if the rest has to wait for another device: see that function.
	Sittings int
}

// A Look is what is known of a transfer at one moment.
type Look struct {
	Now time.Time
	// Done is the part of Bytes that is known to have arrived, which may move only by whole files.
	Bytes, Done int64
	// Traffic counts the bytes that have crossed in its direction. It stands in for the rest of a file, unless it is zero.
	Traffic int64
}

// A Meter follows one transfer at a time. The zero Meter is ready for use.
type Meter struct {
	last Look
	// ahead is the traffic since Done last moved.
	ahead        int64
	older, newer sample
}

type sample struct {
	at   time.Time
	done int64
}

// Read takes a look.
func (m *Meter) Read(l Look) Reading {
	if l.Bytes == 0 {
		*m = Meter{}
		return Reading{}
	}
	before := m.last.Done + m.ahead
	if l.Done < m.last.Done || l.Bytes < m.last.Bytes {
		m.ahead = 0
	} else {
		m.ahead = max(0, before-l.Done)
	}
	if l.Done == m.last.Done && m.last.Traffic > 0 && l.Traffic > 0 {
		m.ahead += l.Traffic - m.last.Traffic
	}
	m.ahead = min(m.ahead, (l.Bytes-l.Done)*99/100) // Traffic proves nothing.
	r := Reading{Bytes: l.Bytes, Done: l.Done + m.ahead}
	now := sample{l.Now, r.Done}
	if r.Done < before || l.Now.Sub(m.last.Now).Abs() > gap {
		m.older, m.newer = now, now
	} else if l.Now.Sub(m.newer.at) >= window {
		m.older, m.newer = m.newer, now
	}
	m.last = l
	if took, moved := l.Now.Sub(m.older.at), r.Done-m.older.done; took >= settling && moved > 0 {
		const longest = 1000 * 24 * time.Hour
		r.Left = time.Duration(min(float64(took)*float64(r.Bytes-r.Done)/float64(moved), float64(longest)))
	}
	return r
}

// Sittings returns how often another device must be on, in turns with this one, to get
// some bytes by way of a depot in which others wait already.
func Sittings(left, used, quota int64) int {
	turn := quota * 15 / 16
	if turn <= 0 {
		return 0
	}
	return int((left + min(used, turn) + turn - 1) / turn)
}
