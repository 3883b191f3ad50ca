package paths

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// A Design makes a device whose wall clock is off by skew. The device makes a Control for each path.
type Design func(skew time.Duration) Device

// A Device makes the Control of a path of which one round trip is known.
type Device func(now, rtt time.Duration) Control

const endless = math.MaxInt / 2

func (n *network) connect(d Device) *flow {
	return n.newFlow(d(n.now, n.RTT+n.jitter(1)))
}

// start returns a network at some point in its spells and in the second.
func start(p Path) *network {
	n := newNetwork(p)
	n.run(time.Second + time.Duration(n.dice.Int64N(int64(5*time.Second))))
	return n
}

func percentile(values []float64, p int) float64 {
	if slices.Sort(values); len(values) == 0 {
		return math.Inf(1)
	}
	return values[(len(values)*p-1)/100]
}

// Saves returns the p90 of saves after a quiet spell, as times their floor. Their sizes are drawn
// between least and most. The first three are not counted.
func Saves(p Path, d Design, least, most int) float64 {
	return start(p).connect(d(0)).saves(40, least, most, 500*ms)
}

func (f *flow) saves(count, least, most int, pause time.Duration) float64 {
	const warmUps = 3
	dice := rand.New(rand.NewPCG(f.Seed, 3))
	var ratios []float64
	for range warmUps + count {
		size := int(float64(least) * math.Pow(float64(most)/float64(least), dice.Float64()))
		floor := f.Floor(f.now, size)
		ratios = append(ratios, float64(f.save(size))/float64(floor))
		f.run(pause + time.Duration(dice.Int64N(int64(4*pause))))
	}
	return percentile(ratios[warmUps:], 90)
}

// FirstSave returns what a new connection takes for size bytes, as times the floor.
func FirstSave(p Path, d Design, size int) float64 {
	n := start(p)
	floor := p.Floor(n.now, size)
	return float64(n.connect(d(0)).save(size)) / float64(floor)
}

// Transfer returns what a new connection takes for eight seconds' worth of bytes, as times the floor.
func Transfer(p Path, d Design) float64 {
	n, size := start(p), int(p.Mbit*1e6)
	f, began := n.connect(d(0)), n.now
	f.push(size)
	n.runUntil(2*time.Minute, func() bool { return f.received >= size })
	return float64(n.now-began+p.RTT/2) / float64(p.Floor(began, size))
}

// Beside runs transfers to three members. It returns the percentage of the link that they fill, and
// then the p90 of saves to one of them, as times their floor.
func Beside(p Path, d Design) (filled, saves float64) {
	const watch = 5 * time.Second
	n, device := start(p), d(0)
	flows := []*flow{n.connect(device), n.connect(device), n.connect(device)}
	for _, f := range flows {
		f.push(endless)
	}
	n.run(3 * time.Second)
	before := flows[0].received + flows[1].received + flows[2].received
	n.run(watch)
	filled = n.share(flows[0].received+flows[1].received+flows[2].received-before, watch)
	return filled, flows[0].saves(20, 4<<10, 1<<20, 200*ms)
}

// share returns the percentage of the link that size bytes took up, over the time just past.
func (n *network) share(size int, over time.Duration) float64 {
	return 100 * float64(n.Floor(n.now-over, size)-n.Floor(n.now-over, 0)) / float64(over)
}

// Call returns what transfers add to the p90 of a video call's round trip in ms, and to its
// percentage of lost packets. Each of the devices sends to so many members.
func Call(p Path, d Design, devices, members int) (delay, lost float64) {
	quietDelay, quietLost := start(p).call()
	n := start(p)
	for range devices {
		device := d(time.Duration(n.dice.Int64N(int64(40 * ms))))
		for range members {
			n.connect(device).push(endless)
		}
		n.run(700 * ms)
	}
	n.run(4 * time.Second)
	delay, lost = n.call()
	return delay - quietDelay, lost - quietLost
}

// call sends 100 packets a second, which take up to 1 Mbit/s or a tenth of the link.
func (n *network) call() (p90, lost float64) {
	const count = 1200
	var trips []float64
	for range count {
		sent := n.now
		n.forward(min(1250, int(n.Mbit*125)), func() {
			n.back(true, func() { trips = append(trips, float64(n.now-sent)/float64(ms)) })
		})
		n.run(9*ms + time.Duration(n.dice.Int64N(int64(2*ms))))
	}
	n.run(2 * time.Second)
	return percentile(trips, 90), 100 - 100*float64(len(trips))/count
}

// Crowd runs a transfer beside a CUBIC download, which starts lead after it, or before. It returns
// the download's rate as a percentage of what it has alone, and the transfer's percentage of the link.
func Crowd(p Path, d Design, lead time.Duration) (theirs, ours float64) {
	const settle, watch = 5 * time.Second, 20 * time.Second
	race := func(size int) (theirs, ours float64) {
		n := start(p)
		tcp, f := n.newFlow(newTCP()), n.connect(d(0))
		n.at(n.now+max(lead, 0), func() { tcp.push(endless) })
		n.at(n.now+max(-lead, 0), func() { f.push(size) })
		n.run(lead.Abs() + settle)
		tcp.received, f.received = 0, 0
		n.run(watch)
		return float64(tcp.received), n.share(f.received, watch)
	}
	alone, _ := race(0)
	theirs, ours = race(endless)
	return 100 * theirs / alone, ours
}
