package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

// An echo is a ping, or with Seen filled in, its answer. Both have one size, so
// a forged ping gains its sender nothing. Its first byte tells it from QUIC.
type echo struct {
	Mark         [4]byte
	Nonce        uint64
	Sent         int64
	Target, Seen place
}

var pingMark, pongMark = [4]byte{0, 'l', 'b', 1}, [4]byte{0, 'l', 'b', 2}

type place struct {
	IP   [16]byte
	Port uint16
}

func placeOf(a netip.AddrPort) place { return place{a.Addr().As16(), a.Port()} }

func (p place) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(p.IP).Unmap(), p.Port)
}

func (e echo) marshal() []byte {
	var b bytes.Buffer
	_ = binary.Write(&b, binary.BigEndian, e) // a Buffer takes every write
	return b.Bytes()
}

// answerPings reads until it fails. It answers pings, and passes pongs on.
func answerPings(read func([]byte) (int, net.Addr, error), write func([]byte, net.Addr) (int, error), pong func(echo)) error {
	buf := make([]byte, binary.Size(echo{}))
	for {
		n, from, err := read(buf)
		if err != nil {
			return err
		}
		var e echo
		sender, isUDP := from.(*net.UDPAddr)
		if _, err := binary.Decode(buf[:n], binary.BigEndian, &e); err != nil || !isUDP {
			continue
		}
		switch e.Mark {
		case pingMark:
			e.Mark, e.Seen = pongMark, placeOf(sender.AddrPort())
			_, _ = write(e.marshal(), from) // a failure is a lost packet
		case pongMark:
			pong(e)
		}
	}
}

// Reflect answers pings at addr until ctx ends, so that devices behind a NAT can
// learn where they appear to be. On a network without UDP it does nothing.
func Reflect(ctx context.Context, network Network, addr string) error {
	packets, ok := network.(PacketNetwork)
	if !ok {
		return nil
	}
	socket, err := packets.ListenPacket(addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	for !errors.Is(err, net.ErrClosed) { // Windows fails a read for an oversized packet
		err = answerPings(socket.ReadFrom, socket.WriteTo, func(echo) {})
	}
	return nil
}

type pinger struct {
	nonce uint64
	born  time.Time
}

func newPinger() pinger { return pinger{rand.Uint64(), time.Now()} }

// A Pong says that UDP passes to an address and back. It is not authenticated.
type Pong struct {
	From netip.AddrPort // what was pinged
	Seen netip.AddrPort // where the ping appeared to come from
	RTT  time.Duration
}

// Ping sends one ping. An answer comes through Serve.
func (e *Endpoint) Ping(addr netip.AddrPort) {
	ping := echo{Mark: pingMark, Nonce: e.nonce, Sent: int64(time.Since(e.born)), Target: placeOf(addr)}
	_, _ = e.transport.WriteTo(ping.marshal(), net.UDPAddrFromAddrPort(addr)) // a failure is a lost packet
}
