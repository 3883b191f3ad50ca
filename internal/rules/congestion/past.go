package congestion

import "time"

// A Past is what one connection has found of a path, for the next. The zero Past says nothing.
type Past struct {
	memory
	roomy int
	rtt   time.Duration // the shortest
	loss  tally
}

// Past returns what the model knows by now. It is zero if too little has been sent to measure.
func (m *Model) Past() Past {
	if m.proven == 0 {
		return Past{}
	}
	ended := *m
	ended.remember()
	return Past{ended.memory, m.roomy, m.least.get(), m.loss.usual}
}

// Recall has a new model begin as the old would have after a quiet spell, unless the round trip shows another path.
// As in any spell, the first flight is paced, and checks the rate.
func (m *Model) Recall(now time.Duration, p Past) {
	if p == (Past{}) || m.base > 2*p.rtt || m.base < p.rtt/2 {
		return
	}
	m.memory, m.roomy, m.loss.usual = p.memory, p.roomy, p.loss
	m.resume(now)
}
