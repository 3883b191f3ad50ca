package admin_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/link"
	"lockbox/test/hubtest"
)

func TestAnAdminsOwnEvictionGoesBeforeTheCopies(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, sam := o.Circle("ann", "desk", "lost"), addAdmin(t, o, "sam")
		d[0].Stop()
		d[1].Stop()
		o.Evict("ann", "lost")
		stampLedger(o)
		for i := range 3 {
			user := fmt.Sprint("user", i)
			o.Circle(user, "pc")[0].Stop()
			o.Pass(2 * time.Second)
			must.Get(sam.Evictor.Evict(t.Context(), user, "pc"))
		}
		o.Pass(2 * time.Second)
		must.Get(o.Admin.Operator.Refill(t.Context()))
		o.Check(sam.Close())
		wantEvictionSentFirst(t, o, d[0], d[1])
	})
}

func TestARevokedAdminsEvictionGoesBeforeOlderOnes(t *testing.T) {
	for _, copied := range []bool{false, true} {
		t.Run(fmt.Sprint("copied before: ", copied), func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				d, sam := o.Circle("ann", "desk", "lost"), addAdmin(t, o, "sam")
				d[0].Stop()
				d[1].Stop()
				for i := range 3 {
					user := fmt.Sprint("user", i)
					o.Circle(user, "pc")[0].Stop()
					o.Evict(user, "pc")
				}
				stampLedger(o)
				o.Pass(2 * time.Second)
				must.Get(sam.Evictor.Evict(t.Context(), "ann", "lost"))
				o.Check(sam.Close())
				if copied {
					must.Get(o.Admin.Operator.Refill(t.Context()))
				}
				o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
				wantEvictionSentFirst(t, o, d[0], d[1])
			})
		})
	}
}

// stampLedger dates the root home's entries now. Files are stamped by the real clock, and records by the fake one.
func stampLedger(o *hubtest.Org) {
	for _, name := range must.Get(filepath.Glob(filepath.Join(o.Home, "ledger", "*"))) {
		o.Check(os.Chtimes(name, time.Time{}, time.Now()))
	}
}

// wantEvictionSentFirst empties the hub, and lets the root home send it one entry.
func wantEvictionSentFirst(t *testing.T, o *hubtest.Org, member, evicted *hubtest.Device) {
	t.Helper()
	o.Check(o.Admin.Close())
	o.Limits.AdminPerMinute = 1
	o.Hubs[0].Stop()
	o.Hubs[0].Empty()
	o.Hubs[0].Start()
	o.Pass(5 * time.Second)
	o.Keep(admin.Open(o.Config(o.Home))).Fleet.Health(t.Context())
	if o.Start(member); member.Log().Live(evicted.ID) {
		t.Fatal("the eviction still waits")
	}
}

// A tappedNetwork calls a function before each write to a connection that it has dialled.
type tappedNetwork struct {
	link.Network
	tap func(net.Conn)
}

func (n tappedNetwork) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return tappedConn{conn, n.tap}, nil
}

type tappedConn struct {
	net.Conn
	tap func(net.Conn)
}

func (c tappedConn) Write(p []byte) (int, error) {
	c.tap(c.Conn)
	return c.Conn.Write(p)
}

func TestARefillThatSucceedsHasCopiedTheEvictions(t *testing.T) {
	for name, fault := range map[string]func(net.Conn, context.CancelFunc){
		"link drops":  func(conn net.Conn, _ context.CancelFunc) { _ = conn.Close() },
		"interrupted": func(conn net.Conn, cancel context.CancelFunc) { cancel(); _ = conn.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				o.Circle("ann", "desk", "lost")
				backup := t.TempDir()
				o.Check(os.CopyFS(backup, os.DirFS(o.Home)))
				o.Evict("ann", "lost")
				for at, struck := int32(1), true; struck; at++ {
					var writes atomic.Int32
					ctx, cancel := context.WithCancel(t.Context())
					cfg := o.Config(t.TempDir())
					o.Check(os.CopyFS(cfg.Home, os.DirFS(backup)))
					cfg.Network = tappedNetwork{cfg.Network, func(conn net.Conn) {
						if writes.Add(1) == at {
							fault(conn, cancel)
						}
					}}
					a := o.Keep(admin.Open(cfg))
					_, err := a.Operator.Refill(ctx)
					cancel()
					o.Check(a.Close())
					if struck = writes.Load() >= at; !struck {
						o.Check(err)
					}
					if err == nil && len(must.Get(filepath.Glob(filepath.Join(cfg.Home, "ledger", "*-*")))) == 0 {
						t.Fatalf("after a fault at write %d, it succeeded with an empty ledger", at)
					}
				}
			})
		})
	}
}
