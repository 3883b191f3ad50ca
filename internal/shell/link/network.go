// Package link carries frames between two keys: TLS 1.3 and QUIC, authenticated by
// Ed25519 key alone, length-prefixed frames, and the two-lane connection that
// devices sync over. It knows nothing of circles or files.
package link

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"
)

// A Network makes stream connections. Addresses are "host:port".
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
}

// TCP is the machine's own network, IPv4 and IPv6. It leaves TCP keep-alives
// off, because the protocols above it have heartbeats.
type TCP struct{}

// These segments fill the smallest packet that IPv6, and IPv4, lets a path demand.
const (
	usualSegment = 1220
	leastSegment = 536
)

type leastKey struct{}

// WithLeastPackets makes TCP's Dial use the smallest segments, for a path that has dropped larger ones.
func WithLeastPackets(ctx context.Context) context.Context {
	return context.WithValue(ctx, leastKey{}, true)
}

// Dial connects to addr, with packets that still fit when a VPN comes up.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	d := net.Dialer{KeepAlive: -1, Control: func(_, resolved string, socket syscall.RawConn) error {
		switch place, err := netip.ParseAddrPort(resolved); {
		case err == nil && place.Addr().IsLoopback():
			return nil
		case ctx.Value(leastKey{}) != nil:
			return limitSegments(socket, leastSegment)
		}
		return limitSegments(socket, usualSegment)
	}}
	conn, err := dialTCP(ctx, d, addr)
	if err == nil && ctx.Value(backlogKey{}) != nil {
		conn = withBacklog(conn)
	}
	return conn, err
}

// Listen accepts connections on addr.
func (TCP) Listen(addr string) (net.Listener, error) {
	c := net.ListenConfig{KeepAlive: -1}
	c.SetMultipathTCP(false) // multipath sockets ignore some of the options that Conn sets
	return c.Listen(context.Background(), "tcp", addr)
}

// A PacketNetwork also has UDP.
type PacketNetwork interface {
	Network
	ListenPacket(addr string) (net.PacketConn, error)
}

// Internet is all that the machine's network offers: TCP, UDP and a web proxy.
type Internet struct{ TCP }

// ListenPacket opens a UDP socket at addr.
func (Internet) ListenPacket(addr string) (net.PacketConn, error) {
	return net.ListenPacket("udp", addr)
}

// KeepAlive has the kernel end c about a minute after its other end has vanished. It is
// for a relay, which cannot add heartbeats to what it carries.
func KeepAlive(c net.Conn) {
	if tcp, ok := Bare(c).(interface {
		SetKeepAliveConfig(net.KeepAliveConfig) error
	}); ok {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second, Interval: 10 * time.Second, Count: 3}) // It fails only if c is closed.
	}
}

// Bare returns the connection under all of c's wrappers.
func Bare(c net.Conn) net.Conn {
	for {
		wrapper, ok := c.(interface{ NetConn() net.Conn })
		if !ok {
			return c
		}
		c = wrapper.NetConn()
	}
}

// Reset closes c and discards what it has not sent yet. It reaches the socket
// through any wrapper that has a NetConn or SetLinger method, as *tls.Conn has.
func Reset(c net.Conn) { _ = discardOnClose(c).Close() }

// discardOnClose returns the layer of c to close. That is never TLS, whose
// Close writes an alert and so can block.
func discardOnClose(c net.Conn) net.Conn {
	for {
		switch layer := c.(type) {
		case interface{ SetLinger(int) error }:
			_ = layer.SetLinger(0) // fails only if c is closed already
			return c
		case interface{ NetConn() net.Conn }:
			c = layer.NetConn()
		default:
			return c
		}
	}
}
