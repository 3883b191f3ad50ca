// Package link carries frames between two keys: TLS 1.3 and QUIC, authenticated by
// Ed25519 key alone, length-prefixed frames, and the two-lane connection that
// devices sync over. It knows nothing of circles or files.
package link

import (
	"context"
	"net"
	"net/netip"
	"syscall"
)

// A Network makes stream connections. Addresses are "host:port".
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
}

// TCP is the machine's own network, IPv4 and IPv6. It leaves TCP keep-alives
// off, because every protocol above it has heartbeats.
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
	return d.DialContext(ctx, "tcp", addr)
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
