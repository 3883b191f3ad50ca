package order

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// The most changes that are looked at, from the slow ones on and from a program's latest back. Beyond those the order is kept.
const (
	mostAhead  = 1024
	mostBehind = 64
)

// A Graph says how pending changes rest on each other.
type Graph interface {
	// Followers returns the changes that wait for d.
	Followers(d causal.Dot) []causal.Dot
	// Followed returns the changes that d follows, and the pending ones that it replaces.
	Followed(d causal.Dot) (follows, replaces []causal.Dot)
}

// A jam is some saves that will not arrive soon, and what waits for them.
type jam struct {
	graph Graph
	// stuck has the slow saves too.
	slow, stuck causal.Set
}

// SetSlow names the saves that will not arrive soon. A program's later changes pass those and
// whatever follows one, unless they belong with it for another reason, or are marked Destroys.
func (t *Tracker) SetSlow(slow causal.Set, g Graph) {
	if slices.Equal(slow, t.jam.slow) {
		return
	}
	t.jam = jam{graph: g, slow: slices.Clone(slow), stuck: slices.Clone(slow)}
	var work []causal.Dot
	for _, run := range slow { // Each of a run is likely to be followed by the next.
		work = append(work, run.Last())
	}
	work = append(work, slow.Take(mostAhead/2)...)
	for n := 0; n < min(len(work), mostAhead); n++ {
		for _, d := range g.Followers(work[n]) {
			if !t.jam.stuck.Has(d) {
				t.jam.stuck.Add(d)
				work = append(work, d)
			}
		}
	}
}

// around returns some changes, with what they follow in place of those that are stuck.
func (j *jam) around(dots causal.Set) causal.Set {
	met := slices.Clone(dots.Intersect(j.stuck))
	if len(met) == 0 {
		return dots
	}
	free, work := slices.Clone(dots.Minus(met)), slices.Collect(met.All())
	meet := func(d causal.Dot) {
		if !met.Has(d) {
			met.Add(d)
			work = append(work, d)
		}
	}
	for n := 0; n < len(work); n++ {
		follows, replaces := j.graph.Followed(work[n])
		for _, d := range follows {
			if j.stuck.Has(d) && len(work) < mostBehind {
				meet(d)
			} else if !met.Has(d) {
				free.Add(d)
			}
		}
		for _, d := range replaces { // It may have to wait for its successor.
			if len(work) < mostBehind {
				meet(d)
			}
		}
	}
	return free
}
