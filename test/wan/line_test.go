package wan

import (
	"sync/atomic"
	"testing"
	"time"

	"lockbox/test/bubble"
)

// burst sends count packets of 1,250 bytes from each sender to one receiver, and
// returns how many arrived, and when the last did.
func burst(s Shape, senders, count int) (int, time.Duration) {
	var down Line
	var got, last atomic.Int64
	start := time.Now()
	for range senders {
		var up Line
		for range count {
			up.Up(s, 1250, func(at time.Time) {
				down.Down(s, 1250, at, func(time.Time) { got.Add(1); last.Store(int64(time.Since(start))) })
			})
		}
	}
	time.Sleep(time.Minute)
	return int(got.Load()), time.Duration(last.Load())
}

func TestDelayRateAndQueue(t *testing.T) {
	shape := Shape{RTT: 30 * time.Millisecond, Mbit: 10} // a packet takes 1 ms
	for name, c := range map[string]struct{ senders, count, arrive, lastMillis int }{
		"one packet":                 {1, 1, 1, 16},
		"a burst that fits":          {1, 40, 40, 55},
		"the queue drops the rest":   {1, 100, 51, 66},
		"senders share the way in":   {2, 20, 40, 55},
		"whose queue is bounded too": {4, 40, 90, 105},
	} {
		bubble.Test(t, func(t *testing.T) {
			if got, last := burst(shape, c.senders, c.count); got != c.arrive || last != time.Duration(c.lastMillis)*time.Millisecond {
				t.Errorf("%s: %d packets arrived, the last after %v", name, got, last)
			}
		})
	}
}

func TestLoss(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		if got, _ := burst(Shape{Loss: 0.1}, 1, 20_000); got < 17_700 || got > 18_300 {
			t.Errorf("%d packets of 20,000 arrived", got)
		}
	})
}

func TestPolicerAndMTU(t *testing.T) {
	for shape, arrive := range map[Shape]int{{Policer: 10}: 101, {MTU: 1249}: 0, {MTU: 1250}: 500} {
		bubble.Test(t, func(t *testing.T) {
			if got, _ := burst(shape, 1, 500); got != arrive {
				t.Errorf("%+v: %d packets arrived", shape, got)
			}
		})
	}
}

func TestJitterKeepsTheOrderAndReorderDoesNot(t *testing.T) {
	for shape, overtakes := range map[Shape]bool{{Jitter: 20 * time.Millisecond}: false, {Reorder: 0.1}: true} {
		bubble.Test(t, func(t *testing.T) {
			var line Line
			arrived, start := make(chan int, 500), time.Now()
			var longest atomic.Int64
			for i := range cap(arrived) {
				sent := time.Now()
				line.Up(shape, 1250, func(time.Time) { longest.Store(max(longest.Load(), int64(time.Since(sent)))); arrived <- i })
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Until(start.Add(time.Minute)))
			overtaken := false
			for i := range cap(arrived) {
				overtaken = <-arrived != i || overtaken
			}
			if d := time.Duration(longest.Load()); overtaken != overtakes || d < 9*time.Millisecond || d > 10*time.Millisecond {
				t.Errorf("%+v: overtaken is %v, and the longest delay %v", shape, overtaken, d)
			}
		})
	}
}
