package hub

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// quantum is the most that a circle relays in one turn: a TLS record.
	quantum = 16 << 10
	// While a circle is not in the queue it earns creditShare of the bandwidth, up to maxCredit bytes.
	creditShare = 1.0 / 32
	maxCredit   = 512 << 10
	// A circle that has relayed nothing for restTime is fresh for as long again.
	restTime = 500 * time.Millisecond
)

// A relayQueue shares the relay's bandwidth. Busy circles take turns, and those with credit go ahead
// of them. Steady senders may take a quarter that way, and another quarter is kept for fresh ones.
type relayQueue struct{ all, steady, fresh *rate.Limiter }

func newRelayQueue(mbit int) relayQueue {
	perSecond := mbit * 1_000_000 / 8
	part := func(divisor int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(perSecond/divisor), max(quantum, perSecond/50))
	}
	return relayQueue{part(1), part(4), part(4)}
}

// A relayTurn is a circle's one place in the queue, however many streams it opens.
type relayTurn struct {
	taken         chan struct{} // full while a stream has it; guards the rest
	credit        float64
	counted, woke time.Time
}

// await returns once a circle may relay so many bytes.
func (q relayQueue) await(ctx context.Context, t *relayTurn, bytes int) error {
	t.taken <- struct{}{}
	defer func() { t.counted = time.Now(); <-t.taken }()
	now := time.Now()
	idle := now.Sub(t.counted)
	if idle >= restTime {
		t.woke = now
	}
	t.credit = min(t.credit+idle.Seconds()*creditShare*float64(q.all.Limit()), maxCredit) - float64(bytes)
	if t.credit >= 0 && (now.Sub(t.woke) < restTime && q.fresh.AllowN(now, bytes) || q.steady.AllowN(now, bytes)) {
		q.all.ReserveN(now, bytes) // Those who queue next wait for it.
		return ctx.Err()
	}
	t.credit = 0
	return q.all.WaitN(ctx, bytes)
}
