// Package link carries frames between two keys: TLS 1.3 authenticated by
// Ed25519 key alone, length-prefixed frames, and the two-lane connection that
// devices sync over. It knows nothing of circles or files.
package link

import (
	"context"
	"net"
)

// A Network makes stream connections. Addresses are "host:port".
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
}

// TCP is the machine's own network, IPv4 and IPv6. It leaves TCP keep-alives
// off, because every protocol above it has heartbeats.
type TCP struct{}

// Dial connects to addr.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	d := net.Dialer{KeepAlive: -1}
	return d.DialContext(ctx, "tcp", addr)
}

// Listen accepts connections on addr.
func (TCP) Listen(addr string) (net.Listener, error) {
	c := net.ListenConfig{KeepAlive: -1}
	c.SetMultipathTCP(false) // multipath sockets ignore some of the options that Conn sets
	return c.Listen(context.Background(), "tcp", addr)
}

// Reset closes c and discards what it has not sent yet. It reaches the socket
// through any wrapper that has a NetConn or SetLinger method, as *tls.Conn has.
func Reset(c net.Conn) {
	if l, ok := unwrap[interface{ SetLinger(int) error }](c); ok {
		_ = l.SetLinger(0) // fails only if c is closed already
	}
	for { // a TLS Close would first try to write an alert, and could block
		w, ok := c.(wrapper)
		if _, lingers := c.(interface{ SetLinger(int) error }); !ok || lingers {
			break
		}
		c = w.NetConn()
	}
	_ = c.Close()
}

type wrapper interface{ NetConn() net.Conn }

// unwrap returns the outermost layer of c that is a T.
func unwrap[T any](c net.Conn) (T, bool) {
	for {
		t, ok := c.(T)
		w, wraps := c.(wrapper)
		if ok || !wraps {
			return t, ok
		}
		c = w.NetConn()
	}
}
