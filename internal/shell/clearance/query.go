package clearance

import (
	"context"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
)

const (
	// queryLife is how old the answer to a query may be. With probeTime it makes
	// Patience: a device that is freed, and finds nobody, is held again by then.
	queryLife = Patience - probeTime
	// queryGap is the least time between two queries to one keeper.
	queryGap = 20 * time.Millisecond
)

// querySteps says how long after a prompt the keepers are asked. The first two ask
// only the first keeper, unless someone is waiting: a whole site may be coming back.
var querySteps = []time.Duration{0, 120 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond}

// queries is a held device's asking by datagram, which needs no connection and no member.
type queries struct {
	ctx      context.Context // ends with the hold
	stop     context.CancelFunc
	prompted time.Time
	step     int // the next of querySteps
	sent     [keepers.Count]time.Time
	answer   *answer // the latest
}

// An answer is what a hub's log held once it had asked the keepers.
type answer struct {
	hold  *queries
	asked time.Time
	heads []circle.RecordID
}

// prompt starts the steps again, since the network may have just come back.
func (q *queries) prompt() { q.prompted, q.step = time.Now(), 0 }

func (q *queries) answered(log *circle.Log) bool {
	return q.answer != nil && age(q.answer.asked) < queryLife && holds(log, q.answer.heads)
}

// query sends the queries that are due, and returns how long it is to the next, or 0.
func (w *Watch) query(urgent bool) time.Duration {
	q := w.queries
	for ; q.step < len(querySteps); q.step++ {
		if wait := querySteps[q.step] - time.Since(q.prompted); wait > 0 {
			return wait
		}
		for nth, last := range q.sent {
			if (nth == 0 || q.step > 1 || urgent) && time.Since(last) >= queryGap {
				asked := time.Now()
				q.sent[nth] = asked
				w.tasks.Go(func() {
					ctx, cancel := context.WithTimeout(q.ctx, queryLife)
					defer cancel()
					if heads, err := w.hub.Query(ctx, nth); err == nil {
						w.post(q.ctx, letter{message: &answer{q, asked, heads}})
					}
				})
			}
		}
	}
	return 0
}
