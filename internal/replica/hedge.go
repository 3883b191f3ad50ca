package replica

import "time"

// A measuredLink is a Link that knows how its packets fare.
type measuredLink interface {
	// Expect is how long n bytes should take, or 0 if that is not known.
	Expect(n int) time.Duration
	// Silent reports whether the acknowledgement of packets is overdue.
	Silent() bool
	// RoundTrip is that of packets just now, queues included, or 0 if it is not known.
	RoundTrip() time.Duration
}

// A hedge says when a save that went to one peer goes to the others regardless.
type hedge struct {
	until time.Time
	// The wait ends early if, from lookAt on, the first peer's link is silent.
	lookAt time.Time
	first  measuredLink
}

func (f *flow) hedge(now time.Time, size int64) hedge {
	lag := f.expectedLag(now)
	if link, ok := f.session.link.(measuredLink); ok && link.Expect(0) > 0 {
		return hedge{now.Add(lag + 2*link.Expect(int(size))), now.Add(link.Expect(0) * 5 / 4), link}
	}
	return hedge{until: now.Add(2*lag + time.Duration(size)*time.Second/hedgeRate)}
}

func (h hedge) over(r *Replica) bool {
	if h.first != nil && r.clock.passed(h.lookAt) {
		if h.first.Silent() {
			return true
		}
		r.clock.wakeAt(r.cfg.Now().Add(max(h.first.Expect(0)/8, 2*time.Millisecond)))
	}
	return r.clock.passed(h.until)
}
