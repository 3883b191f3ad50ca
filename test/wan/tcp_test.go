package wan

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The bounds are around what Linux takes over a Net: see journal/depot-transport.md.
func TestTCPIsAboutAsSlowAsTheKernels(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		size        int
		rtt         time.Duration
		loss        float64
		least, most time.Duration
	}{
		{4000, 150 * ms, 0, 150 * ms, 150 * ms},
		{66_000, 150 * ms, 0, 450 * ms, 450 * ms},
		{20_000_000, 30 * ms, 0.004, 20 * time.Second, 40 * time.Second},
		{20_000_000, 150 * ms, 0.004, 70 * time.Second, 140 * time.Second},
	} {
		var tcp TCP
		dice, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0)
		for range 2 { // The second follows a pause.
			acked := tcp.Send(now, test.size, test.rtt, func() bool { return dice.Float64() < test.loss }).Add(test.rtt / 2)
			if took := acked.Sub(now); took < test.least || took > test.most {
				t.Errorf("%+v took %v", test, took)
			} else {
				t.Logf("%+v took %v", test, took)
			}
			now = acked.Add(5 * time.Second)
		}
	}
}
