// Package budget shares a hub's processors among the work of which it can be given too much.
//
// Go runs whatever is ready, in turn. With thousands of deposits ready, an eviction would wait behind all of
// them at each of its steps. So such work asks first, and only a few milliseconds of it is let into the run
// queue at a time. All else, which is evictions, heartbeats and admins, asks nobody and so goes first.
package budget

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A Kind of work has an equal share with each other kind that is waiting.
type Kind int

// The kinds.
const (
	Handshake Kind = iota
	Urgent         // a depot's small saves and listings
	Bulk           // and its large files
	Relay
	kinds
)

const (
	// round is how much work is let in each time that a processor has come to the end of its queue.
	round = 4 * time.Millisecond
	// turn is the least that a Tab spends. It is about what a small deposit costs.
	turn = 500 * time.Microsecond
	// A budget is short for shortFor after some work has waited longWait.
	longWait, shortFor = 50 * time.Millisecond, 2 * time.Second
)

// A Budget is safe for concurrent use. The zero Budget is ready.
type Budget struct {
	// Waits counts the times that work has been held back.
	Waits atomic.Int64

	shortUntil atomic.Pointer[time.Time]

	mu     sync.Mutex
	spent  time.Duration // in this round; once that is over, a goroutine is on its way to begin the next
	queues [kinds]queue
	served time.Duration // the given of the queue that was served last
}

type queue struct {
	waiting []waiter
	given   time.Duration
}

type waiter struct {
	cost time.Duration
	turn chan struct{}
}

// About the CPU time of a handshake, of one frame or block, and of each byte in that.
const (
	HandshakeCost = time.Millisecond
	stepCost      = 20 * time.Microsecond
	byteCost      = 2 * time.Nanosecond
)

// A Tab lets one goroutine take several small steps in a turn, so that what has come together shares
// its writes and syncs. The zero Tab is ready.
type Tab struct {
	left  time.Duration
	until time.Time
}

// Step is Spend for a step that moves some bytes.
func (t *Tab) Step(b *Budget, kind Kind, bytes int) {
	cost := stepCost + time.Duration(bytes)*byteCost
	if t.left < cost || time.Now().After(t.until) {
		t.left = max(cost, turn)
		b.Spend(kind, t.left)
		t.until = time.Now().Add(round)
	}
	t.left -= cost
}

// Spend returns when some work may begin. It waits only for a processor, so nothing need be given back.
func (b *Budget) Spend(kind Kind, cost time.Duration) {
	b.mu.Lock()
	if b.spent < round {
		if b.spent += cost; b.spent >= round {
			go b.turnRounds()
		}
		b.mu.Unlock()
		return
	}
	q, w := &b.queues[kind], waiter{cost, make(chan struct{})}
	q.waiting, q.given = append(q.waiting, w), max(q.given, b.served) // Being idle earns nothing.
	b.mu.Unlock()
	b.Waits.Add(1)
	began := time.Now()
	<-w.turn
	if time.Since(began) >= longWait {
		b.shortUntil.Store(new(time.Now().Add(shortFor)))
	}
}

// Short reports whether work has lately had to wait long for a processor.
func (b *Budget) Short() bool {
	until := b.shortUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// turnRounds goes to the back of the run queue before each round, and returns after one that is not used up.
func (b *Budget) turnRounds() {
	for full := true; full; {
		runtime.Gosched()
		full = b.beginRound()
	}
}

func (b *Budget) beginRound() (full bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.spent = 0; b.spent < round; {
		q := b.next()
		if q == nil {
			return false
		}
		w := q.waiting[0]
		q.waiting, b.served = q.waiting[1:], q.given
		q.given, b.spent = q.given+w.cost, b.spent+w.cost
		close(w.turn)
	}
	return true
}

// next returns the queue that has been given least of those that wait, or nil.
func (b *Budget) next() (least *queue) {
	for i := range b.queues {
		if q := &b.queues[i]; len(q.waiting) > 0 && (least == nil || q.given < least.given) {
			least = q
		}
	}
	return least
}
