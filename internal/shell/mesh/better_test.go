package mesh

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"lockbox/test/wan"
)

// lanAddr is a node's address on a second network.
func (d *node) lanAddr() string { return strings.Replace(d.addr, "10.0.0.", "192.168.7.", 1) }

// onBoth returns one socket for a node's places on the world's two networks.
func (d *node) onBoth() net.PacketConn {
	far, near := d.w.udp.Listen(netip.MustParseAddrPort(d.addr)), d.w.lan.Listen(netip.MustParseAddrPort(d.lanAddr()))
	both := wan.NewSocket(netip.MustParseAddrPort(d.addr), func(data []byte, to netip.AddrPort) {
		way := far
		if strings.HasPrefix(to.String(), "192.") {
			way = near
		}
		_, _ = way.WriteTo(data, net.UDPAddrFromAddrPort(to))
	})
	for _, way := range []*wan.Socket{far, near} {
		context.AfterFunc(d.w.t.Context(), func() { _ = way.Close() })
		go func() {
			for {
				buf := make([]byte, 1500)
				n, from, err := way.ReadFrom(buf)
				if err != nil {
					return
				}
				both.Deliver(buf[:n], from.(*net.UDPAddr).AddrPort())
			}
		}()
	}
	return both
}

func TestSessionMovesToAMuchNearerAddress(t *testing.T) {
	for name, c := range map[string]struct {
		upAfter, limit, rtt time.Duration
		moves               bool
	}{
		"as the address appears": {0, time.Second, 4 * time.Millisecond, true},
		"once it works":          {5 * time.Second, tick + time.Second, 4 * time.Millisecond, true},
		"when a route changes":   {time.Hour, surveyPace + 2*tick, 4 * time.Millisecond, true},
		"not for a little":       {0, time.Hour, 3 * oneWay / 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world, d []*node) {
				upAt := time.Now().Add(time.Minute + c.upAfter)
				w.addUDP(2*oneWay, anything)
				w.lan = &wan.Memory{Passes: func([]byte, netip.AddrPort, netip.AddrPort) bool { return !time.Now().Before(upAt) }}
				w.lan.Reshape(wan.Shape{RTT: c.rtt})
				startAll(w, d)
				time.Sleep(time.Until(upAt) - c.upAfter)
				for i, n := range d {
					n.mesh.Introduce(d[1-i].id, []string{d[1-i].lanAddr()}, false)
				}
				time.Sleep(c.upAfter + c.limit)
				if p := d[0].mesh.Peers()[0]; (p.Addr == d[1].lanAddr()) != c.moves {
					t.Fatalf("%+v", p)
				}
				time.Sleep(10 * time.Minute)
				w.converse(time.Second, d[0], d[1])
				if sessions := locked(d[0], func() int { return len(d[0].sessions[d[1].id]) }); sessions > 4 {
					t.Errorf("%d sessions", sessions)
				}
			})
		})
	}
}
