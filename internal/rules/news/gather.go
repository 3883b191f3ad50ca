package news

import "time"

const (
	// lull is how long nothing more must come, for what has come to be told as one.
	lull = 3 * time.Second
	// patience bounds the wait for a lull.
	patience = 30 * time.Second
)

// A gathering times the arrivals that one event will cover.
type gathering struct{ first, last time.Time }

func (g *gathering) grow(now time.Time) {
	if g.last = now; g.first.IsZero() {
		g.first = now
	}
}

func (g *gathering) ripe(now time.Time) bool {
	return passed(lull, g.last, now) || passed(patience, g.first, now)
}

// passed is also true if the clock has been turned back, which must not hold up news.
func passed(d time.Duration, since, now time.Time) bool { return now.Sub(since).Abs() >= d }
