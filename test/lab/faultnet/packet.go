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

// longestQueue is how long a packet may wait for its turn before it is dropped.
const longestQueue = 50 * time.Millisecond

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

// resolve looks up a process's address once. Its machine may be given by name.
func (s *Switch) resolve(address string) (netip.AddrPort, error) {
	if known, ok := s.resolved.Load(address); ok {
		return known.(netip.AddrPort), nil
	} else if address == "" {
		return netip.AddrPort{}, errors.New("no process runs that party")
	}
	found, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	to := netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
	s.resolved.Store(address, to)
	return to, nil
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

func (h *Host) passes(peer Party) bool {
	return !h.sw.cut(h.party, peer) && h.sw.passesUDP(h.party, peer) && h.allowed(peer, true) && h.allowed(peer, false)
}

func (h *Host) sendPacket(data []byte, addr netip.AddrPort) {
	if h.frozen.Load() != nil && h.sw.asleep(h.party) {
		h.waitThaw() // or it would go on pinging all night
		return
	}
	peer, ok := ParseAddr(addr.String())
	to, err := h.sw.resolve(h.sw.Locate(peer))
	if !ok || err != nil || h.frozen.Load() != nil || !h.passes(peer) || h.upPackets.queue() > longestQueue {
		return
	}
	packet := append(must.Get(binary.Append(make([]byte, 0, preambleLen+len(data)), binary.BigEndian, preamble{h.party, peer})), data...)
	up, _ := h.caps()
	link := h.sw.link(h.party, peer)
	line, known := h.upLines.Load(link.RTT())
	if !known {
		line, _ = h.upLines.LoadOrStore(link.RTT(), new(wan.Line))
	}
	leaves := max(0, time.Until(h.upPackets.reserve(up.Transfer(len(data)+wan.Headers))))
	line.(*wan.Line).Up(wan.Shape{RTT: link.RTT() + 2*leaves, Loss: link.Loss, Jitter: link.Jitter()}, len(data)+wan.Headers, func(time.Time) {
		_, _ = h.sw.packets.WriteToUDPAddrPort(packet, to) // a failure is a lost packet
	})
}

func (c packetConn) arrive(from Party, data []byte) {
	_, down := c.host.caps()
	c.host.downLine.Down(down, len(data)+wan.Headers, time.Now(), func(time.Time) {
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
