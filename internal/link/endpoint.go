package link

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/apernet/quic-go"
	"golang.org/x/time/rate"

	"lockbox/internal/congestion"
	"lockbox/internal/lane"
	"lockbox/internal/must"
)

// An Endpoint is a device's UDP socket. All its QUIC connections and its pings
// use that one port, so a way through a NAT that a ping has opened serves them too.
type Endpoint struct {
	socket    net.PacketConn
	transport *quic.Transport
	listener  *quic.Listener
	tls       *tls.Config
	config    *quic.Config
	uplink    congestion.Uplink
	up, down  *Limit
	pinger
}

// NewEndpoint takes over a socket, and speaks ProtoSync on it.
func NewEndpoint(socket net.PacketConn, key ed25519.PrivateKey, up, down *Limit) (*Endpoint, error) {
	// With the same key after a restart, a device can end its last run's connections.
	resets := quic.StatelessResetKey(must.Get(hkdf.Key(sha256.New, key.Seed(), nil, "lockbox quic reset 1", len(quic.StatelessResetKey{}))))
	// Beyond these, a dialler must show that it is at its address before it costs us anything.
	unproven := rate.NewLimiter(16, 64)
	e := &Endpoint{
		socket: socket, tls: config(key, ProtoSync), up: up, down: down, pinger: newPinger(),
		transport: &quic.Transport{Conn: socket, StatelessResetKey: &resets, VerifySourceAddress: func(net.Addr) bool { return !unproven.Allow() }},
	}
	// A save must fit the first window. Under a limit, a larger one would only be a burst.
	first, most := uint64(down.within(MaxFrame)), uint64(down.within(2*credit))
	e.config = &quic.Config{
		InitialPacketSize:          1200, // fits any tunnel; QUIC finds out what more would
		MaxIdleTimeout:             time.Minute,
		InitialStreamReceiveWindow: first, InitialConnectionReceiveWindow: first * uint64(lane.Count),
		MaxStreamReceiveWindow: most, MaxConnectionReceiveWindow: most * uint64(lane.Count),
		MaxIncomingStreams: -1, MaxIncomingUniStreams: int64(lane.Count),
		EnableDatagrams: true,
	}
	var err error
	if e.listener, err = e.transport.Listen(e.tls, e.config); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return e, nil
}

// Dial returns a connection, and the key that the other end proved it holds. The
// caller must call the connection's Serve or Reset. ctx covers the handshake only.
func (e *Endpoint) Dial(ctx context.Context, addr netip.AddrPort) (*Conn, [32]byte, error) {
	conn, err := e.transport.Dial(ctx, net.UDPAddrFromAddrPort(addr), e.tls, e.config)
	if err != nil {
		return nil, [32]byte{}, fmt.Errorf("QUIC handshake: %w", explain(err))
	}
	return e.adopt(conn)
}

// Accept is the other side of Dial. It fails only if ctx has ended or the Endpoint is closed.
func (e *Endpoint) Accept(ctx context.Context) (*Conn, [32]byte, error) {
	for {
		conn, err := e.listener.Accept(ctx)
		if err != nil {
			return nil, [32]byte{}, err
		}
		if c, peer, err := e.adopt(conn); err == nil {
			return c, peer, nil
		}
	}
}

// Close ends every connection, and closes the socket.
func (e *Endpoint) Close() error { return errors.Join(e.transport.Close(), e.socket.Close()) }
