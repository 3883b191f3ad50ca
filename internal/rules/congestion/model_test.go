package congestion

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const packet = PacketSize

// A bottleneck is a link with a drop-tail queue, which flows fill for ever.
type bottleneck struct {
	mbit, loss  float64
	rtt, buffer time.Duration
	flows       []*flow
	now, free   time.Duration
	// busy, if set, is the longest that the machine sleeps, every few round trips.
	busy, wake time.Duration
	dice       *rand.Rand
}

// A flow follows a Model, or with none, CUBIC alone.
type flow struct {
	model  *Model
	cubic  cubic
	window float64
	flight []flying
	got    int
	sent   int64
}

type flying struct {
	Packet
	answered time.Duration
	lost     bool
}

func (b *bottleneck) add(modelled bool) *flow {
	f := &flow{window: 10 * packet}
	if modelled {
		f.model = New(new(Uplink), b.now, b.rtt)
	}
	b.flows, b.dice = append(b.flows, f), cmp.Or(b.dice, rand.New(rand.NewPCG(1, 2)))
	return f
}

// run returns the first flow's percentage of the link, and the mean queue.
func (b *bottleneck) run(d time.Duration) (share int, queue time.Duration) {
	const step = 100 * time.Microsecond
	b.flows[0].got = 0
	for end := b.now + d; b.now < end; b.now += step {
		queue += max(b.free-b.now, 0)
		if b.now < b.wake {
			continue
		} else if b.busy > 0 && b.dice.IntN(600) == 0 {
			b.wake = b.now + time.Duration(b.dice.Int64N(int64(b.busy)))
			b.free = max(b.free, b.now) + (b.wake-b.now)/2
		}
		first := b.dice.IntN(len(b.flows))
		for _, f := range slices.Concat(b.flows[first:], b.flows[:first]) {
			f.hear(b.now)
			b.send(f)
		}
	}
	return int(float64(b.flows[0].got*packet) * 8e-4 / b.mbit / d.Seconds()), queue / (d / step)
}

func (b *bottleneck) send(f *flow) {
	for float64(len(f.flight)*packet) < f.window && (f.model == nil || f.model.NextSend() <= b.now) {
		f.sent++
		dropped := b.free-b.now > b.buffer
		if !dropped {
			b.free = max(b.free, b.now) + seconds(packet*8e-6/b.mbit)
		}
		f.flight = append(f.flight, flying{Packet{f.sent, b.now, packet}, b.free + b.rtt, dropped || b.dice.Float64() < b.loss})
		if f.model != nil {
			f.model.Sent(Packet{f.sent, b.now, packet}, len(f.flight)*packet)
		}
	}
}

func (f *flow) hear(now time.Duration) {
	for len(f.flight) > 0 && f.flight[0].answered <= now {
		p := f.flight[0]
		if f.flight = f.flight[1:]; !p.lost {
			f.got++
		}
		switch {
		case f.model != nil && p.lost:
			f.model.Lost(now, p.Packet)
		case f.model != nil:
			f.model.Acked(Ack{At: now, Newest: p.Packet, RTT: now - p.Sent, Packets: 1, Bytes: packet, Flight: len(f.flight) * packet})
		case p.lost && p.Sent <= f.cubic.epoch:
		case p.lost:
			f.window = max(f.cubic.cut(now, f.window, cubicBeta), 2*packet)
		case f.cubic.epoch == 0:
			f.window += packet
		default:
			f.window = f.cubic.grow(now, f.window, packet)
		}
	}
	if f.model != nil {
		f.window = float64(f.model.Window())
	}
}

func paths(visit func(*bottleneck)) {
	for _, rtt := range []time.Duration{10 * ms, 30 * ms, 100 * ms} {
		for _, mbit := range []float64{5, 50, 200} {
			for _, buffer := range []time.Duration{rtt / 2, 2 * rtt, 200 * ms} {
				visit(&bottleneck{mbit: mbit, rtt: rtt, buffer: max(buffer, 15*ms)})
			}
		}
	}
}

func TestFillsALossyLinkAndLeavesLittleQueue(t *testing.T) {
	t.Parallel()
	for _, loss := range []float64{0, 0.01, 0.03} {
		paths(func(b *bottleneck) {
			b.loss = loss
			b.add(true)
			b.run(3 * time.Second)
			if share, queue := b.run(40 * time.Second); share < 88 || queue > 25*ms {
				t.Errorf("%v, %v Mbit/s, %v of buffer, loss %v: %d%% filled, with %v of queue", b.rtt, b.mbit, b.buffer, loss, share, queue)
			}
		})
	}
}

func TestStallsAreNotTakenForACrowd(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{10 * ms, 25 * ms} {
		b, total := &bottleneck{mbit: 100, rtt: 30 * ms, buffer: 50 * ms, loss: 0.01}, 0
		b.add(true)
		for range 30 {
			share, _ := b.run(time.Second)
			total, b.free = total+share, max(b.free, b.now)+stall
		}
		if total/30 < 85 {
			t.Errorf("with stalls of %v, %d%% of the link was filled", stall, total/30)
		}
	}
}

func TestBusyMachineStillUsesALossyLink(t *testing.T) {
	t.Parallel()
	for busy, least := range map[time.Duration]int{10 * ms: 85, 30 * ms: 70, 60 * ms: 55} {
		b := &bottleneck{mbit: 100, rtt: 30 * ms, buffer: 50 * ms, loss: 0.01, busy: busy}
		b.add(true)
		if share, _ := b.run(30 * time.Second); share < least {
			t.Errorf("with sleeps of up to %v, %d%% of the link was filled", busy, share)
		}
	}
}

func TestSharesWithCUBICAndNoticesItsEnd(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{3 * time.Second, -3 * time.Second} {
		paths(func(b *bottleneck) {
			b.add(lead > 0)
			b.run(lead.Abs())
			if b.add(lead < 0); lead < 0 {
				slices.Reverse(b.flows)
			}
			b.run(5 * time.Second)
			if share, _ := b.run(30 * time.Second); share < 25 || share > 60 {
				t.Errorf("%v, %v Mbit/s, %v of buffer, lead %v: it took %d%%", b.rtt, b.mbit, b.buffer, lead, share)
			}
			b.flows = b.flows[:1]
			b.run(15 * time.Second)
			if share, queue := b.run(10 * time.Second); share < 88 || queue > 35*ms {
				t.Errorf("%v, %v Mbit/s, %v of buffer, lead %v: then %d%% filled, with %v of queue", b.rtt, b.mbit, b.buffer, lead, share, queue)
			}
		})
	}
}

func TestDropInRateIsNotTakenForACrowd(t *testing.T) {
	t.Parallel()
	for i := range time.Duration(100) {
		stall, phase := (1+i%2)*6*ms, (1+i/2)*2*ms
		b := &bottleneck{mbit: 100, rtt: 30 * ms, buffer: 50 * ms}
		b.add(true)
		b.run(time.Second)
		b.free += stall // a queue that is not the sender's own
		b.run(phase)
		b.mbit /= 10
		b.run(2 * time.Second)
		if share, queue := b.run(time.Second); share < 80 || queue > 20*ms {
			t.Errorf("after a stall of %v, and %v: %d%% filled, with %v of queue", stall, phase, share, queue)
		}
	}
}

func TestFollowsTheRateDownAndUp(t *testing.T) {
	t.Parallel()
	paths(func(b *bottleneck) {
		if b.mbit < 50 {
			return
		}
		b.add(true)
		b.run(3 * time.Second)
		for _, factor := range []float64{0.1, 10} {
			b.mbit *= factor
			b.run(2 * time.Second)
			if share, queue := b.run(3 * time.Second); share < 80 || queue > 35*ms {
				t.Errorf("%v, now %v Mbit/s, %v of buffer: %d%% filled, with %v of queue", b.rtt, b.mbit, b.buffer, share, queue)
			}
		}
	})
}

// Behind a long queue no ceiling is set, so only the rate holds the sender back.
func TestAGuessThatHasOverflowedAQueueIsDropped(t *testing.T) {
	const link = 1.25e6
	m := New(new(Uplink), 0, 180*ms)
	m.latest, m.rtt = rate{link, link}, 240*ms
	if m.Marked(300*ms, Packet{Sent: 60 * ms}); m.pace() > 1.5*link {
		t.Errorf("it goes on at %.1f times what got through", m.pace()/link)
	}
}
