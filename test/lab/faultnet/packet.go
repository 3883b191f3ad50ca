package faultnet

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"lockbox/test/wan"
)

// longestQueue is how long a packet may wait for its turn before it is dropped.
const longestQueue = 50 * time.Millisecond

// ServePackets hands the datagrams that arrive on a real socket to their parties,
// and sends theirs from it. Call it before any party listens.
func (s *Switch) ServePackets(socket *net.UDPConn) error {
	s.packets = socket
	go func() {
		buf := make([]byte, bundleLen)
		for {
			n, err := socket.Read(buf)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			now := time.Now()
			for a := range unbundle(bytes.Clone(buf[:n])) {
				if found, listening := s.sockets.Load(a.To); listening {
					found.(packetConn).arrive(a.From, a.data, now.Add(-a.late))
				}
			}
		}
	}()
	return socket.SetReadBuffer(64 << 20) // the kernel grants what it may
}

// courierTo looks up a process's address once. Its machine may be given by name.
func (s *Switch) courierTo(address string) (*courier, error) {
	if known, ok := s.couriers.Load(address); ok {
		return known.(*courier), nil
	} else if address == "" {
		return nil, errors.New("no process runs that party")
	}
	found, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	to := netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port())
	c, _ := s.couriers.LoadOrStore(address, newCourier(s.packets, to))
	return c.(*courier), nil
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
	peer, ok := partyAt(addr)
	to, err := h.sw.courierTo(h.sw.Locate(peer))
	if !ok || err != nil || h.frozen.Load() != nil || !h.passes(peer) || h.upPackets.queue() > longestQueue {
		return
	}
	up, _ := h.caps()
	link := h.sw.link(h.party, peer)
	left := h.upPackets.reserve(up.Transfer(len(data) + wan.Headers))
	due := h.inOrder(link.RTT(), left.Add((link.RTT()+rand.N(link.Jitter()+1))/2))
	if rand.Float64() >= link.Loss { // A lost one has taken its turn.
		to.post(preamble{h.party, peer}, data, due)
	}
}

// inOrder holds a packet back until the last one with the same round trip is due. Jitter so
// reorders nothing, and a near peer does not wait for a far one.
func (h *Host) inOrder(rtt time.Duration, due time.Time) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	if due.After(h.lastDue[rtt]) {
		h.lastDue[rtt] = due
	}
	return h.lastDue[rtt]
}

func (c packetConn) arrive(from Party, data []byte, at time.Time) {
	_, down := c.host.caps()
	c.host.downLine.Down(down, len(data)+wan.Headers, at, func(time.Time) {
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
