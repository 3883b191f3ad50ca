package hub_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/pace"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// A core does the work of many devices in the order in which it comes, on the fake clock.
type core struct {
	mu   sync.Mutex
	free time.Time
	used time.Duration
}

// work returns how long it has taken.
func (c *core) work(cost time.Duration) time.Duration {
	c.mu.Lock()
	c.free, c.used = clock.Latest(c.free, time.Now()).Add(cost), c.used+cost
	wait := time.Until(c.free)
	c.mu.Unlock()
	time.Sleep(wait)
	return wait
}

// onCore charges a core for each dial, and for the handshake that follows it.
type onCore struct {
	link.Network
	*core
}

const dialCost, handshakeCost = 60 * time.Millisecond, 120 * time.Millisecond

func (n onCore) Dial(ctx context.Context, addr string) (net.Conn, error) {
	n.work(dialCost)
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return &chargedConn{Conn: conn, charge: sync.OnceFunc(func() { n.work(handshakeCost) })}, nil
}

type chargedConn struct {
	net.Conn
	charge func()
}

func (c *chargedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.charge()
	}
	return n, err
}

// Each has a fourteenth of the CPU that it would have as one of 1,400 on a core.
func TestDevicesThatReturnTogetherOnOneCoreGetThrough(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		var devices []*hubtest.Device
		for i := range 100 {
			d := o.Circle(fmt.Sprint("user", i), "laptop")[0]
			o.Check(d.Flush(t.Context()))
			d.Stop()
			devices = append(devices, d)
		}
		var shared core
		for _, d := range devices {
			d.Gate = &pace.Gate{Lag: func() time.Duration { return shared.work(0) }}
			d.Start(t.Context(), onCore{o.Host(d.Name), &shared})
			t.Cleanup(d.Stop)
		}
		least := time.Duration(len(devices)) * (dialCost + handshakeCost)
		o.Pass(8 * least) // With no gates, hardly any would ever get through.
		alone := 0
		for _, d := range devices {
			if !d.Connected() {
				alone++
			}
		}
		shared.mu.Lock()
		defer shared.mu.Unlock()
		if alone > 0 || shared.used > 5*least {
			t.Errorf("%d devices have no hub, after %v of work where %v would do", alone, shared.used, least)
		}
	})
}
