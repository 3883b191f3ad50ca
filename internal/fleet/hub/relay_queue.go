package hub

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// quantum is the most that a circle relays in one turn: a TLS record.
	quantum = 16 << 10
	// A circle earns creditRate bytes a second, up to maxCredit, while it is not in the queue.
	creditRate = 1 << 20
	maxCredit  = 512 << 10
)

// A relayQueue shares the relay's bandwidth. Busy circles take turns. One that has been quiet goes
// ahead of them, as long as all that do so take no more than half.
type relayQueue struct{ all, ahead *rate.Limiter }

func newRelayQueue(mbit int) relayQueue {
	limiter := func(perSecond int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(perSecond), max(quantum, perSecond/50))
	}
	return relayQueue{limiter(mbit * 1_000_000 / 8), limiter(mbit * 1_000_000 / 16)}
}

// A relayTurn is a circle's one place in the queue, however many streams it opens.
type relayTurn struct {
	taken   chan struct{} // full while a stream has it; guards the rest
	credit  float64
	counted time.Time
}

// await returns once a circle may relay so many bytes.
func (q relayQueue) await(ctx context.Context, t *relayTurn, bytes int) error {
	t.taken <- struct{}{}
	defer func() { t.counted = time.Now(); <-t.taken }()
	now := time.Now()
	t.credit = min(t.credit+now.Sub(t.counted).Seconds()*creditRate, maxCredit) - float64(bytes)
	if t.credit >= 0 && q.ahead.AllowN(now, bytes) {
		q.all.ReserveN(now, bytes) // Those who queue next wait for it.
		return nil
	}
	t.credit = 0
	return q.all.WaitN(ctx, bytes)
}
