package admin_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

// dying is a network on which the nearest hub is gone for good after some writes.
type dying struct {
	link.Network
	addr string
	left *atomic.Int32
}

type dyingConn struct {
	net.Conn
	left *atomic.Int32 // nil for a hub that lives
}

func (n dying) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	} else if addr != n.addr {
		return dyingConn{c, nil}, nil
	}
	return dyingConn{c, n.left}, nil
}

func (c dyingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.left == nil {
		time.Sleep(time.Millisecond)
	}
	return n, err
}

func (c dyingConn) Write(p []byte) (int, error) {
	if c.left != nil && c.left.Add(-1) < 0 {
		_ = c.Close()
	}
	return c.Conn.Write(p)
}

func errOf[T any](_ T, err error) error { return err }

func TestNoCommandDependsOnAHubThatDies(t *testing.T) {
	ctx := context.Background()
	for name, command := range map[string]func(*admin.Admin) error{
		"evict":          func(a *admin.Admin) error { return errOf(a.Evictor.Evict(ctx, "ann", "laptop")) },
		"evictions":      func(a *admin.Admin) error { return errOf(a.Evictor.Evictions(ctx, "")) },
		"devices":        func(a *admin.Admin) error { return errOf(a.Fleet.Devices(ctx, "ann")) },
		"audit":          func(a *admin.Admin) error { return errOf(a.Fleet.Audit(ctx)) },
		"offboard":       func(a *admin.Admin) error { return errOf(a.Staff.PreviewOffboarding(ctx, "ann")) },
		"locks":          func(a *admin.Admin) error { return errOf(a.Locking.Locks(ctx, "ann", "")) },
		"refill":         func(a *admin.Admin) error { return errOf(a.Operator.Refill(ctx)) },
		"restore-shares": func(a *admin.Admin) error { return errOf(a.Locking.RestoreShares(ctx)) },
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				o.Check(o.Admin.Locking.SetPolicy(ctx, org.UnlockHub))
				o.Circle("ann", "desktop", "laptop", "tablet")
				o.Evict("ann", "tablet")
				for writes := range int32(16) {
					cfg, left := o.Config(o.Home), new(atomic.Int32)
					left.Store(writes)
					cfg.Network = dying{cfg.Network, o.Hubs[0].Addr, left}
					a := o.Keep(admin.Open(cfg))
					if _, err := admin.SplitPartial(command(a)); err != nil {
						t.Errorf("with a death after %d writes: %v", writes, err)
					}
					o.Check(a.Close())
				}
			})
		})
	}
}
