package news

import (
	"slices"
	"time"
)

// The rest between two events doubles while conflicts keep coming, as they do when two programs fight over a file.
const (
	firstRest = 15 * time.Second
	lastRest  = time.Hour
)

// conflicts tells of each conflict copy once.
type conflicts struct {
	Told []uint64 // in order
	At   time.Time
	Rest time.Duration

	untold int
	wait   gathering
}

func (c *conflicts) see(copies []uint64, now time.Time) []Event {
	c.Told = slices.DeleteFunc(c.Told, func(told uint64) bool {
		_, stays := slices.BinarySearch(copies, told)
		return !stays
	})
	untold := len(copies) - len(c.Told)
	if untold == 0 {
		c.wait = gathering{}
	} else if untold > c.untold {
		c.wait.grow(now)
	}
	if c.untold = untold; untold <= 0 || !c.wait.ripe(now) || !passed(c.Rest, c.At, now) {
		return nil
	}
	rest := min(2*c.Rest, lastRest)
	if passed(2*lastRest, c.At, now) {
		rest = firstRest
	}
	*c = conflicts{Told: slices.Clone(copies), At: now, Rest: rest}
	return []Event{{Kind: Conflict, Count: untold}}
}
