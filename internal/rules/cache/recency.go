// Package cache decides what a device with a limited cache keeps: how recently each
// file was used, which content is in excess, and what the user has pinned. It does no I/O.
package cache

import (
	"slices"
	"time"

	"lockbox/internal/rules/causal"
)

const (
	// Use is remembered in generations, of which each spans an eighth of the cache. So
	// files that are worked on can claim about half of it.
	usedGenerations, workedGenerations = 12, 4
	// Opening a file again this soon, with few others between, is the same use.
	sameUse = 2 * time.Second
)

// Recency is a segmented LRU list. Files that were saved here, or opened more than
// once, rank above all that were opened once, so that a search or a backup of the
// whole folder does not push out the day's work.
type Recency struct {
	// sets has the generations of all use, and then those of work, each latest first.
	sets               [usedGenerations + workedGenerations]causal.Set
	usedSize, workSize int64 // of the latest generation of each
	last               [4]opening
}

type opening struct {
	dot causal.Dot
	at  time.Time
}

// Sets returns all that is worth storing.
func (r *Recency) Sets() (sets []*causal.Set) {
	for i := range r.sets {
		sets = append(sets, &r.sets[i])
	}
	return sets
}

// Clone returns a copy that later use leaves alone.
func (r *Recency) Clone() *Recency {
	c := *r
	for i := range c.sets {
		c.sets[i] = c.sets[i].Union(nil)
	}
	return &c
}

// Saved notes a version that was written here, or has replaced one that is worked on.
func (r *Recency) Saved(d causal.Dot, size, cacheSize int64) {
	note(r.sets[:usedGenerations], &r.usedSize, d, size, cacheSize)
	note(r.sets[usedGenerations:], &r.workSize, d, size, cacheSize)
}

// Opened notes a read of a version, whose content may be here already.
func (r *Recency) Opened(d causal.Dot, size, cacheSize int64, here bool, now time.Time) {
	if slices.ContainsFunc(r.last[:], func(o opening) bool { return o.dot == d && now.Sub(o.at).Abs() < sameUse }) {
		return
	}
	copy(r.last[1:], r.last[:])
	r.last[0] = opening{d, now}
	// A scan that is repeated finds nothing here, since each pass has pushed out its own start.
	if age := generationOf(r.sets[:usedGenerations], d); age == 0 || age > 0 && here || r.Worked(d) {
		note(r.sets[usedGenerations:], &r.workSize, d, size, cacheSize)
	}
	note(r.sets[:usedGenerations], &r.usedSize, d, size, cacheSize)
}

func note(generations []causal.Set, filled *int64, d causal.Dot, size, cacheSize int64) {
	if generations[0].Has(d) {
		return
	} else if *filled >= cacheSize/8 {
		copy(generations[1:], generations)
		generations[0], *filled = nil, 0
	}
	generations[0].Add(d)
	*filled += size
}

func generationOf(generations []causal.Set, d causal.Dot) int {
	return slices.IndexFunc(generations, func(s causal.Set) bool { return s.Has(d) })
}

// Worked reports whether a version is among those that are being worked on.
func (r *Recency) Worked(d causal.Dot) bool { return generationOf(r.sets[usedGenerations:], d) >= 0 }

// Age ranks a version. The lower, the more it is worth keeping.
func (r *Recency) Age(d causal.Dot) int {
	if i := generationOf(r.sets[usedGenerations:], d); i >= 0 {
		return i
	} else if i := generationOf(r.sets[:usedGenerations], d); i >= 0 {
		return workedGenerations + i
	}
	return len(r.sets)
}
