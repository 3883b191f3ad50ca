package paths

import (
	"math"
	"math/rand/v2"
	"time"

	"lockbox/internal/rules/congestion"
)

// bbr follows draft-ietf-ccwg-bbr as of August 2026, without its undoing of spurious losses,
// which the QUIC library does not report. It starts as today's control does, with 256 KiB, and like
// RFC 9959 it keeps its rate through quiet spells. With wifi set it also has the amendments of
// draft-huitema-ccwg-bbr-realtime, and ignores losses under 2% of a round.
type bbr struct {
	wifi bool
	dice *rand.Rand

	packets                map[int64]sendState
	delivered, lost        float64
	deliveredAt, firstSent time.Duration
	appLimited             float64
	flight                 float64
	cwndLimited            bool

	state                        int
	cwnd, pacing                 float64
	next, lastSent, heard, rtt   time.Duration
	maxBW                        [2]float64
	bwShort, flightShort         float64
	flightLong                   float64
	bwLatest, flightLatest       float64
	minRTT, minAt                time.Duration
	probeMin, probeMinAt, doneAt time.Duration
	probeRoundDone, idleRestart  bool
	priorCwnd                    float64

	round, sinceProbe int
	nextRound         float64
	roundLost         float64
	roundRuns         int
	lastLost          int64
	drainRound        int

	fullBW          float64
	fullCount, late int
	fullNow, full   bool

	extra      [10]float64
	extraAt    time.Duration
	extraAcked float64

	probeAt                      time.Duration
	probeSample, stopping        bool
	tooHigh, precautionary, soon bool
	upRounds                     int

	strays, seen float64
}

const (
	startup = iota
	drain
	down
	cruise
	refill
	up
	probeRTT
)

var (
	pacingGain = [...]float64{2.77, 0.5, 0.9, 1, 1, 1.25, 1}
	cwndGain   = [...]float64{2, 2, 2, 2, 2, 2.25, 0.5}
	inf        = math.Inf(1)
)

type sendState struct {
	firstSent, deliveredAt  time.Duration
	delivered, lost, flight float64
	appLimited              bool
}

// BBR is the published design.
func BBR(wifi bool) Design {
	return func(skew time.Duration) Device {
		return func(now, rtt time.Duration) Control {
			const first = 256 << 10
			return &bbr{
				wifi: wifi, dice: rand.New(rand.NewPCG(uint64(now), uint64(skew))), packets: map[int64]sendState{},
				cwnd: first, pacing: pacingGain[startup] * first / rtt.Seconds(), bwShort: inf, flightShort: inf, flightLong: inf,
				minRTT: rtt, minAt: now, probeMin: rtt, probeMinAt: now, rtt: rtt, extraAt: now, strays: 1, seen: 100,
			}
		}
	}
}

func (b *bbr) Window() int              { return int(b.cwnd) }
func (b *bbr) NextSend() time.Duration  { return b.next }
func (b *bbr) Loss() float64            { return b.strays / b.seen }
func (b *bbr) Press(time.Duration, int) {}
func (b *bbr) ProbeAt() time.Duration {
	return max(b.lastSent+max(b.rtt/2, ackDelay), b.heard+2*b.rtt+ackDelay)
}
func (b *bbr) best() float64 { return max(b.maxBW[0], b.maxBW[1]) }
func (b *bbr) bw() float64   { return min(b.best(), b.bwShort) }
func (b *bbr) bdp() float64  { return b.bw() * b.minRTT.Seconds() }
func (b *bbr) cycling() bool { return b.state >= down && b.state <= up }
func (b *bbr) headroom() float64 {
	return max(0.85*b.flightLong, 4*packetSize)
}

func (b *bbr) Sent(p congestion.Packet, flight int) {
	if b.flight < b.cwnd && p.Sent > max(b.next, b.heard)+2*ms {
		b.appLimited = max(b.delivered+b.flight, 1)
	}
	if flight == p.Size {
		b.firstSent, b.deliveredAt, b.heard = p.Sent, p.Sent, p.Sent
		if b.appLimited > 0 {
			b.idleRestart, b.extraAt = true, p.Sent
			if b.state == probeRTT {
				b.leaveProbeRTT(p.Sent)
			}
			if b.full && p.Sent > b.lastSent+4*b.rtt { // the warm start
				b.bwShort, b.flightShort = inf, inf
				b.pacing, b.cwnd = b.bw(), max(b.cwnd, min(2*b.bdp(), b.flightLong))
				if b.wifi {
					b.startRefill()
				}
			}
		}
	}
	b.flight, b.lastSent = float64(flight), p.Sent
	b.cwndLimited = b.cwndLimited || b.flight >= b.cwnd
	b.packets[p.Number] = sendState{b.firstSent, b.deliveredAt, b.delivered, b.lost, b.flight, b.appLimited > 0}
	delete(b.packets, p.Number-30000)
	b.next = max(b.next, p.Sent-2*ms) + seconds(float64(p.Size)/b.pacing)
	b.seen, b.strays = b.seen*0.9995+1, b.strays*0.9995
}

func (b *bbr) Lost(now time.Duration, p congestion.Packet) {
	s := b.packets[p.Number]
	b.lost, b.roundLost, b.flight = b.lost+float64(p.Size), b.roundLost+float64(p.Size), b.flight-float64(p.Size)
	if p.Number != b.lastLost+1 {
		if b.roundRuns++; b.roundRuns <= 3 || b.roundLost < s.flight/12 {
			b.strays++
		}
	}
	b.lastLost = p.Number
	if b.probeSample && b.lost-s.lost > 0.02*s.flight && (!b.wifi || b.roundRuns > 3) {
		b.tooHigh, b.probeSample = true, false
		if !s.appLimited {
			b.flightLong = max(s.flight, 0.7*min(b.bdp(), b.cwnd))
		}
		if b.state == up {
			b.startDown(now)
		}
	}
}

func (b *bbr) Acked(a congestion.Ack) {
	s, now, acked := b.packets[a.Newest.Number], a.At, float64(a.Bytes)
	b.delivered, b.deliveredAt, b.heard, b.flight, b.rtt = b.delivered+acked, now, now, float64(a.Flight), a.RTT
	b.firstSent = max(b.firstSent, a.Newest.Sent)
	if b.delivered > b.appLimited {
		b.appLimited = 0
	}
	rate, volume := 0.0, b.delivered-s.delivered
	if span := max(a.Newest.Sent-s.firstSent, now-s.deliveredAt); span >= b.minRTT {
		rate = volume / span.Seconds()
	}
	b.bwLatest, b.flightLatest = max(b.bwLatest, rate), max(b.flightLatest, volume)
	newRound := s.delivered >= b.nextRound
	if rate >= b.best() || !s.appLimited {
		b.maxBW[0] = max(b.maxBW[0], rate)
	}
	if b.late++; a.RTT < b.minRTT*5/4+4*ms {
		b.late = 0
	}
	if newRound {
		b.nextRound, b.round, b.sinceProbe = b.delivered, b.round+1, b.sinceProbe+1
		b.endRound(rate, s.appLimited)
		b.bwLatest, b.flightLatest = rate, volume
	}
	b.noteAggregation(now, acked)
	if b.state == startup && b.full {
		b.state, b.drainRound = drain, b.round
	}
	if b.state == drain && (b.flight <= b.bdp() || b.round > b.drainRound+3) {
		b.startDown(now)
	}
	if b.full {
		b.cycle(now, s, newRound, rate, acked)
	}
	b.followRTT(now, a.RTT, newRound)
	b.setControls(acked)
	if newRound {
		b.cwndLimited = false
	}
}

func (b *bbr) endRound(rate float64, appLimited bool) {
	heavy := b.roundLost > 0.02*b.flightLatest
	if b.state != startup && b.state != refill && b.state != up && b.roundLost > 0 && (!b.wifi || heavy && b.roundRuns > 3) {
		b.bwShort = max(b.bwLatest, 0.7*min(b.bwShort, b.best()))
		b.flightShort = max(b.flightLatest, 0.7*min(b.flightShort, b.cwnd))
	}
	if !b.fullNow && !appLimited {
		if rate >= 1.25*b.fullBW {
			b.fullBW, b.fullCount = rate, 0
		} else if b.fullCount++; b.fullCount >= 3 {
			b.fullNow, b.full = true, true
		} else if b.wifi && b.late >= 7 {
			b.fullNow, b.soon, b.full = true, !b.full, true
		}
	}
	if b.state == startup && heavy && b.roundRuns >= 6 {
		b.full, b.flightLong = true, max(b.bdp(), b.flightLatest)
	}
	b.roundLost, b.roundRuns, b.extra[b.round%len(b.extra)] = 0, 0, 0
}

func (b *bbr) noteAggregation(now time.Duration, acked float64) {
	expected := b.bw() * (now - b.extraAt).Seconds()
	if b.extraAcked <= expected {
		b.extraAcked, b.extraAt, expected = 0, now, 0
	}
	b.extraAcked += acked
	slot := &b.extra[b.round%len(b.extra)]
	*slot = max(*slot, min(b.extraAcked-expected, b.cwnd))
}

func (b *bbr) startDown(now time.Duration) {
	b.state, b.stopping, b.nextRound = down, true, b.delivered
	b.roundLost, b.bwLatest, b.flightLatest = 0, 0, 0
	b.sinceProbe, b.probeAt = b.dice.IntN(2), now+seconds(2+b.dice.Float64())
}

func (b *bbr) startRefill() {
	b.state, b.stopping, b.nextRound = refill, false, b.delivered
	b.bwShort, b.flightShort, b.upRounds, b.precautionary, b.soon = inf, inf, 0, false, false
}

func (b *bbr) cycle(now time.Duration, s sendState, newRound bool, rate, acked float64) {
	if b.stopping && newRound && s.delivered > 0 {
		b.probeSample, b.stopping = false, false
		if b.cycling() && !s.appLimited {
			b.maxBW = [2]float64{0, b.maxBW[0]}
		}
		if b.cycling() && (b.precautionary && !b.tooHigh || b.soon) {
			b.startRefill()
			return
		}
	}
	bound := b.cwndLimited && b.cwnd >= b.flightLong
	if b.lost-s.lost <= 0.02*s.flight && b.flightLong < inf {
		if b.flightLong = max(b.flightLong, s.flight); b.state == up && bound {
			b.flightLong += packetSize * acked / max(b.cwnd/float64(int(1)<<b.upRounds), packetSize)
			if newRound {
				b.upRounds = min(b.upRounds+1, 30)
			}
		}
	}
	switch due := now > b.probeAt || float64(b.sinceProbe) >= min(min(b.bdp(), b.cwnd)/packetSize, 63); {
	case (b.state == down || b.state == cruise) && due:
		b.startRefill()
	case b.state == down && b.flight <= min(b.headroom(), max(b.best()*b.minRTT.Seconds(), 4*packetSize)):
		b.state = cruise
	case b.state == refill && newRound:
		b.state, b.probeSample, b.nextRound = up, true, b.delivered
		b.fullBW, b.fullCount, b.fullNow = rate, 0, false
	case b.state != up:
	case b.tooHigh && b.flight >= b.flightLong:
		b.precautionary, b.tooHigh = true, false
		b.startDown(now)
	case bound:
		b.fullBW, b.fullCount, b.fullNow = rate, 0, false
	case b.fullNow:
		b.tooHigh = false
		b.startDown(now)
	}
}

func (b *bbr) followRTT(now, rtt time.Duration, newRound bool) {
	expired := now > b.probeMinAt+5*time.Second
	if rtt < b.probeMin || expired {
		b.probeMin, b.probeMinAt = rtt, now
	}
	if b.probeMin < b.minRTT || now > b.minAt+10*time.Second {
		b.minRTT, b.minAt = b.probeMin, b.probeMinAt
	}
	if b.state != probeRTT && expired && !b.idleRestart {
		b.state, b.priorCwnd, b.doneAt, b.stopping, b.nextRound = probeRTT, b.cwnd, 0, true, b.delivered
	}
	if b.idleRestart = false; b.state != probeRTT {
		return
	}
	b.appLimited = max(b.delivered+b.flight, 1)
	if b.doneAt == 0 && b.flight <= max(b.bdp()/2, 4*packetSize) {
		b.doneAt, b.probeRoundDone, b.nextRound = now+200*ms, false, b.delivered
	} else if b.probeRoundDone = b.probeRoundDone || newRound; b.doneAt > 0 && b.probeRoundDone && now > b.doneAt {
		b.leaveProbeRTT(now)
	}
}

func (b *bbr) leaveProbeRTT(now time.Duration) {
	b.probeMinAt, b.cwnd, b.bwShort, b.flightShort, b.state = now, max(b.cwnd, b.priorCwnd), inf, inf, startup
	if b.full {
		b.startDown(now)
		b.state = cruise
	}
}

func (b *bbr) setControls(acked float64) {
	if rate := 0.99 * pacingGain[b.state] * b.bw(); b.full && rate > 0 || rate > b.pacing {
		b.pacing = rate
	}
	extra := b.extra[b.round%len(b.extra)]
	for _, e := range b.extra {
		if b.full {
			extra = max(extra, e)
		}
	}
	most := max(cwndGain[b.state]*b.bdp()+extra, b.pacing/1000, 4*packetSize)
	if b.state == up {
		most += 2 * packetSize
	}
	if b.full {
		b.cwnd = min(b.cwnd+acked, most)
	} else if b.cwnd < most || b.delivered < 256<<10 {
		b.cwnd += acked
	}
	limit := b.flightShort
	switch {
	case b.state == probeRTT:
		limit = min(limit, b.headroom(), b.bdp()/2)
	case b.state == cruise:
		limit = min(limit, b.headroom())
	case b.cycling():
		limit = min(limit, b.flightLong)
	}
	b.cwnd = max(min(b.cwnd, limit), 4*packetSize)
}
