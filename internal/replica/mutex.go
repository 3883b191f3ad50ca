package replica

import (
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// mutex lets a save overtake bulk work. With a plain one, each of the dozen holds
// that a save needs would queue behind every import, transfer and rewrap.
type mutex struct {
	inner sync.Mutex
	// waiting counts the callers that are blocked in Lock, and served those that were.
	waiting atomic.Uint32
	served  uint32
	// Bulk work lines up at queue. The first in line waits for turn.
	queue  sync.Mutex
	queued atomic.Int32
	turn   sync.Cond
	// lane is that of the holder.
	lane lane.Lane
	meter
}

// MaxHoldRows bounds the rows of the index that one hold of the lock reads or writes, whatever
// the size of the folder. A row takes one or two microseconds. Only a thief's flood, or the
// repair of much damage, exceeds it.
const MaxHoldRows = 8 * folder.StepRows

// A meter measures holds. Rows that others read meanwhile, without the lock, count too.
type meter struct {
	rows  *table.Table // nil until the index is open
	tap   func(Event)
	began int
}

// measure starts the meter, and is called with the lock.
func (m *meter) measure(rows *table.Table, tap func(Event)) { *m = meter{rows, tap, rows.Touched()} }

func (m *meter) begin() { m.began += m.spent() }

func (m *meter) spent() int {
	if m.rows == nil {
		return 0
	}
	return m.rows.Touched() - m.began
}

func (m *meter) end() {
	if m.tap != nil && m.spent() > folder.StepRows {
		m.tap(Event{Kind: LongHold, Rows: m.spent()})
	}
}

func (m *mutex) Lock() {
	if !m.inner.TryLock() {
		m.waiting.Add(1)
		m.inner.Lock()
		m.waiting.Add(^uint32(0))
		m.served++
		m.turn.Signal()
	}
	m.lane = lane.Urgent
	m.begin()
}

// LockFor is Lock, but bulk work first lets through the callers that are waiting
// already. It does not wait for later ones, so it cannot starve.
func (m *mutex) LockFor(l lane.Lane) {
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
	m.lane = l
	m.begin()
}

// Unlock has bulk work give up its processor to whoever is next. Otherwise the lock
// would stand idle until the scheduler had woken another, which takes longer than
// most holds.
func (m *mutex) Unlock() {
	m.end()
	handOver := m.lane == lane.Bulk && (m.waiting.Load() > 0 || m.queued.Load() > 0)
	if m.inner.Unlock(); handOver {
		runtime.Gosched()
	}
}

// Do runs f under the lock.
func (m *mutex) Do(f func()) {
	m.Lock()
	defer m.Unlock()
	f()
}

// Yield lets others have the lock, in the middle of long work.
func (m *mutex) Yield() {
	m.Unlock()
	m.LockFor(lane.Bulk)
}

// Pace is Yield once this hold has done a step's worth of work. A long loop calls it each time round.
func (m *mutex) Pace() {
	if m.spent() >= folder.StepRows {
		m.Yield()
	}
}

// unlocked lets go of the lock while f runs.
func unlocked[T any](r *Replica, f func() T) T {
	defer r.mu.LockFor(r.mu.lane)
	r.mu.Unlock()
	return f()
}

// each yields those versions of a set that the tree still has, and lets go of the lock now
// and then. The set may change meanwhile.
func (r *Replica) each(dots causal.Set) iter.Seq[*folder.Version] {
	return func(yield func(*folder.Version) bool) {
		for d := range slices.Clone(dots).All() {
			r.mu.Pace()
			if v := r.archive.tree.Get(d); v != nil && !yield(v) {
				return
			}
		}
	}
}
