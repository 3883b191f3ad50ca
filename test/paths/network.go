package paths

import (
	"math/rand/v2"
	"time"

	"github.com/tidwall/btree"
)

// A network is a Path in use, and the clock of all that uses it.
type network struct {
	Path
	now    time.Duration
	dice   *rand.Rand
	events *btree.BTreeG[event]
	count  int

	free, backFree time.Duration // when each direction's queue will be empty
	last, backLast time.Duration // when its latest packet arrives
	paid           time.Duration // when the policer will have made up for what it has passed
}

type event struct {
	at     time.Duration
	number int
	do     func()
}

func newNetwork(p Path) *network {
	earlier := func(a, b event) bool { return a.at < b.at || a.at == b.at && a.number < b.number }
	n := &network{Path: p, dice: rand.New(rand.NewPCG(p.Seed, 2)), events: btree.NewBTreeGOptions(earlier, btree.Options{NoLocks: true, Degree: 8})}
	if p.Cross.For > 0 {
		n.crossTraffic()
	}
	return n
}

func (n *network) at(t time.Duration, do func()) {
	n.count++
	n.events.Set(event{max(t, n.now), n.count, do})
}

// runUntil stops once done says so, or after limit.
func (n *network) runUntil(limit time.Duration, done func() bool) {
	for end := n.now + limit; !done(); {
		e, ok := n.events.Min()
		if !ok || e.at > end {
			n.now = end
			return
		}
		n.events.PopMin()
		n.now = e.at
		e.do()
	}
}

func (n *network) run(d time.Duration) { n.runUntil(d, func() bool { return false }) }

func (n *network) crossTraffic() {
	const size = 1500
	next := n.now + n.Cross.Every - n.Cross.For - n.now%n.Cross.Every
	if n.Cross.left(n.now) > 0 {
		n.forward(size, func() {})
		next = n.now + seconds(n.dice.ExpFloat64()*size/crossShare/n.rate(n.now))
	}
	n.at(next, n.crossTraffic)
}

// forward sends a packet through the bottleneck. Unless it is lost, arrive is called at the far end.
func (n *network) forward(size int, arrive func()) {
	rate := n.rate(max(n.now, n.free))
	takes := seconds(float64(size) / rate)
	// The buffer holds bytes, so a stall does not count against it.
	from := n.now + n.Stall.left(n.now)
	if n.free-from > max(n.Buffer, seconds(6*1500/rate))+n.stallBetween(from, n.free) {
		return
	}
	if n.Bucket > 0 {
		if n.paid-n.now > n.Bucket {
			return
		}
		n.paid, takes = max(n.paid, n.now)+takes, takes/lineFactor
	}
	n.free = max(n.free, n.now)
	n.free += n.Stall.left(n.free) + takes
	if n.Outage.left(n.free) > 0 || n.dice.Float64() < n.Loss {
		return
	}
	due := n.free + n.RTT/2 + n.jitter(1-n.Back)
	if n.Bunch > 0 {
		due += n.Bunch - due%n.Bunch
	}
	n.last = max(n.last, due)
	if due = n.last; n.dice.Float64() < n.Reorder {
		due += 10 * ms
	}
	n.at(due, arrive)
}

func (n *network) stallBetween(from, to time.Duration) time.Duration {
	if n.Stall.Every == 0 || to < from {
		return 0
	}
	return (to/n.Stall.Every - from/n.Stall.Every) * n.Stall.For
}

// back returns an acknowledgement. One that must arrive stands for a message with repair packets.
func (n *network) back(must bool, arrive func()) {
	const size = 70
	n.backFree = max(n.backFree, n.now) + seconds(size*8e-6/n.BackMbit)
	if must || n.dice.Float64() >= n.Loss {
		n.backLast = max(n.backLast, n.backFree+n.RTT/2+n.jitter(n.Back))
		n.at(n.backLast, arrive)
	}
}

func (n *network) jitter(share float64) time.Duration {
	part := n.dice.Float64()
	if n.Wander {
		const period = 300 * ms
		along := float64(n.now%period) / float64(period)
		part = (1-along)*n.chance(-1-n.now/period) + along*n.chance(-2-n.now/period)
	}
	return time.Duration(float64(n.Jitter) * share * part)
}
