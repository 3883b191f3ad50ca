// Package wanted has the queues of content that a device has yet to fetch, and says which of
// it a peer should supply next. It reads no clock.
package wanted

import (
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

// recentTimes are the ages of files that are fetched before older ones.
var recentTimes = [...]time.Duration{48 * time.Hour, 30 * 24 * time.Hour}

// A small save is fresh for freshTime, unless more than MaxFresh are to be fetched: nobody waits for each file of a flood.
const freshTime, MaxFresh = 10 * time.Second, 32

// IsFresh reports whether someone may be waiting for a small save of some age.
func IsFresh(age time.Duration) bool { return age.Abs() < freshTime }

// Queues has the versions whose content is not here, and is not being fetched.
type Queues struct {
	// These are in order, the most pressing first. A version may be in the first by mistake.
	Current, Large, History causal.Set
	// Unfit has those for which the disk has no room.
	Unfit causal.Set
	// Unchecked has queued versions whose content may be here after all.
	Unchecked causal.Set
	// Expected has those whose content a peer has promised. They are not fetched meanwhile.
	Expected causal.Set

	// fresh has the small saves that were fresh as they were queued.
	fresh causal.Set
	// recent has those of Current and Large that are younger than each of recentTimes.
	recent   [len(recentTimes)]causal.Set
	promises promises
}

// NoteAge is called with a version that is being queued, and the time since its file was modified.
func (q *Queues) NoteAge(d causal.Dot, age time.Duration) {
	for i, limit := range recentTimes {
		if age < limit {
			q.recent[i].Add(d)
		}
	}
}

// NoteFresh is called with a fresh, small save that is being queued.
func (q *Queues) NoteFresh(d causal.Dot) { q.fresh.Add(d) }

// Fresh returns the fresh saves that a peer should supply ahead of its large files.
func (q *Queues) Fresh(from *copies.Report) causal.Set {
	if dots := q.Current.Intersect(q.fresh).Minus(q.Expected); dots.Len() <= MaxFresh {
		return dots.Intersect(from.Content)
	}
	return nil
}

// Unqueue reports whether a version was in a queue.
func (q *Queues) Unqueue(d causal.Dot) (was bool) {
	q.Unchecked.Remove(d)
	q.Expected.Remove(d)
	q.fresh.Remove(d)
	for i := range q.recent {
		q.recent[i].Remove(d)
	}
	for _, queue := range [...]*causal.Set{&q.Current, &q.Large, &q.History, &q.Unfit} {
		was = queue.Remove(d) || was
	}
	return was
}

// Reset has some versions start again in the first queue, unchecked.
func (q *Queues) Reset(dots causal.Set) {
	q.History.RemoveAll(dots)
	q.Unfit.RemoveAll(dots)
	q.Large.RemoveAll(dots)
	q.Current.AddAll(dots)
	q.Unchecked.AddAll(dots)
}

// Edits returns the queued versions among waiting that a peer should supply before all else.
func (q *Queues) Edits(from *copies.Report, waiting causal.Set) causal.Set {
	return q.Current.Intersect(waiting).Intersect(from.Content).Minus(q.Expected)
}

// Next returns what one of the peers should supply after those: what has no other copy, then what
// is pinned, and then the rest, which is not needed. Of each kind the recent go first.
func (q *Queues) Next(from *copies.Report, peers []*copies.Report, pinned causal.Set) (dots causal.Set, needed bool) {
	offered := q.Current.Union(q.Large).Intersect(from.Content).Minus(q.Expected)
	dots = offered
	for _, p := range peers {
		if p != from {
			dots = dots.Minus(p.Content)
		}
	}
	if pinned = offered.Intersect(pinned); len(dots) == 0 {
		dots = pinned
	} else if both := dots.Intersect(pinned); len(both) > 0 {
		dots = both
	}
	if needed = len(dots) > 0; !needed {
		dots = offered
	}
	for _, recent := range q.recent {
		if some := dots.Intersect(recent); len(some) > 0 {
			return some, needed
		}
	}
	return dots, needed
}
