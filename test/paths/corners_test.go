package paths

import (
	"testing"
	"time"
)

var (
	wifi    = Path{Mbit: 40, BackMbit: 40, RTT: 30 * ms, Buffer: 50 * ms, Jitter: 25 * ms, Loss: 0.005, Reorder: 0.01}
	policed = Path{Mbit: 20, BackMbit: 100, RTT: 30 * ms, Buffer: 50 * ms, Bucket: 100 * ms}
	bloated = Path{Mbit: 5, BackMbit: 100, RTT: 30 * ms, Buffer: time.Second}
)

// seeds runs a test on a path under several draws of its dice.
func seeds(p Path, test func(Path)) {
	for p.Seed = range 5 {
		test(p)
	}
}

func TestWiFi(t *testing.T) {
	seeds(wifi, func(p Path) {
		if saves, transfer := Saves(p, lockbox, 4<<10, 1<<20), Transfer(p, lockbox); saves > 1.25 || transfer > 1.2 {
			t.Errorf("%v: saves took %.2f times their floor, and a transfer %.2f", p, saves, transfer)
		}
	})
}

func TestPolicer(t *testing.T) {
	seeds(policed, func(p Path) {
		_, lost := Call(p, lockbox, 1, 1)
		theirs, ours := Crowd(p, lockbox, 3*time.Second)
		if transfer := Transfer(p, lockbox); lost > 1.5 || theirs < 35 || ours < 15 || transfer > 1.3 {
			t.Errorf("%v: a call lost %.1f%%, CUBIC had %.0f%% beside our %.0f%%, and a transfer took %.2f times its floor", p, lost, theirs, ours, transfer)
		}
	})
}

func TestSendersOnOneUplinkKeepItsQueueShort(t *testing.T) {
	seeds(bloated, func(p Path) {
		for _, senders := range [][2]int{{1, 1}, {1, 3}, {1, 7}, {2, 1}, {3, 1}, {2, 3}} {
			if delay, lost := Call(p, lockbox, senders[0], senders[1]); delay > 30 || lost > 0 {
				t.Errorf("%v, %d devices with %d members each: a call had %.0f ms more, and lost %.1f%%", p, senders[0], senders[1], delay, lost)
			}
		}
	})
}

// No spell of bad conditions may leave a state that good ones do not undo.
func TestRecoversFromAnyBadSpell(t *testing.T) {
	good := Path{Mbit: 20, BackMbit: 20, RTT: 10 * ms, Buffer: 30 * ms}
	for name, spoil := range map[string]func(*Path){
		"a trickle":       func(p *Path) { p.Mbit = 0.1 },
		"a tight policer": func(p *Path) { p.Mbit, p.Bucket = 0.2, 20*ms },
		"heavy loss":      func(p *Path) { p.Loss = 0.4 },
		"an outage":       func(p *Path) { p.Loss = 1 },
		"a long route":    func(p *Path) { p.RTT = 600 * ms },
		"wild jitter":     func(p *Path) { p.Jitter = 300 * ms },
	} {
		seeds(good, func(p Path) {
			n := start(p)
			f := n.connect(lockbox(0))
			f.push(endless)
			n.run(time.Duration(p.Seed) * time.Second)
			spoil(&n.Path)
			n.run(20 * time.Second)
			n.Path = p
			n.run(10 * time.Second)
			f.received = 0
			if n.run(5 * time.Second); n.share(f.received, 5*time.Second) < 85 {
				t.Errorf("%v: 10 s after %s, %.0f%% of the link is filled", p, name, n.share(f.received, 5*time.Second))
			}
		})
	}
}

func TestVerySlowLinks(t *testing.T) {
	for _, mbit := range []float64{0.1, 0.3, 1} {
		p := Path{Mbit: mbit, BackMbit: 1, RTT: 50 * ms, Buffer: 500 * ms}
		n := start(p)
		f := n.connect(lockbox(0))
		f.push(endless)
		n.run(20 * time.Second)
		f.received = 0
		if n.run(time.Minute); n.share(f.received, time.Minute) < 80 {
			t.Errorf("%v: %.0f%% is filled", p, n.share(f.received, time.Minute))
		}
	}
}

func TestNewPathStartsAtTheKnownRateAndLeavesIt(t *testing.T) {
	seeds(Path{Mbit: 4, BackMbit: 20, RTT: 30 * ms, Buffer: 20 * ms}, func(p Path) {
		n, device := start(p), lockbox(0)
		n.connect(device).saves(1, 500_000, 500_000, time.Second)
		const size = 90_000
		if floor, took := n.Floor(n.now, size), n.connect(device).save(size); took > floor*3/2 {
			t.Errorf("%v: a second peer's first save took %v, and its floor is %v", p, took, floor)
		}
		n.Mbit = 200
		f := n.connect(device)
		f.push(endless)
		n.run(time.Second)
		f.received = 0
		if n.run(time.Second); n.share(f.received, time.Second) < 85 {
			t.Errorf("%v: after a second, a faster peer's path is %.0f%% filled", p, n.share(f.received, time.Second))
		}
	})
}

// QUIC takes a packet that is overtaken for lost, and does not say when it was wrong.
func TestManyPacketsOvertakenOrLost(t *testing.T) {
	for _, faults := range [][2]float64{{0.1, 0}, {0.1, 0.02}, {0, 0.1}} {
		path := wifi
		path.Reorder, path.Loss = faults[0], faults[1]
		seeds(path, func(p Path) {
			if saves, transfer := Saves(p, lockbox, 4<<10, 1<<20), Transfer(p, lockbox); saves > 1.5 || transfer > 1.5 {
				t.Errorf("%v: saves took %.2f times their floor, and a transfer %.2f", p, saves, transfer)
			}
		})
	}
}

// A device that is downloading sends a trickle of requests, and their acknowledgements wait in its downlink.
func TestSaveAfterATrickleBesideADownload(t *testing.T) {
	const size = 150_000
	seeds(Path{Mbit: 30, BackMbit: 30, RTT: 40 * ms, Buffer: 50 * ms}, func(p Path) {
		for _, known := range []bool{false, true} {
			n := start(p)
			f := n.connect(lockbox(0))
			if known {
				f.saves(1, 500_000, 500_000, time.Second)
			}
			for i := range 100 {
				if i > 20 {
					n.backFree = n.now + time.Duration(n.dice.Int64N(int64(50*ms)))
				}
				f.push(payload)
				n.run(20 * ms)
			}
			for _, pause := range []time.Duration{0, time.Second} {
				n.run(pause)
				if floor, took := n.Floor(n.now, size), f.save(size); took > floor*3/2 {
					t.Errorf("%v, known %v: after %v a save took %v, and its floor is %v", p, known, pause, took, floor)
				}
			}
		}
	})
}

// The rate was measured while the link or the machine was busy, and no save lasts long enough to search for more.
func TestSavesLeaveARateFromABusyMoment(t *testing.T) {
	const size = 450_000
	seeds(Path{Mbit: 30, BackMbit: 100, RTT: 20 * ms, Buffer: 50 * ms, Jitter: 3 * ms}, func(p Path) {
		n := start(p)
		f := n.connect(lockbox(0))
		f.push(3_000_000)
		n.run(5 * time.Second)
		n.Mbit = 100
		for i, times := range []float64{1.7, 1.25, 1.25} {
			if floor, took := n.Floor(n.now, size), f.save(size); took.Seconds() > times*floor.Seconds() {
				t.Errorf("%v: save %d took %v, and its floor is %v", p, i, took, floor)
			}
			n.run(time.Second)
		}
	})
}

// A trial builds a queue, so it is not repeated once a save has met the limit.
func TestSavesOnASteadyPathKeepItsQueueShort(t *testing.T) {
	const size = 450_000
	seeds(Path{Mbit: 30, BackMbit: 30, RTT: 30 * ms, Buffer: 200 * ms}, func(p Path) {
		n := start(p)
		f := n.connect(lockbox(0))
		f.saves(4, size, size, time.Second)
		for range 10 {
			var queue time.Duration
			n.run(time.Second)
			n.at(n.now+p.RTT*3/2, func() { queue = n.free - n.now })
			if f.save(size); queue > 15*ms {
				t.Errorf("%v: a save had built a queue of %v", p, queue)
			}
		}
	})
}
