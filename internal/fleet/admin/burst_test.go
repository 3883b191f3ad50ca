package admin_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// A meteredNetwork counts the bytes that an admin reads.
type meteredNetwork struct {
	link.Network
	read *atomic.Int64
}

type meteredConn struct {
	net.Conn
	read *atomic.Int64
}

func (n meteredNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return meteredConn{c, n.read}, nil
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// costOfABurst returns the bytes that the hubs send for each of many single evictions.
func costOfABurst(t *testing.T, hubs int) (cost int64) {
	const users = 40
	hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
		var desks []*hubtest.Device
		for i := range users {
			d := o.Circle(fmt.Sprint("user", i), "desk", "phone", "laptop")
			d[1].Stop()
			d[2].Stop()
			desks = append(desks, d[0])
		}
		o.Pass(time.Second)
		cfg, read := o.Config(o.Home), &atomic.Int64{}
		cfg.Network = meteredNetwork{cfg.Network, read}
		a := o.Keep(admin.Open(cfg))
		must.Get(a.Colleagues.Admins(t.Context()))
		before := read.Load()
		var calls sync.WaitGroup
		for i := range users {
			calls.Go(func() {
				if e, err := a.Evictor.Evict(t.Context(), fmt.Sprint("user", i), "laptop"); err != nil || e.State == admin.Pending || e.Partial != nil {
					t.Errorf("eviction %d is %+v, %v", i, e, err)
				}
			})
		}
		calls.Wait()
		cost = (read.Load() - before) / users
		o.Pass(time.Second)
		for _, desk := range desks {
			if members := desk.Log().Members(); len(members) != 2 || members[0].Name == "laptop" || members[1].Name == "laptop" {
				t.Errorf("the members are %v", members)
			}
		}
	})
	return cost
}

func TestAnEvictionInABurstCostsLittleMoreWithManyHubs(t *testing.T) {
	var few, many int64
	t.Run("both", func(t *testing.T) {
		t.Run("3 hubs", func(t *testing.T) { few = costOfABurst(t, 3) })
		t.Run("16 hubs", func(t *testing.T) { many = costOfABurst(t, 16) })
	})
	t.Log(few, many)
	if many > 2*few {
		t.Errorf("each takes %d bytes from 3 hubs, and %d from 16", few, many)
	}
}
