package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/monotime"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/congestion"
)

// Lanes is a QUIC connection between a device and a hub, which is a byte stream for each lane. It has a
// Conn's congestion control and repair, and none of its framing. It is safe for concurrent use.
type Lanes struct {
	carrier *quicCarrier
	streams [lane.Count]laneStream
	// Peer is the key that the other end has proved.
	Peer [32]byte
}

// newLanes starts at what the last connection with that peer had found of the path.
func newLanes(conn *quic.Conn, uplink *congestion.Uplink, zero monotime.Time, down *Limit, known *paths) (*Lanes, error) {
	q, err := newQUICCarrier(conn, uplink, zero, down)
	if err != nil {
		return nil, err
	}
	l := &Lanes{carrier: q, Peer: peerKey(conn.ConnectionState().TLS)}
	for on := range lane.Count {
		l.streams[on] = laneStream{q, on, sync.OnceValues(func() (io.Reader, error) { return q.reader(on) })}
	}
	context.AfterFunc(conn.Context(), known.follow(l.Peer, conn.RemoteAddr(), q.control))
	return l, nil
}

// DialLanes connects to a hub's LaneServer, and resumes if it has a ticket from the key that it expects.
// The caller must still check the key. ctx covers the handshake only.
func (e *Endpoint) DialLanes(ctx context.Context, addr netip.AddrPort, host string, server [32]byte) (*Lanes, error) {
	conn, err := e.shakeHands(ctx, addr, host, server)
	if errors.Is(err, ErrStaleTicket) {
		conn, err = e.shakeHands(ctx, addr, host, server)
	}
	if refusal, ok := errors.AsType[*quic.TransportError](err); ok && refusal.ErrorCode == quic.ConnectionRefused {
		return nil, ErrRefused
	} else if err != nil {
		return nil, fmt.Errorf("QUIC handshake: %w", explain(err))
	}
	return newLanes(conn, &e.uplink, e.zero, e.down, &e.paths)
}

func (e *Endpoint) shakeHands(ctx context.Context, addr netip.AddrPort, host string, server [32]byte) (*quic.Conn, error) {
	cfg := config(e.key, ProtoDepot)
	cfg.ServerName = host
	use := e.tickets.offer(cfg, server)
	conn, err := e.transport.Dial(ctx, net.UDPAddrFromAddrPort(addr), cfg, lanesConfig(e.down))
	if refusal, ok := errors.AsType[*quic.TransportError](err); ok && refusal.ErrorCode.IsCryptoError() && use.taken != nil {
		return nil, use.forget()
	}
	return conn, err
}

// lanesConfig starts with the windows that a long path needs, since a waking may be over before they would have grown.
func lanesConfig(down *Limit) *quic.Config {
	cfg := quicConfig(down)
	cfg.InitialStreamReceiveWindow = uint64(down.within(credit))
	cfg.InitialConnectionReceiveWindow = cfg.InitialStreamReceiveWindow + uint64(down.within(MaxFrame))
	return cfg
}

// Lane returns one lane's bytes. Its reads must not overlap, and nor must its writes.
func (l *Lanes) Lane(on lane.Lane) io.ReadWriter { return &l.streams[on] }

// AwaitBulk returns once the peer has written to the bulk lane, or the connection has ended.
func (l *Lanes) AwaitBulk() error {
	_, err := l.streams[lane.Bulk].reader()
	return err
}

type laneStream struct {
	carrier *quicCarrier
	lane    lane.Lane
	reader  func() (io.Reader, error)
}

func (s *laneStream) Read(p []byte) (int, error) {
	r, err := s.reader()
	if err != nil {
		return 0, err
	}
	return r.Read(p)
}

func (s *laneStream) Write(p []byte) (int, error) {
	s.carrier.keepControl()
	if s.lane == lane.Urgent {
		s.carrier.press(len(p))
	}
	return s.carrier.out[s.lane].Write(p)
}

// Arrivals is a count that changes with every packet from the peer.
func (l *Lanes) Arrivals() uint64 { return l.carrier.arrivals() }

// Inflow is a count that grows while data comes, though a read may still wait for a lost packet. Heartbeats hardly change it.
func (l *Lanes) Inflow() uint64 { return l.carrier.ConnectionStats().BytesReceived / (4 * maxPacket) }

// Unanswered returns how long packets have been on their way with none acknowledged, and the recent round trip.
func (l *Lanes) Unanswered() (silence, rtt time.Duration) {
	return l.carrier.control.unanswered(), l.carrier.RTT()
}

// RTT returns the shortest round trip so far.
func (l *Lanes) RTT() time.Duration { return l.carrier.ConnectionStats().MinRTT }

// Reset ends both lanes. Once it returns, no unsent byte can leave.
func (l *Lanes) Reset() { l.carrier.reset() }
