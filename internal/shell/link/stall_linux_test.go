package link

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/test/wan"
)

// overKernels joins two network namespaces, and connects them by TCP or QUIC.
func overKernels(ctx context.Context, t *testing.T, quic bool) (n *wan.Net, a, b *end) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	n, err := wan.New(2, office)
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(n.Close)
	if !quic {
		var listener net.Listener
		var near net.Conn
		check(n.Hosts[1].Do(func() (err error) { listener, err = TCP{}.Listen(there.String()); return err }))
		defer listener.Close()
		check(n.Hosts[0].Do(func() (err error) { near, err = TCP{}.Dial(ctx, there.String()); return err }))
		far, err := listener.Accept()
		check(err)
		client, server := secure(t, near, far)
		return n, newEnd(t, client, nil, nil), newEnd(t, server, nil, nil)
	}
	var ends [2]*Endpoint
	pongs, accepted := make(chan Pong, 999), make(chan *Conn, 1)
	for i, h := range n.Hosts {
		var socket net.PacketConn
		check(h.Do(func() (err error) { socket, err = Internet{}.ListenPacket(h.IP + ":1"); return err }))
		ends[i] = NewEndpoint(socket, testKey(byte(i+1)), nil, nil)
		t.Cleanup(func() { _ = ends[i].Close() })
		go ends[i].Serve(ctx, func(p Pong) { pongs <- p }, func(c *Conn, _ [32]byte) { accepted <- c })
	}
	for ; len(pongs) == 0; time.Sleep(office.RTT) {
		ends[0].Ping(there)
	}
	near, _, err := ends[0].Dial(ctx, there)
	check(err)
	return n, serveEnd(t, near), serveEnd(t, <-accepted)
}

func narrowed(mtu int) wan.Shape { return wan.Shape{RTT: office.RTT, Mbit: office.Mbit, MTU: mtu} }

func crossBothWays(t *testing.T, a, b *end) {
	t.Helper()
	for from, to := range map[*end]*end{a: b, b: a} {
		from.push(lane.Urgent, make([]byte, 300_000))
		select {
		case <-to.got[lane.Urgent]:
		case <-time.After(time.Minute):
			t.Fatal("a frame is stuck")
		}
	}
}

func TestFramesPassWhenATunnelSilentlyLowersTheMTU(t *testing.T) {
	for name, quic := range map[string]bool{"TCP": false, "QUIC": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, a, b := overKernels(t.Context(), t, quic)
			for range 10 { // time enough to learn of larger packets
				crossBothWays(t, a, b)
			}
			n.Reshape(narrowed(1280))
			crossBothWays(t, a, b)
		})
	}
}

func TestTCPThatStallsIsReported(t *testing.T) {
	t.Parallel()
	n, a, _ := overKernels(t.Context(), t, false)
	changes := make(chan bool, 99)
	a.OnStall(func() { changes <- a.Stalled() })
	n.Reshape(narrowed(576))
	a.push(lane.Urgent, make([]byte, 20_000))
	select {
	case <-changes:
	case <-time.After(time.Minute):
	}
	if !a.Stalled() {
		t.Error("no stall was reported")
	}
}

func TestLeastPacketsPassTheNarrowestPath(t *testing.T) {
	t.Parallel()
	n, a, b := overKernels(WithLeastPackets(t.Context()), t, false)
	n.Reshape(narrowed(576))
	crossBothWays(t, a, b)
}

// hostNetwork dials from a namespace.
type hostNetwork struct {
	TCP
	do func(func() error) error
}

func (h hostNetwork) Dial(ctx context.Context, addr string) (c net.Conn, err error) {
	err = h.do(func() (err error) { c, err = h.TCP.Dial(ctx, addr); return err })
	return c, err
}

func TestAHandshakePassesAPathThatWasNarrowFromTheStart(t *testing.T) {
	t.Parallel()
	n, err := wan.New(2, narrowed(1200))
	if err != nil {
		t.Skip(err)
	}
	defer n.Close()
	var listener net.Listener
	must.Get(0, n.Hosts[1].Do(func() (err error) { listener, err = TCP{}.Listen(there.String()); return err }))
	defer listener.Close()
	go func() {
		for raw, err := listener.Accept(); err == nil; raw, err = listener.Accept() {
			defer raw.Close()
			go func() { _, _, _ = Server(t.Context(), raw, testKey(2), ProtoHub) }()
		}
	}()
	c, err := Reach(t.Context(), hostNetwork{do: n.Hosts[0].Do}, there.String(), func(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
		c, _, err := Client(ctx, raw, testKey(1), ProtoHub)
		return c, err
	})
	if err != nil {
		t.Fatal(err)
	}
	Reset(c)
}
