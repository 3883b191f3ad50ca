package clock

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lock"
	"lockbox/test/bubble"
)

// A queue is a crowd whose waits end as the test says.
type queue struct {
	*Clock[uint8]
	over         []bool
	leave        []context.CancelFunc
	looks, ended atomic.Int64
}

func runQueue(t *testing.T, waiters int, test func(*testing.T, *queue)) {
	bubble.Test(t, func(t *testing.T) {
		q, crowd := &queue{Clock: New(new(lock.Mutex), uint8(1), time.Now, func() {}), over: make([]bool, waiters)}, new(Crowd)
		for i := range waiters {
			ctx, cancel := context.WithCancel(t.Context())
			q.leave = append(q.leave, cancel)
			go func() {
				if q.AwaitIn(ctx, crowd, func() (bool, error) { q.looks.Add(1); return q.over[i], nil }) == nil {
					q.ended.Add(1)
				}
			}()
			synctest.Wait()
		}
		q.pass(restTime)
		q.change()
		test(t, q)
	})
}

// change ends some waits.
func (q *queue) change(over ...int) {
	q.mu.Do(func() {
		for _, i := range over {
			q.over[i] = true
		}
		q.Signal(0)
	})
	synctest.Wait()
}

func (q *queue) pass(d time.Duration) {
	time.Sleep(d)
	q.Tick(func() {})
	synctest.Wait()
}

func TestAChangeCostsNoMoreForACrowd(t *testing.T) {
	const waiters, changes = 1000, 100
	runQueue(t, waiters, func(t *testing.T, q *queue) {
		q.looks.Store(0)
		for range changes {
			q.change()
		}
		if looks := q.looks.Load(); looks > waiters+2*changes {
			t.Errorf("%d changes have cost %d looks", changes, looks)
		}
		q.pass(restTime)
		q.looks.Store(0)
		if q.pass(restTime); q.looks.Load() > 0 {
			t.Errorf("with no change, there were %d looks", q.looks.Load())
		}
	})
}

func TestNoneOfACrowdMissesAChange(t *testing.T) {
	runQueue(t, 20, func(t *testing.T, q *queue) {
		want := func(ended int64, when string) {
			t.Helper()
			if q.ended.Load() != ended {
				t.Fatalf("%d waits have ended %s, want %d", q.ended.Load(), when, ended)
			}
		}
		q.change(0, 7, 9)
		want(3, "with the first")
		q.change(12)
		q.pass(restTime)
		want(4, "out of their order")
		q.leave[1]()
		synctest.Wait()
		q.change(2)
		want(5, "after the first has given up")
	})
}
