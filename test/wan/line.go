// Package wan is a wide-area network that acts on packets: it delays them,
// sends them at a rate through a bounded queue, and loses some. Whatever
// congestion control runs above it meets what it would meet on a user's link.
//
// A Line is the model. A Net joins network namespaces by Lines, so that real
// processes and the kernel's own TCP run over them.
package wan

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"
)

// usualBuffer is the queue of a home router that is neither starved nor bloated.
const usualBuffer = 50 * time.Millisecond

// A Shape describes each host's link. The zero Shape passes everything at once.
type Shape struct {
	RTT    time.Duration // between two hosts
	Mbit   float64       // each way; 0 for no cap
	Loss   float64       // the share of packets lost at random, each way
	Buffer time.Duration // a packet that would queue for longer is dropped; 50 ms if 0
	// Jitter is the most that is added to a round trip at random, half each way. Packets keep their order.
	Jitter  time.Duration
	Reorder float64 // the share of packets that are held for 10 ms, each way, so that others pass them
	Policer float64 // Mbit/s that a host may send; after a burst of 100 ms, more is dropped with no queue
	MTU     int     // a larger packet vanishes without a word; 0 for no limit
}

const (
	reorderHold  = 10 * time.Millisecond
	policerBurst = 100 * time.Millisecond
)

// Transfer is how long n bytes occupy a link.
func (s Shape) Transfer(n int) time.Duration {
	if s.Mbit == 0 {
		return 0
	}
	return time.Duration(float64(n) * 8000 / s.Mbit)
}

// Floor is the least time in which n bytes can arrive and be acknowledged, with all of the jitter.
func (s Shape) Floor(n int) time.Duration { return s.RTT + s.Jitter + s.Transfer(n) }

// A Line is one direction of one host's link. A packet passes Up on its
// sender's line, and then Down on its receiver's. The zero Line is ready, and
// has a goroutine only while it holds packets.
type Line struct {
	// Sleep replaces time.Sleep, whose grain is a millisecond.
	Sleep func(time.Duration)
	// Prompt has the caller deliver a packet that need not wait, which saves a goroutine. It is for a Line with one caller.
	Prompt bool

	mu    sync.Mutex
	free  time.Time // when the last packet will have been sent
	paid  time.Time // when the policer will have made up for what it has passed
	queue []packet
}

type packet struct {
	due    time.Time
	arrive func(time.Time)
}

// Up sends a packet of size bytes, headers included. Unless it is dropped or
// lost, arrive is called half a round trip after it has left, with that time.
func (l *Line) Up(s Shape, size int, arrive func(time.Time)) {
	now := time.Now()
	if s.MTU > 0 && size > s.MTU || s.Policer > 0 && !l.police(s, size, now) {
		return
	}
	if late := arrive; rand.Float64() < s.Loss {
		arrive = func(time.Time) {} // it still takes its turn
	} else if rand.Float64() < s.Reorder {
		arrive = func(due time.Time) { time.AfterFunc(reorderHold, func() { late(due.Add(reorderHold)) }) }
	}
	l.pass(s, size, now, (s.RTT+rand.N(s.Jitter+1))/2, arrive)
}

// police reports whether the policer lets a packet through.
func (l *Line) police(s Shape, size int, now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	debt := max(l.paid.Sub(now), 0)
	if debt <= policerBurst {
		l.paid = now.Add(debt + Shape{Mbit: s.Policer}.Transfer(size))
	}
	return debt <= policerBurst
}

// Down takes a packet that arrived at the given time. Its sender has already
// spent its sending time, so it waits only behind the packets of other senders.
func (l *Line) Down(s Shape, size int, arrived time.Time, deliver func(time.Time)) {
	if s.MTU == 0 || size <= s.MTU {
		l.pass(s, size, arrived.Add(-s.Transfer(size)), 0, deliver)
	}
}

func (l *Line) pass(s Shape, size int, at time.Time, delay time.Duration, arrive func(time.Time)) {
	if due, prompt := l.enqueue(s, size, at, delay, arrive); prompt {
		arrive(due)
	}
}

func (l *Line) enqueue(s Shape, size int, at time.Time, delay time.Duration, arrive func(time.Time)) (due time.Time, prompt bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(l.free.Sub(at), 0)
	if s.Mbit > 0 && wait > cmp.Or(s.Buffer, usualBuffer) {
		return due, false
	}
	l.free = at.Add(wait + s.Transfer(size))
	due = l.free.Add(delay)
	if n := len(l.queue); n > 0 && due.Before(l.queue[n-1].due) {
		due = l.queue[n-1].due
	} else if n == 0 && l.Prompt && time.Until(due) <= 0 {
		return due, true
	}
	if l.queue = append(l.queue, packet{due, arrive}); len(l.queue) == 1 {
		go l.run()
	}
	return due, false
}

// run keeps a packet in the queue until it is delivered, so that only one runs.
func (l *Line) run() {
	sleep := l.Sleep
	if sleep == nil {
		sleep = time.Sleep
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 {
		p := l.queue[0]
		l.mu.Unlock()
		for time.Until(p.due) > 0 {
			sleep(time.Until(p.due))
		}
		p.arrive(p.due)
		l.mu.Lock()
		l.queue[0], l.queue = packet{}, l.queue[1:]
	}
	l.queue = nil
}
