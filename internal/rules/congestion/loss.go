package congestion

import "math"

// A lossWatch tells congestion from chance. It sums the evidence that packets are being lost
// at several times the path's usual rate, as a CUSUM test does. A run of lost packets counts
// once, since it is one outage or one burst.
type lossWatch struct {
	usual           tally   // by chance, fading with age
	suspect         tally   // since evidence was last 0
	stretch, streak tally   // since the last cut, and over the cuts that have not helped
	cuts            int     // in streak
	proven          float64 // the loss that cuts last failed to lower
	evidence        float64 // the log of a likelihood ratio
	last            int64   // the number of the latest lost packet
}

type tally struct {
	packets      float64
	losses, lost float64 // runs, and packets
}

func newLossWatch() lossWatch { return lossWatch{usual: tally{packets: 150, losses: 1}, last: -2} }

func (w *lossWatch) chance() float64 { return min(w.usual.losses/w.usual.packets, 0.2) }

// atMost allows for the luck in a small count.
func (w *lossWatch) atMost() float64 {
	return w.chance() + min(math.Sqrt(w.usual.losses), w.usual.losses)/w.usual.packets
}

// rates returns the two rates of loss to decide between. Near a known limit the test is keener.
func (w *lossWatch) rates(near bool) (usual, congested float64) {
	if usual = min(max(w.atMost(), 0.002), max(w.proven, 0.05)); near {
		return usual, 0.015 + 2*usual
	}
	return usual, 0.06 + 2*usual
}

func (w *lossWatch) arrived(packets int, near bool) {
	usual, congested := w.rates(near)
	w.suspect.packets += float64(packets)
	w.stretch.packets += float64(packets)
	if w.evidence -= float64(packets) * (congested - usual); w.evidence <= 0 {
		w.settle(!near)
	}
}

// settle ends a suspicion, and learns from it if its losses were by chance.
func (w *lossWatch) settle(byChance bool) {
	const memory = 2000
	if byChance {
		fade := max(1-w.suspect.packets/memory, 0)
		w.usual = tally{packets: w.usual.packets*fade + w.suspect.packets, losses: w.usual.losses*fade + w.suspect.losses}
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
	w.stretch.packets, w.stretch.lost = w.stretch.packets+1, w.stretch.lost+1
	if w.last = number; inRun {
		return unproven
	}
	w.stretch.losses++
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

// futile is asked before each cut, and reports whether cuts have proved not to help. A sender that loses
// under a third of its packets to congestion is under the limit after one cut. If three leave
// the loss as it was, it is the path's own, or is packets that overtake each other, and becomes the usual. That
// does not hold if crowded: senders with a few packets each lose that much to one another.
func (w *lossWatch) futile(crowded bool) bool {
	last := w.stretch
	if w.stretch = (tally{}); last.lost > last.packets*0.3 || last.losses < last.packets*0.03 || w.cuts == 0 && crowded {
		w.streak, w.cuts = tally{}, 0
		return false
	}
	w.streak = tally{packets: w.streak.packets + last.packets, losses: w.streak.losses + last.losses}
	if w.cuts++; w.cuts < 4 {
		return false
	}
	w.proven = min(w.streak.losses/w.streak.packets*1.5, 0.15)
	w.usual, w.streak, w.cuts = w.streak, tally{}, 0
	return true
}

// Loss returns the share of the last few thousand packets that were lost by chance. A new
// path counts as lossy until some thousands have passed.
func (m *Model) Loss() float64 { return m.loss.atMost() }

// Repair returns the loss that repair packets should allow for. In a long run of pressed bytes they
// would cost more than the one round trip that a loss near its end does.
func (m *Model) Repair() float64 {
	risk := m.Loss() * m.rate() * m.base.Seconds() / PacketSize // of a loss in the last round trip
	if m.pressing > 0 && float64(m.pressed-m.since) > min(max(25*risk, 4), 20)*float64(m.base) {
		return 0
	}
	return m.Loss()
}
