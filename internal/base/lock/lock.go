// Package lock has a mutex with two lanes, which also cuts long work into steps.
package lock

import (
	"runtime"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/lane"
)

// Mutex lets a save overtake bulk work. With a plain one, each of the dozen holds
// that a save needs would queue behind every import, transfer and rewrap.
type Mutex struct {
	inner sync.Mutex
	// waiting counts the callers that are blocked in Lock, and served those that were.
	waiting atomic.Uint32
	served  uint32
	// Bulk work lines up at queue. The first in line waits for turn.
	queue  sync.Mutex
	queued atomic.Int32
	turn   sync.Cond
	// lane is that of the holder.
	lane  lane.Lane
	holds uint64

	// These are as in Measure. began is the count of work as the present hold began.
	work        func() int
	step, began int
	long        func(int)
}

// Measure starts to measure holds by a count of work that only grows. Work that others do
// meanwhile, without the lock, counts too. long is told of each hold that has done more than
// a step. Call it with the lock.
func (m *Mutex) Measure(work func() int, step int, long func(work int)) {
	m.work, m.step, m.began, m.long = work, step, work(), long
}

func (m *Mutex) begin(l lane.Lane) { m.lane, m.began, m.holds = l, m.began+m.spent(), m.holds+1 }

// Holds returns how often the lock has been taken. Call it with the lock.
func (m *Mutex) Holds() uint64 { return m.holds }

func (m *Mutex) spent() int {
	if m.work == nil {
		return 0
	}
	return m.work() - m.began
}

// Waiting reports whether an urgent caller is waiting for the lock.
func (m *Mutex) Waiting() bool { return m.waiting.Load() > 0 }

// TryLock is Lock, unless the lock is held.
func (m *Mutex) TryLock() bool { return m.inner.TryLock() }

// Lock takes the lock for urgent work.
func (m *Mutex) Lock() {
	if !m.inner.TryLock() {
		m.waiting.Add(1)
		m.inner.Lock()
		m.waiting.Add(^uint32(0))
		m.served++
		m.turn.Signal()
	}
	m.begin(lane.Urgent)
}

// LockFor is Lock, but bulk work first lets through the callers that are waiting
// already. It does not wait for later ones, so it cannot starve.
// Lock takes the lock for urgent work.
func (m *Mutex) LockFor(l lane.Lane) {
	if l == lane.Urgent {
		m.Lock()
		return
	}
	m.queued.Add(1)
	defer m.queued.Add(-1)
	m.queue.Lock()
	defer m.queue.Unlock()
	m.inner.Lock()
	m.turn.L = &m.inner
	for before, ahead := m.served, m.waiting.Load(); m.served-before < ahead; {
		m.turn.Wait()
	}
	m.begin(l)
}

// Unlock has bulk work give up its processor to whoever is next. Otherwise the lock
// would stand idle until the scheduler had woken another, which takes longer than
// most holds.
func (m *Mutex) Unlock() {
	if spent := m.spent(); spent > m.step {
		m.long(spent)
	}
	handOver := m.lane == lane.Bulk && (m.Waiting() || m.queued.Load() > 0)
	if m.inner.Unlock(); handOver {
		runtime.Gosched()
	}
}

// Do runs f under the lock.
func (m *Mutex) Do(f func()) {
	m.Lock()
	defer m.Unlock()
	f()
}

// Yield lets others have the lock, in the middle of long work.
func (m *Mutex) Yield() {
	m.Unlock()
	m.LockFor(lane.Bulk)
}

// Pace is Yield once this hold has done a step's worth of work. A long loop calls it each time round.
func (m *Mutex) Pace() {
	if m.work != nil && m.spent() >= m.step {
		m.Yield()
	}
}

// Without lets go of the lock while f runs, and takes it again on the same lane.
func Without[T any](m *Mutex, f func() T) T {
	defer m.LockFor(m.lane)
	m.Unlock()
	return f()
}
