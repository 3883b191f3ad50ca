package young

import (
	"slices"
	"time"

	"lockbox/internal/rules/order"
	"lockbox/internal/rules/withhold"
)

// gatherTime is the pace at which a file that stays open is saved anyway.
const gatherTime = 2 * time.Second

// A gathering holds a program's quick versions of an open file, with all that follows them. They leave
// together, and so only the last one's content is sent.
type gathering struct {
	batch withhold.Batch
	by    order.Program
	ends  time.Time
}

// Gather returns the batch for such a version. It is due within gatherTime.
func (t *Tracker) Gather(by order.Program, now time.Time) withhold.Batch {
	if i := slices.IndexFunc(t.gatherings, func(g gathering) bool { return g.by == by && now.Before(g.ends) }); i >= 0 {
		return t.gatherings[i].batch
	}
	t.begun++
	g := gathering{withhold.Apart + t.begun, by, now.Add(gatherTime)}
	t.gatherings = append(t.gatherings, g)
	return g.batch
}

// EndGatherings makes them all due.
func (t *Tracker) EndGatherings() { t.gatherings = nil }

func (t *Tracker) gathers(batch withhold.Batch) bool {
	return slices.ContainsFunc(t.gatherings, func(g gathering) bool { return g.batch == batch })
}
