package hubs

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

// BenchmarkOverload times evictions and one circle's saves at a hub that is asked for more deposits, bulk,
// relaying and handshakes than it has cores for. Run it with -benchtime 1x -args -hub.cores 1 -depot.circles 600.
func BenchmarkOverload(b *testing.B) {
	l := newDepotLoad(b, 1)
	l.pinned.Store(true)
	for _, devices := range l.circles {
		devices[0].Start(l.Context(), l)
		l.Cleanup(devices[0].Stop)
		l.awaitDevices(devices[:1], (*hubtest.Device).Connected)
	}
	var deposits, bulk, relayed, handshakes atomic.Int64
	var floods []func() error
	flood := func(count *atomic.Int64, step func() error) {
		floods = append(floods, func() error { count.Add(1); return step() })
	}
	// Evictions are in the first half of the circles.
	for i, devices := range l.circles[len(l.circles)/2+2:] {
		c := l.call(0, devices[0], i < 4)
		switch {
		case i < 4:
			flood(&bulk, func() error { s := c.NewSave(16, 62_500); defer c.Release(s); return c.Deposit(s) })
		case i < 36:
			flood(&handshakes, func() error {
				if c, err := callDepot(l, l.hubs[0], devices[0], false); err == nil { // The hub may shed it.
					_, _ = c.Listed()
					c.Close()
				}
				return nil
			})
		default:
			flood(&deposits, func() error { return depositMany(c) })
		}
	}
	near := l.relayStream(l.circles[0])
	block := make([]byte, 1_000_000)
	flood(&relayed, func() error { _, err := near.Write(block); return err })

	ctx, stop := context.WithCancel(l.Context())
	var work errgroup.Group
	for _, step := range floods {
		work.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step()
			}
			return err
		})
	}
	l.meanwhile("overload", func() { l.timed("overload", func() { time.Sleep(*depotTime) }) })
	for unit, n := range map[string]int64{
		"deposits/s": manyAtOnce * deposits.Load(), "bulk-MB/s": bulk.Load(), "relayed-MB/s": relayed.Load(), "handshakes/s": handshakes.Load(),
	} {
		l.report(float64(n)/depotTime.Seconds(), unit)
	}
	stop()
	l.check(work.Wait())
}

const manyAtOnce = 8

// depositMany repeats a new save, since to seal one costs the client as much as it costs the hub to take it.
func depositMany(c *parceltest.Caller) (err error) {
	s := c.NewSave(1, 4096)
	for range manyAtOnce {
		c.Send(s.Content[0], s.Frames()[0])
	}
	for i := 0; i < manyAtOnce && err == nil; i++ {
		_, err = c.Answer()
	}
	return err
}

// relayStream returns one between a circle's first two devices, whose far end discards what comes.
func (l *depotLoad) relayStream(devices []*hubtest.Device) (near io.WriteCloser) {
	devices[1].Start(l.Context(), l)
	l.Cleanup(devices[1].Stop)
	l.world.Eventually("a stream is relayed", func() (err error) {
		near, err = devices[0].DialRelay(l.Context(), devices[1].ID)
		return err
	})
	far := <-devices[1].Streams
	l.Cleanup(func() { _, _ = near.Close(), far.Close() })
	go func() { _, _ = io.Copy(io.Discard, far) }()
	return near
}
