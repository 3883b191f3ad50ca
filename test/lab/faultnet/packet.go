package faultnet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/wan"
)

var preambleLen = binary.Size(preamble{})

// ServePackets hands the datagrams that arrive on a real socket to their parties,
// and sends theirs from it. Call it before any party listens.
func (s *Switch) ServePackets(socket *net.UDPConn) error {
	s.packets = socket
	go func() {
		buf := make([]byte, preambleLen+wan.MaxDatagram)
		for {
			n, err := socket.Read(buf)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			var ends preamble
			if _, err := binary.Decode(buf[:n], binary.BigEndian, &ends); err != nil {
				continue
			}
			if found, listening := s.sockets.Load(ends.To); listening {
				found.(packetConn).arrive(ends.From, bytes.Clone(buf[preambleLen:n]))
			}
		}
	}()
	return socket.SetReadBuffer(64 << 20) // the kernel grants what it may
}

// A packetConn is a party's UDP socket, behind a link that acts on packets.
type packetConn struct {
	*wan.Socket
	host *Host
}

// ListenPacket listens at the party's own address, whatever address is asked for.
func (h *Host) ListenPacket(string) (net.PacketConn, error) {
	c := packetConn{wan.NewSocket(h.party.addrPort(), h.sendPacket), h}
	h.sw.sockets.Store(h.party, c)
	return c, nil
}

// shape is the party's link. Only devices are capped.
func (h *Host) shape() wan.Shape {
	link := h.sw.Plan.Link
	if !h.party.IsDevice() {
		link.Mbit = 0
	}
	return wan.Shape{RTT: link.RTT(), Mbit: link.Mbit, Loss: link.Loss, Jitter: link.Jitter()}
}

func (h *Host) passes(peer Party) bool {
	return !h.sw.cut(h.party, peer) && h.allowed(peer, true) && h.allowed(peer, false)
}

func (h *Host) sendPacket(data []byte, addr netip.AddrPort) {
	peer, ok := ParseAddr(addr.String())
	to, err := netip.ParseAddrPort(h.sw.Locate(peer))
	if !ok || err != nil || h.frozen.Load() != nil || !h.passes(peer) {
		return
	}
	packet := append(must.Get(binary.Append(make([]byte, 0, preambleLen+len(data)), binary.BigEndian, preamble{h.party, peer})), data...)
	h.upLine.Up(h.shape(), len(data)+wan.Headers, func(time.Time) {
		_, _ = h.sw.packets.WriteToUDPAddrPort(packet, to) // a failure is a lost packet
	})
}

func (c packetConn) arrive(from Party, data []byte) {
	c.host.downLine.Down(c.host.shape(), len(data)+wan.Headers, time.Now(), func(time.Time) {
		if c.host.passes(from) {
			c.Deliver(data, from.addrPort())
		}
	})
}

func (c packetConn) ReadFrom(p []byte) (int, net.Addr, error) {
	defer c.host.waitThaw()
	return c.Socket.ReadFrom(p)
}

func (c packetConn) Close() error {
	c.host.sw.sockets.CompareAndDelete(c.host.party, c)
	return c.Socket.Close()
}

func (p Party) addrPort() netip.AddrPort { return p.Addr().(*net.TCPAddr).AddrPort() }
