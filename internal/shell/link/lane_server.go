package link

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/monotime"

	"lockbox/internal/rules/congestion"
)

// maxStrangers bounds the connections that have yet to show that they are a member's, and so the memory
// and the handshakes that anyone can ask of a hub. Whoever is turned away uses TCP, and waits in line there.
const maxStrangers = 128

// ErrRefused is what a dialler is told if Admit turns it away.
var ErrRefused = errors.New("the hub takes no more connections by UDP just now")

// A LaneServer is a hub's UDP port. It answers pings, so that devices behind a NAT can learn where
// they appear to be, and takes their datagrams and their Lanes.
type LaneServer struct {
	Key      ed25519.PrivateKey
	Datagram DatagramHandler
	// Admit is asked before any work is done for a new connection. Other new ones wait meanwhile.
	Admit func() bool
	// Accept serves a connection on a goroutine of its own, and calls known once the peer has proved to be a member.
	// The connection is reset when it returns, and when the server stops.
	Accept func(l *Lanes, known func())

	strangers atomic.Int32
	paths     paths
}

type knownKey struct{}

// Serve listens at addr until ctx ends. On a network without UDP it does nothing.
func (s *LaneServer) Serve(ctx context.Context, network Network, addr string) error {
	packets, ok := network.(PacketNetwork)
	if !ok {
		return nil
	}
	socket, err := packets.ListenPacket(addr)
	if err != nil {
		return err
	}
	defer socket.Close()
	transport := &quic.Transport{
		Conn: socket, StatelessResetKey: resetKey(s.Key), ConnContext: s.admit,
		// Forged addresses can take only half of the places.
		VerifySourceAddress: func(net.Addr) bool { return s.strangers.Load() >= maxStrangers/2 },
	}
	defer transport.Close()
	listener, err := transport.Listen(NewResumer(s.Key, ProtoDepot).cfg, lanesConfig(nil))
	if err != nil {
		return err
	}
	var work sync.WaitGroup
	defer work.Wait()
	work.Go(func() {
		read := func(b []byte) (int, net.Addr, error) { return transport.ReadNonQUICPacket(ctx, b) }
		_ = answerPings(read, transport.WriteTo, func(pingPacket) {}, s.Datagram) // it fails only at the end
	})
	for {
		conn, err := listener.Accept(ctx)
		if ctx.Err() != nil && err != nil {
			return nil
		} else if err != nil {
			return err
		}
		work.Go(func() { s.attend(ctx, conn) })
	}
}

// admit is called at the first packet of each connection.
func (s *LaneServer) admit(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	if s.strangers.Load() >= maxStrangers || !s.Admit() {
		return nil, ErrRefused
	}
	s.strangers.Add(1)
	known := sync.OnceFunc(func() { s.strangers.Add(-1) })
	context.AfterFunc(ctx, known)
	return context.WithValue(ctx, knownKey{}, known), nil
}

func (s *LaneServer) attend(ctx context.Context, conn *quic.Conn) {
	// A hub's own link is not what limits its paths, so they share no Uplink.
	l, err := newLanes(conn, new(congestion.Uplink), monotime.Now(), nil, &s.paths)
	if err != nil {
		return
	}
	defer l.Reset()
	defer context.AfterFunc(ctx, l.Reset)()
	s.Accept(l, conn.Context().Value(knownKey{}).(func()))
}
