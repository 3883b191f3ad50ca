// Package paths judges a congestion control on a seeded population of network paths. It runs on a
// made-up clock, with a small model of QUIC's acknowledgements and loss detection, so hundreds
// of paths take seconds and every result can be repeated.
package paths

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const ms = time.Millisecond

// A Path is what lies between a sender and its peers. Its zero fields do nothing.
type Path struct {
	Seed           uint64
	Mbit, BackMbit float64       // the bottleneck, and the way back
	RTT, Buffer    time.Duration // Buffer is at the full rate
	// Jitter is the most that is added to a round trip, in order. Back of it is on the way back.
	Jitter  time.Duration
	Back    float64
	Wander  bool          // the jitter changes over a third of a second, not from packet to packet
	Bunch   time.Duration // packets are released together this often, as by a Wi-Fi radio
	Stall   Spells        // nothing moves
	Outage  Spells        // all is lost
	Cross   Spells        // other traffic, which never slows down, takes 30% of the link
	Loss    float64       // each way
	Reorder float64       // the share of packets that are held for 10 ms
	Bucket  time.Duration // a policer with this burst enforces Mbit, on a line four times as fast
	Change  time.Duration // the rate is drawn again this often, between 40 and 100% of Mbit
}

// Spells last For, once in Every.
type Spells struct{ For, Every time.Duration }

// left returns how much of a spell remains at t, or 0 outside one.
func (s Spells) left(t time.Duration) time.Duration {
	if s.Every == 0 || t%s.Every < s.Every-s.For {
		return 0
	}
	return s.Every - t%s.Every
}

// Draw returns the path of a seed. Even seeds are for tuning, and odd ones only for judging.
func Draw(seed uint64) Path {
	dice := rand.New(rand.NewPCG(seed, 1))
	between := func(least, most float64) float64 { return least * math.Pow(most/least, dice.Float64()) }
	millis := func(least, most float64) time.Duration { return time.Duration(between(least, most)) * ms }
	often := func(share float64) bool { return dice.Float64() < share }

	p := Path{Seed: seed, Mbit: math.Round(between(2, 300)), RTT: millis(6, 200), Buffer: millis(10, 1000)}
	p.BackMbit = p.Mbit * between(0.1, 10)
	if often(0.55) {
		p.Jitter, p.Back, p.Wander = millis(3, 40), dice.Float64(), often(0.2)
	}
	if often(0.3) {
		p.Bunch = millis(2, 12)
	}
	if often(0.15) {
		p.Stall = Spells{millis(30, 150), millis(1500, 6000)}
	}
	if often(0.15) {
		p.Outage = Spells{millis(5, 40), millis(1000, 5000)}
	}
	if often(0.15) {
		p.Cross = Spells{millis(100, 1000), millis(1500, 4000)}
	}
	if often(0.5) {
		p.Loss = between(0.0005, 0.025)
	}
	if often(0.25) {
		p.Reorder = between(0.001, 0.02)
	}
	if often(0.12) {
		p.Bucket = millis(20, 200)
	} else if often(0.2) {
		p.Change = millis(1000, 5000)
	}
	return p
}

func (p Path) String() string {
	text := fmt.Sprintf("seed %d: %g Mbit/s, %v, buffer %v", p.Seed, p.Mbit, p.RTT, p.Buffer)
	add := func(has bool, name string, value any) {
		if has {
			text += fmt.Sprint(", ", name, " ", value)
		}
	}
	add(p.Jitter > 0 && !p.Wander, "jitter", p.Jitter)
	add(p.Wander, "wander", p.Jitter)
	add(p.Bunch > 0, "bunch", p.Bunch)
	add(p.Stall.For > 0, "stall", p.Stall)
	add(p.Outage.For > 0, "outage", p.Outage)
	add(p.Cross.For > 0, "cross", p.Cross)
	add(p.Loss > 0, "loss", fmt.Sprintf("%.2f%%", 100*p.Loss))
	add(p.Reorder > 0, "reorder", fmt.Sprintf("%.2f%%", 100*p.Reorder))
	add(p.Bucket > 0, "policer", p.Bucket)
	add(p.Change > 0, "change", p.Change)
	return text
}

const (
	crossShare = 0.3
	lineFactor = 4
)

// chance returns a number in [0, 1) that is fixed for a slot of time.
func (p Path) chance(slot time.Duration) float64 {
	return float64(rand.NewPCG(p.Seed, uint64(slot)).Uint64()>>11) / (1 << 53)
}

// rate returns the bottleneck's bytes a second at t.
func (p Path) rate(t time.Duration) float64 {
	if p.Change > 0 {
		return p.Mbit * 1e6 / 8 * (0.4 + 0.6*p.chance(t/p.Change))
	}
	return p.Mbit * 1e6 / 8
}

// spare is the part of the rate that a sender can have at t.
func (p Path) spare(t time.Duration) float64 {
	switch {
	case p.Stall.left(t) > 0 || p.Outage.left(t) > 0:
		return 0
	case p.Cross.left(t) > 0:
		return p.rate(t) * (1 - crossShare)
	}
	return p.rate(t)
}

// Floor is the least time in which size bytes, offered at start, can arrive and be answered. It
// includes all of the jitter, and no headers.
func (p Path) Floor(start time.Duration, size int) time.Duration {
	const step = ms / 4
	t, left := start, float64(size)
	if p.Bucket > 0 {
		left = max(left/lineFactor, left-p.rate(t)*p.Bucket.Seconds())
	}
	for ; left > p.spare(t)*step.Seconds(); t += step {
		left -= p.spare(t) * step.Seconds()
	}
	return t - start + seconds(left/max(p.spare(t), 1)) + p.RTT + p.Jitter + p.Bunch
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
