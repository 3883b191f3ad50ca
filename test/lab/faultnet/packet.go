package faultnet

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"lockbox/test/wan"
)

const (
	// headers is what IPv4 and UDP add to a datagram.
	headers = 28
	mtu     = 1500
	// backlog is how many datagrams wait for their reader, as in a stock kernel.
	backlog = 180
)

var preambleLen = binary.Size(preamble{})

// ServePackets hands the datagrams that arrive on a real socket to their parties,
// and sends theirs from it. Call it before any party listens.
func (s *Switch) ServePackets(socket *net.UDPConn) error {
	s.packets = socket
	go func() {
		buf := make([]byte, preambleLen+mtu)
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
				found.(*packetConn).arrive(ends.From, append([]byte(nil), buf[preambleLen:n]...))
			}
		}
	}()
	return socket.SetReadBuffer(64 << 20) // the kernel grants what it may
}

// A packetConn is a party's UDP socket, behind a link that acts on packets.
type packetConn struct {
	host *Host

	mu      sync.Mutex
	changed sync.Cond
	queue   []datagram
	failure error // what a read returns just now
}

type datagram struct {
	from Party
	data []byte
}

// ListenPacket listens at the party's own address, whatever address is asked for.
func (h *Host) ListenPacket(string) (net.PacketConn, error) {
	c := &packetConn{host: h}
	c.changed.L = &c.mu
	h.sw.sockets.Store(h.party, c)
	return c, nil
}

// shape is the party's link. Only devices are capped.
func (h *Host) shape() wan.Shape {
	link := h.sw.Plan.Link
	if !h.party.IsDevice() {
		link.Mbit = 0
	}
	return wan.Shape{RTT: link.RTT(), Mbit: link.Mbit, Loss: link.Loss}
}

func (h *Host) passes(peer Party) bool {
	return !h.sw.cut(h.party, peer) && h.allowed(peer, true) && h.allowed(peer, false)
}

func (c *packetConn) WriteTo(p []byte, addr net.Addr) (int, error) {
	h := c.host
	peer, ok := ParseAddr(addr.String())
	to, err := netip.ParseAddrPort(h.sw.Locate(peer))
	if !ok || err != nil || len(p)+headers > mtu || h.frozen.Load() != nil || !h.passes(peer) {
		return len(p), nil
	}
	data, err := binary.Append(make([]byte, 0, preambleLen+len(p)), binary.BigEndian, preamble{h.party, peer})
	data = append(data, p...)
	h.upLine.Up(h.shape(), len(p)+headers, func(time.Time) {
		_, _ = h.sw.packets.WriteToUDPAddrPort(data, to) // a failure is a lost packet
	})
	return len(p), err
}

func (c *packetConn) arrive(from Party, data []byte) {
	c.host.downLine.Down(c.host.shape(), len(data)+headers, time.Now(), func(time.Time) {
		passes := c.host.passes(from)
		c.mu.Lock()
		defer c.mu.Unlock()
		if passes && len(c.queue) < backlog {
			c.queue = append(c.queue, datagram{from, data})
			c.changed.Signal()
		}
	})
}

func (c *packetConn) ReadFrom(p []byte) (int, net.Addr, error) {
	defer c.host.waitThaw()
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.queue) == 0 && c.failure == nil {
		c.queue = nil
		c.changed.Wait()
	}
	if c.failure != nil {
		return 0, nil, c.failure
	}
	d := c.queue[0]
	c.queue[0], c.queue = datagram{}, c.queue[1:]
	return copy(p, d.data), d.from.udpAddr(), nil
}

func (c *packetConn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !errors.Is(c.failure, net.ErrClosed) {
		c.failure = err
	}
	c.changed.Broadcast()
}

func (c *packetConn) Close() error {
	c.host.sw.sockets.CompareAndDelete(c.host.party, c)
	c.fail(net.ErrClosed)
	return nil
}

// SetReadDeadline takes any deadline as one that has passed: QUIC sets one only
// to wake its reader.
func (c *packetConn) SetReadDeadline(t time.Time) error {
	if t.IsZero() {
		c.fail(nil)
	} else {
		c.fail(os.ErrDeadlineExceeded)
	}
	return nil
}

func (c *packetConn) SetDeadline(t time.Time) error  { return c.SetReadDeadline(t) }
func (*packetConn) SetWriteDeadline(time.Time) error { return nil } // a write never waits
func (c *packetConn) LocalAddr() net.Addr            { return c.host.party.udpAddr() }

func (p Party) udpAddr() net.Addr {
	return net.UDPAddrFromAddrPort(p.Addr().(*net.TCPAddr).AddrPort())
}
