package pace

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// calmLag is the wait for a processor under which a process counts as keeping up. To it is added
	// one part in forbearance of the time for which a gate has been shut, so that none stays shut.
	calmLag     = 100 * time.Millisecond
	forbearance = 50
	// idleLag is the wait under which it has time to spare.
	idleLag = 10 * time.Millisecond
	// A gate shuts for lagPauses times the lag, and then for twice as long each time, up to longestShut.
	lagPauses   = 4
	longestShut = 2 * time.Second
	// rankGap is the lead that a rank has over the next, when a gate opens.
	rankGap = 100 * time.Millisecond
)

// A Rank says which connections a device makes first when it is short of CPU.
type Rank int

// The hub comes first, since it brings evictions.
const (
	ToHub Rank = iota
	ToDepot
	ToMembers
	ToSpares
)

// A Gate holds back a device's new connections while its process is short of CPU. Each would then run out of
// time, be thrown away and start others, so that the shortage outlasted its cause. A nil Gate is always open,
// and the zero Gate is ready. It is safe for concurrent use.
type Gate struct {
	// Lag measures the wait for a processor. If nil, that is the process's own.
	Lag func() time.Duration

	mu    sync.Mutex
	since time.Time // when it first shut
	opens time.Time // for the first rank
	pause time.Duration
	lag   time.Duration // as last measured
}

// Lag returns the process's wait for a processor. It takes a second look before it reports a long wait, since the system may only have paused the process.
func Lag() time.Duration {
	first := yield()
	if first < calmLag {
		return first
	}
	return min(first, yield())
}

// yield goes through the run queue once, and returns how long that has taken.
func yield() time.Duration {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began)
}

// Try returns zero if a connection may be begun now, and otherwise how soon to ask again. It takes as long as the lag.
func (g *Gate) Try(rank Rank) time.Duration {
	if g == nil {
		return 0
	} else if wait := g.left(rank); wait > 0 {
		return wait
	}
	g.note(g.measure())
	return g.left(rank)
}

// Idle reports whether the process has time for a connection that it will probably not need. It takes as long as the lag.
func (g *Gate) Idle() bool { return g == nil || g.left(ToSpares) == 0 && g.measure() < idleLag }

// LastLag returns the wait for a processor that Try has last found.
func (g *Gate) LastLag() time.Duration {
	if g == nil {
		return 0
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.lag
}

func (g *Gate) measure() time.Duration {
	if g.Lag != nil {
		return g.Lag()
	}
	return Lag()
}

func (g *Gate) left(rank Rank) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return max(0, time.Until(g.opens.Add(time.Duration(rank)*rankGap)))
}

func (g *Gate) note(lag time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.lag = lag
	if now.Sub(g.opens) > longestShut {
		g.since, g.pause = now, 0
	}
	if lag >= calmLag+now.Sub(g.since)/forbearance && now.After(g.opens) {
		g.pause = min(max(2*g.pause, lagPauses*lag), longestShut)
		g.opens = now.Add(Jitter(g.pause))
	}
}

// Pass waits until a connection may be begun, and reports whether that was before ctx ended.
func (g *Gate) Pass(ctx context.Context, rank Rank) bool {
	for wait := g.Try(rank); wait > 0 && Sleep(ctx, wait); {
		wait = g.Try(rank)
	}
	return ctx.Err() == nil
}
