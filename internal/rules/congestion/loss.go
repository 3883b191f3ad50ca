package congestion

import (
	"math"
	"time"
)

// A lossWatch tells congestion from chance. It sums the evidence that packets are being lost
// at several times the path's usual rate, as a CUSUM test does. A run of lost packets counts
// once, since it is one outage or one burst.
type lossWatch struct {
	usual    tally   // by chance, fading with age
	suspect  tally   // since evidence was last 0
	evidence float64 // the log of a likelihood ratio
	last     int64   // the number of the latest lost packet
}

type tally struct{ packets, losses float64 }

func newLossWatch() lossWatch { return lossWatch{usual: tally{150, 1}, last: -2} }

func (w *lossWatch) chance() float64 { return min(w.usual.losses/w.usual.packets, 0.1) }

// atMost allows for the luck in a small count.
func (w *lossWatch) atMost() float64 {
	return w.chance() + min(math.Sqrt(w.usual.losses), w.usual.losses)/w.usual.packets
}

// rates returns the two rates of loss to decide between. Near a known limit the test is keener.
func (w *lossWatch) rates(near bool) (usual, congested float64) {
	if usual = min(max(w.atMost(), 0.002), 0.05); near {
		return usual, 0.015 + 2*usual
	}
	return usual, 0.06 + 2*usual
}

func (w *lossWatch) arrived(packets int, near bool) {
	usual, congested := w.rates(near)
	w.suspect.packets += float64(packets)
	if w.evidence -= float64(packets) * (congested - usual); w.evidence <= 0 {
		w.settle(!near)
	}
}

// settle ends a suspicion, and learns from it if its losses were by chance.
func (w *lossWatch) settle(byChance bool) {
	const memory = 2000
	if byChance {
		fade := max(1-w.suspect.packets/memory, 0)
		w.usual = tally{w.usual.packets*fade + w.suspect.packets, w.usual.losses*fade + w.suspect.losses}
	}
	w.evidence, w.suspect = 0, tally{}
}

// A verdict is what the losses so far show.
type verdict uint8

const (
	unproven verdict = iota
	slight           // more than chance, but not by much
	heavy
)

func (w *lossWatch) lost(number int64, near bool) verdict {
	inRun := number == w.last+1
	if w.last = number; inRun {
		return unproven
	}
	usual, congested := w.rates(near)
	w.evidence += math.Log(congested / usual)
	w.suspect.packets++
	if w.suspect.losses++; w.evidence < 12 && (!near || w.evidence < 5) {
		return unproven
	}
	few := w.suspect.losses < (0.04+2*usual)*w.suspect.packets
	if w.settle(few && !near); few {
		return slight
	}
	return heavy
}

const (
	// keep is what a cut leaves, and renoAlpha the packets a round trip that then match Reno (RFC 9438).
	keep      = 0.8
	renoAlpha = 3 * (1 - keep) / (1 + keep)
)

// A ceiling bounds the rate where congestion shows as loss and not as a queue: at a policer, or a
// router with little buffer. It rises along a cubic curve, which lingers near the rate that was too
// much. After a first cut, which may have been chance, it rises quickly.
type ceiling struct {
	rate      float64 // 0 if there is none
	plateau   float64
	share     float64 // of all that the device was sending at the cut
	confirmed bool
	cutAt     time.Duration
	rise      time.Duration // from the cut to the plateau
	slope     float64       // the least growth a second: Reno's, if the last cut came early, and so another sender is pushing
	tried     time.Duration // of sending at the ceiling, since the cut
}

// near reports whether the sender is close to a rate that has more than once been too much.
func (c *ceiling) near() bool { return c.confirmed && c.rate > 0.97*c.plateau }

// bound lowers a rate to the ceiling, which is higher for a path that the device's others give way to.
func (c *ceiling) bound(rate float64, alone bool) float64 {
	switch {
	case c.rate == 0:
		return rate
	case alone:
		return min(rate, c.rate/c.share)
	}
	return min(rate, c.rate)
}

// fresh reports whether p was sent after the last cut.
func (c *ceiling) fresh(p Packet) bool { return p.Sent > c.cutAt }

// cut starts again below a rate that was too much.
func (c *ceiling) cut(now time.Duration, rate, share float64, rtt time.Duration) {
	again := c.rate > 0 || now-c.cutAt < time.Minute && rate < 1.5*c.plateau
	early := c.rate > 0 && c.tried < c.rise*3/4
	if c.rate > 0 && c.tried < c.rise { // The limit is falling, so make room for the newcomer.
		rate *= (1 + keep) / 2
	}
	*c = ceiling{rate: keep * rate, plateau: rate, share: share, confirmed: again, cutAt: now, rise: 3 * rtt}
	if again {
		c.rise = min(max(10*rtt, 1500*ms), 3*time.Second)
	}
	if early {
		c.slope = min(renoAlpha*share*PacketSize/rtt.Seconds()/rtt.Seconds(), rate)
	}
}

// grow counts a time of sending, and takes the ceiling away once it is far above its plateau.
func (c *ceiling) grow(d time.Duration) {
	if c.rate == 0 {
		return
	}
	c.tried += d
	past := float64(c.tried-c.rise) / float64(c.rise)
	c.rate = max(c.plateau*(1+(1-keep)*past*past*past), keep*c.plateau+c.slope*c.tried.Seconds())
	if c.rate > 2*c.plateau {
		*c = ceiling{cutAt: c.cutAt, plateau: c.plateau}
	}
}
