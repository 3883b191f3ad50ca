package link

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A pingPacket is a ping, or with Seen filled in, its answer. Both have one size, so
// a forged ping gains its sender nothing. Its first byte tells it from QUIC.
type pingPacket struct {
	Mark         [4]byte
	Nonce        uint64
	Sent         int64
	Target, Seen place
}

var pingMark, pongMark = [4]byte{0, 'l', 'b', 1}, [4]byte{0, 'l', 'b', 2}

// datagramMark starts a datagram whose other bytes are the caller's.
var datagramMark = []byte{0, 'l', 'b', 3}

const maxDatagram = 1200

type place struct {
	IP   [16]byte
	Port uint16
}

func placeOf(a netip.AddrPort) place { return place{a.Addr().As16(), a.Port()} }

func (p place) addr() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(p.IP).Unmap(), p.Port)
}

func (e pingPacket) marshal() []byte {
	b := append(make([]byte, 0, 64), e.Mark[:]...)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, e.Nonce), uint64(e.Sent))
	for _, p := range [...]place{e.Target, e.Seen} {
		b = binary.BigEndian.AppendUint16(append(b, p.IP[:]...), p.Port)
	}
	return b
}

// answerPings reads until it fails. It answers pings, and passes on pongs and other datagrams.
func answerPings(read func([]byte) (int, net.Addr, error), write func([]byte, net.Addr) (int, error), pong func(pingPacket), other DatagramHandler) error {
	buf := make([]byte, maxDatagram)
	for {
		n, from, err := read(buf)
		if err != nil {
			return err
		}
		if datagram, ok := bytes.CutPrefix(buf[:n], datagramMark); ok {
			other(datagram, func(b []byte) { _, _ = write(slices.Concat(datagramMark, b), from) }) // a failure is a lost packet
			continue
		}
		var e pingPacket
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

// A DatagramHandler takes what Endpoint.Send has sent. It must neither block nor keep
// the bytes, and may call reply later.
type DatagramHandler func(datagram []byte, reply func([]byte))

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

// Send sends a server one datagram, of at most 1,196 bytes.
func (e *Endpoint) Send(addr netip.AddrPort, datagram []byte) {
	_, _ = e.transport.WriteTo(slices.Concat(datagramMark, datagram), net.UDPAddrFromAddrPort(addr)) // a failure is a lost packet
}

// Ping sends one ping. An answer comes through Serve.
func (e *Endpoint) Ping(addr netip.AddrPort) {
	ping := pingPacket{Mark: pingMark, Nonce: e.nonce, Sent: int64(time.Since(e.born)), Target: placeOf(addr)}
	_, _ = e.transport.WriteTo(ping.marshal(), net.UDPAddrFromAddrPort(addr)) // a failure is a lost packet
}
