package wanted

import (
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

// Content that was promised is fetched after all once no chunk has come for PromiseTime.
// If two members have it, that is PromiseStep, and it is fetched in any case after
// about twice PromiseTime.
const PromiseStep, PromiseTime = 200 * time.Millisecond, 1500 * time.Millisecond

type promises struct {
	// ripe has the expected versions that two members had at lookedAt, and old those that they had at agedAt.
	ripe, old        causal.Set
	lookedAt, agedAt time.Time
	// movedAt is when a chunk last came, or a promise.
	movedAt time.Time
}

// Expect is called with a queued version whose content a peer has promised.
func (q *Queues) Expect(d causal.Dot, now time.Time) {
	if len(q.Expected) == 0 {
		q.promises = promises{lookedAt: now, agedAt: now}
	}
	q.Expected.Add(d)
	q.NoteChunk(now)
}

// NoteChunk is called when a chunk has come.
func (q *Queues) NoteChunk(now time.Time) { q.promises.movedAt = now }

// ReviewAt returns when to call Broken next, while anything is expected.
func (q *Queues) ReviewAt() time.Time { return q.promises.lookedAt.Add(PromiseStep) }

// Broken returns the expected versions that have been waited for long enough.
func (q *Queues) Broken(book *copies.Book, now time.Time) (broken causal.Set) {
	p := &q.promises
	if quiet := now.Sub(p.movedAt); quiet >= PromiseTime {
		broken = q.Expected
	} else if quiet >= PromiseStep {
		broken = p.ripe.Intersect(q.Expected)
	}
	// The second holder may be out of reach, and so unable both to report and to pass it on.
	if p.ripe, p.lookedAt = q.Expected.Minus(book.Thin(q.Expected).Minus(book.Firm)), now; now.Sub(p.agedAt) >= PromiseTime {
		broken, p.old, p.agedAt = broken.Union(p.old.Intersect(q.Expected)), p.ripe, now
	}
	return broken
}

// StopExpecting has some versions fetched after all, and reports whether any was expected.
func (q *Queues) StopExpecting(dots causal.Set) bool {
	if dots = dots.Intersect(q.Expected); len(dots) > 0 {
		q.Expected = q.Expected.Minus(dots)
		q.Unchecked.AddAll(dots)
	}
	return len(dots) > 0
}
