package plan

import (
	"math"
	"slices"
	"time"
)

// Never is the time of something that does not happen.
const Never = time.Duration(math.MaxInt64)

// An Ideal is a circle whose members pass on all that they have, at once, to all whom they
// reach. No system does better with the same plan. It is not safe for concurrent use.
type Ideal struct {
	c       *Circle
	moments []time.Duration
	// The nodes are the devices, and then any depots: one for each region. At each moment,
	// those that reach each other, directly or not, are on one island.
	islands [][]int
	spreads map[[2]int][]time.Duration // by the first device and moment
}

// wiped is the island of a node that has lost its disk.
const wiped = -1

// Ideal returns the best that the circle's plan allows, with or without depots. It needs a World.
func (c *Circle) Ideal(depots bool) *Ideal {
	x := &Ideal{c: c, moments: c.Moments(0, c.End), spreads: map[[2]int][]time.Duration{}}
	for _, t := range x.moments {
		x.islands = append(x.islands, c.islands(t, depots))
	}
	return x
}

func (c *Circle) islands(t time.Duration, depots bool) []int {
	islands := slices.Repeat([]int{wiped}, c.Devices+len(c.world.workload.Regions))
	join := func(a, b int) {
		from, to := islands[a], islands[b]
		for node := range islands {
			if islands[node] == from {
				islands[node] = to
			}
		}
	}
	var members, hubs []int // those that are running, with one hub for each region
	for slot := range c.Devices {
		if f, killed := c.Fault(Kill, slot, t); !killed || f.Disk == Kept {
			islands[slot] = slot
		}
		if !c.usable(slot, t) {
			continue
		}
		for _, other := range members {
			if c.Reach(slot, other, t) {
				join(slot, other)
			}
		}
		members = append(members, slot)
	}
	depot := func(hub int) int { return c.Devices + c.world.Hubs[hub].Region }
	for hub := 0; depots && hub < len(c.world.Hubs); hub++ {
		disk := c.world.outage(hub, t)
		if disk != Empty {
			islands[depot(hub)] = depot(hub)
		}
		if disk == "" && (hubs == nil || depot(hubs[len(hubs)-1]) != depot(hub)) {
			hubs = append(hubs, hub)
		}
	}
	for i, hub := range hubs {
		for _, slot := range members {
			if !c.CutFromHub(slot, hub, t) {
				join(depot(hub), slot)
			}
		}
		for _, other := range hubs[:i] {
			if !c.world.Parted(c.world.Hubs[hub], c.world.Hubs[other], t) {
				join(depot(hub), depot(other))
			}
		}
	}
	return islands
}

// Arrival returns when what one device has at time t first gets to another, or Never.
func (x *Ideal) Arrival(from, to int, t time.Duration) time.Duration {
	next, _ := slices.BinarySearch(x.moments, min(t, x.c.End)+1)
	key := [2]int{from, max(0, next-1)}
	if x.spreads[key] == nil {
		x.spreads[key] = x.spread(from, key[1])
	}
	return max(t, x.spreads[key][to])
}

func (x *Ideal) spread(from, first int) []time.Duration {
	nodes := len(x.islands[0])
	arrivals, has, reached := slices.Repeat([]time.Duration{Never}, nodes), make([]bool, nodes), make([]bool, nodes)
	has[from] = true
	for i := first; i < len(x.moments); i++ {
		clear(reached)
		for node, island := range x.islands[i] {
			if island != wiped && has[node] {
				reached[island] = true
			}
		}
		for node, island := range x.islands[i] {
			if has[node] = island != wiped && reached[island]; has[node] {
				arrivals[node] = min(arrivals[node], x.moments[i])
			}
		}
	}
	return arrivals
}

// Copied returns when a save is first on a second member, and when its own device first knows of such a copy.
func (x *Ideal) Copied(slot int, t time.Duration) (copied, known time.Duration) {
	copied, known = Never, Never
	for other := range x.c.Devices {
		if at := x.Arrival(slot, other, t); other != slot {
			copied, known = min(copied, at), min(known, x.Arrival(other, slot, at))
		}
	}
	return copied, known
}
