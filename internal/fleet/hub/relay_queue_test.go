package hub

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestAQuietCircleOvertakesBusyOnesWithinTheLimit(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const mbit, seconds = 100, 10
		q := newRelayQueue(mbit)
		newTurn := func() *relayTurn { return &relayTurn{taken: make(chan struct{}, 1)} }
		ctx, cancel := context.WithCancel(t.Context())
		var copies sync.WaitGroup
		var relayed atomic.Int64
		began := time.Now()
		for i := range 300 {
			copies.Go(func() {
				gap := time.Duration(i%2) * 100 * time.Millisecond // Half of them come over slow links.
				for turn, due := newTurn(), began; q.await(ctx, turn, quantum) == nil; time.Sleep(time.Until(due)) {
					relayed.Add(quantum)
					due = due.Add(gap)
				}
			})
		}
		saver := newTurn()
		for range seconds {
			time.Sleep(time.Second)
			for range 5 {
				if q.await(ctx, saver, quantum) == nil {
					relayed.Add(quantum)
				}
			}
		}
		waited, share := time.Since(began)-seconds*time.Second, float64(relayed.Load())/(seconds*mbit*1e6/8)
		if waited > 0 || share < 0.99 || share > 1.04 { // What has gone ahead is owed for one round of the queue, which is 4% of the whole.
			t.Errorf("the saves waited %v, and the relay ran at %.3f of its limit", waited, share)
		}
		cancel()
		copies.Wait()
	})
}
