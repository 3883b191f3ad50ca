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

// A Kind of work has a queue of its own, and a share among the kinds that are waiting.
type Kind int

// The kinds.
const (
	Handshake Kind = iota
	Collect        // members' listings, and their requests for what is small
	Deposit        // the start of each of their small saves
	Begun          // the rest of those, and other keepers' offers of theirs
	Visit          // the catching up of keepers, which may be of every circle at once
	Bulk           // large files
	Relay
	kinds
)

// shares has what is begun end more quickly than more begins, though each save comes to three keepers. So a save waits once, and
// the backlog stays at the devices, where it costs a hub nothing. A handshake that waited long would be given up, and made again.
var shares = [kinds]time.Duration{Handshake: 4, Collect: 2, Deposit: 1, Begun: 4, Visit: 2, Bulk: 2, Relay: 2}

const (
	// round is how much work is let in each time that a processor has come to the end of its queue.
	round = 4 * time.Millisecond
	// turn is the least that a Tab spends. It is about what a small deposit costs.
	turn = 500 * time.Microsecond
	// meanwhileEvery is twice as often as a device looks for a sign of life.
	meanwhileEvery = time.Second
)

// A Budget is safe for concurrent use. The zero Budget is ready.
type Budget struct {
	// Waits counts the times that work has been held back.
	Waits atomic.Int64
	// Yield waits for a processor. If nil, it goes through the process's run queue.
	Yield func()

	mu     sync.Mutex
	spent  time.Duration // in this round; once that is over, a goroutine is on its way to begin the next
	queues [kinds]queue
	served time.Duration // the given of the queue that was served last
	load   load
}

type queue struct {
	waiting []waiter
	given   time.Duration // for each share
}

type waiter struct {
	cost time.Duration
	came time.Time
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
	// Meanwhile, unless nil, is called at each meanwhileEvery of a wait.
	Meanwhile func()

	left  time.Duration
	until time.Time
}

// Step is Spend for a step that moves some bytes.
func (t *Tab) Step(b *Budget, kind Kind, bytes int) {
	cost := stepCost + time.Duration(bytes)*byteCost
	if t.left < cost || time.Now().After(t.until) {
		t.left = max(cost, turn)
		t.await(b.ask(kind, t.left))
		t.until = time.Now().Add(round)
	}
	t.left -= cost
}

func (t *Tab) await(turn <-chan struct{}) {
	for turn != nil {
		var due <-chan time.Time
		if t.Meanwhile != nil {
			due = time.After(meanwhileEvery)
		}
		select {
		case <-turn:
			return
		case <-due:
			t.Meanwhile()
		}
	}
}

// Spend returns when some work may begin. It waits only for a processor, so nothing need be given back.
func (b *Budget) Spend(kind Kind, cost time.Duration) { new(Tab).await(b.ask(kind, cost)) }

// ask returns nil if some work may begin now, and otherwise a channel that closes when it may.
func (b *Budget) ask(kind Kind, cost time.Duration) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent < round {
		if b.spent += cost; b.spent >= round {
			go b.turnRounds()
		}
		return nil
	}
	q, w := &b.queues[kind], waiter{cost, time.Now(), make(chan struct{})}
	q.waiting, q.given = append(q.waiting, w), max(q.given, b.served) // Being idle earns nothing.
	b.Waits.Add(1)
	return w.turn
}

// turnRounds goes to the back of the run queue before each round, and returns after one that is not used up.
func (b *Budget) turnRounds() {
	yield := runtime.Gosched
	if b.Yield != nil {
		yield = b.Yield
	}
	for full := true; full; {
		yield()
		full = b.beginRound()
	}
}

func (b *Budget) beginRound() (full bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.spent = 0; b.spent < round; {
		kind, ok := b.next()
		if !ok {
			return false
		}
		q := &b.queues[kind]
		w := q.waiting[0]
		q.waiting, b.served = q.waiting[1:], q.given
		q.given, b.spent = q.given+w.cost/shares[kind], b.spent+w.cost
		b.load.note(kind, w.came)
		close(w.turn)
	}
	return true
}

// next returns the kind that has been given least of those that wait, if any does.
func (b *Budget) next() (least Kind, ok bool) {
	for kind := range kinds {
		if q := &b.queues[kind]; len(q.waiting) > 0 && (!ok || q.given < b.queues[least].given) {
			least, ok = kind, true
		}
	}
	return least, ok
}
