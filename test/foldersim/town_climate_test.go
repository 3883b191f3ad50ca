package foldersim

import (
	"math/rand/v2"

	"lockbox/internal/replica"
)

// A climate is what stays the same throughout a town's schedule.
type climate struct {
	size int
	// Without meetings, devices hear of each other only through the depot. Without rearranging, there is one unit.
	meetings, rearranging bool
	checkpoints, cache    bool
	slowLinks             bool
	history               string
	trouble               string
}

// A schedule has one kind of trouble, besides partitions and power cuts.
const (
	calm      = "none"
	damage    = "damage"
	eviction  = "eviction"
	restoring = "restore"
	undoing   = "undo"
)

func dice(seed, stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }

func climateOf(seed uint64) climate {
	r := dice(seed, 99)
	c := climate{
		size:     []int{2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5}[r.IntN(16)],
		meetings: r.IntN(2) == 0, rearranging: r.IntN(2) == 0, checkpoints: r.IntN(3) == 0, cache: r.IntN(4) == 0,
		history: []string{"full", "full", "thin", "none"}[r.IntN(4)],
		trouble: []string{calm, damage, eviction, restoring, undoing}[seed%5],
	}
	if r.IntN(50) == 0 {
		c.size = 9
	}
	c.slowLinks = r.IntN(2) == 0
	switch {
	case c.trouble == eviction:
		c.size = max(c.size, 3)
	case c.history == "none" && (c.trouble == restoring || c.trouble == undoing):
		c.history = "full"
	}
	return c
}

func (c climate) configure(i int, cfg *replica.Config) {
	switch c.history {
	case "thin":
		cfg.Retention.Bytes = 4 << 10
	case "none":
		noHistory(i, cfg)
	}
	if c.checkpoints {
		cfg.CheckpointAfter = 8
	}
	if c.cache && i == 2 {
		cfg.CacheSize = 1 << 19
	}
}
