package outside

import (
	"fmt"
	"math/rand/v2"
	"time"

	"lockbox/test/trace"
	"lockbox/test/wan"
)

// roughen gives a new machine a link that changes every few seconds until the run ends,
// audits included. That is no fault, so the judge allows nothing for it.
func (r *run) roughen(m *machine) {
	cable, rng := m.Cable(), rand.New(rand.NewPCG(r.Seed, uint64(2+len(r.all))))
	stop, stopped := make(chan struct{}), make(chan struct{})
	r.t.Cleanup(func() { close(stop); <-stopped })
	go func() {
		defer close(stopped)
		for {
			shape, own := drawLink(rng)
			cable.Reshape(shape)
			err := m.SetMTU(own)
			note(r, &r.trace.Links, trace.Link{At: r.now(), Node: m.Name, What: fmt.Sprintf("%+v, with an MTU of %d on the interface (%v)", shape, own, err)})
			select {
			case <-stop:
				return
			case <-time.After(time.Duration(rng.Int64N(int64(20 * r.Step)))):
			}
		}
	}()
}

// drawLink returns a link, and the MTU of the device's own interface. A VPN on the device
// lowers that, and one further along loses large packets without a word.
func drawLink(rng *rand.Rand) (shape wan.Shape, own int) {
	shape = wan.Shape{
		RTT:     pick(rng, []time.Duration{2, 10, 30}) * time.Millisecond,
		Jitter:  pick(rng, []time.Duration{0, 10, 40}) * time.Millisecond,
		Mbit:    pick(rng, []float64{30, 100, 300}),
		Loss:    pick(rng, []float64{0, 0.005, 0.02}),
		Reorder: pick(rng, []float64{0, 0, 0.01}),
		MTU:     pick(rng, []int{1500, 1500, 1420, 1280}),
	}
	return shape, pick(rng, []int{1500, shape.MTU})
}
