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
	"sync"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/monotime"
	"golang.org/x/time/rate"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/congestion"
)

// An Endpoint is a device's UDP socket. All its QUIC connections and its pings
// use that one port, so a way through a NAT that a ping has opened serves them too.
type Endpoint struct {
	socket    net.PacketConn
	transport *quic.Transport
	tls       *tls.Config
	config    *quic.Config
	uplink    congestion.Uplink
	zero      monotime.Time // of the uplink's clock
	up, down  *Limit
	pinger
}

// NewEndpoint takes over a socket, and speaks ProtoSync on it.
func NewEndpoint(socket net.PacketConn, key ed25519.PrivateKey, up, down *Limit) *Endpoint {
	// With the same key after a restart, a device can end its last run's connections.
	resets := quic.StatelessResetKey(must.Get(hkdf.Key(sha256.New, key.Seed(), nil, "lockbox quic reset 1", len(quic.StatelessResetKey{}))))
	// Beyond these, a dialler must show that it is at its address before it costs us anything.
	unproven := rate.NewLimiter(16, 64)
	e := &Endpoint{
		socket: socket, tls: config(key, ProtoSync), up: up, down: down, pinger: newPinger(), zero: monotime.Now(),
		transport: &quic.Transport{Conn: socket, StatelessResetKey: &resets, VerifySourceAddress: func(net.Addr) bool { return !unproven.Allow() }},
	}
	// A save must fit the first window. Under a limit, a larger one would only be a burst.
	first, most := uint64(down.within(MaxFrame)), uint64(down.within(2*credit))
	e.config = &quic.Config{
		InitialPacketSize: maxPacket, DisablePathMTUDiscovery: true,
		MaxIdleTimeout:             time.Minute,
		InitialStreamReceiveWindow: first, InitialConnectionReceiveWindow: first * uint64(lane.Count),
		MaxStreamReceiveWindow: most, MaxConnectionReceiveWindow: most * uint64(lane.Count),
		MaxIncomingStreams: -1, MaxIncomingUniStreams: int64(lane.Count),
		EnableDatagrams: true,
	}
	return e
}

// Dial follows a Pong from addr. It returns a connection, and the key that the other end proved it holds. The
// caller must call the connection's Serve or Reset. ctx covers the handshake only.
func (e *Endpoint) Dial(ctx context.Context, addr netip.AddrPort) (*Conn, [32]byte, error) {
	conn, err := e.transport.Dial(ctx, net.UDPAddrFromAddrPort(addr), e.tls, e.config)
	if err != nil {
		return nil, [32]byte{}, fmt.Errorf("QUIC handshake: %w", explain(err))
	}
	return e.adopt(conn)
}

// listenFor is how long after a ping handshakes are taken. For the rest of the
// time the port is deaf to QUIC, which also spares a listener's 170 kB.
const listenFor = 15 * time.Second

// Serve answers pings, and passes on pongs and incoming connections, until ctx
// ends. accept must call the connection's Serve or Reset, or see that they are.
func (e *Endpoint) Serve(ctx context.Context, pong func(Pong), accept func(*Conn, [32]byte)) {
	var (
		listening sync.WaitGroup
		deafen    *time.Timer
	)
	defer listening.Wait()
	read := func(b []byte) (int, net.Addr, error) { return e.transport.ReadNonQUICPacket(ctx, b) }
	answer := func(b []byte, to net.Addr) (int, error) {
		if deafen == nil || !deafen.Stop() {
			listening.Wait()
			listener, err := e.transport.Listen(e.tls, e.config)
			if err != nil {
				return 0, err
			}
			open, shut := context.WithCancel(ctx)
			deafen = time.AfterFunc(listenFor, shut)
			listening.Go(func() { e.acceptAll(open, listener, accept) })
		}
		deafen.Reset(listenFor)
		return e.transport.WriteTo(b, to)
	}
	_ = answerPings(read, answer, func(p echo) { // it fails only at the end
		if p.Nonce == e.nonce {
			pong(Pong{p.Target.addr(), p.Seen.addr(), time.Since(e.born) - time.Duration(p.Sent)})
		}
	})
}

func (e *Endpoint) acceptAll(ctx context.Context, listener *quic.Listener, accept func(*Conn, [32]byte)) {
	defer listener.Close()
	for {
		conn, err := listener.Accept(ctx)
		if err != nil {
			return
		}
		if c, peer, err := e.adopt(conn); err == nil {
			accept(c, peer)
		}
	}
}

// Close ends every connection, and closes the socket.
func (e *Endpoint) Close() error { return errors.Join(e.transport.Close(), e.socket.Close()) }
