package wan

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Headers is what IPv4 and UDP add to a datagram.
	Headers = 28
	// MaxDatagram is the most that fits a packet.
	MaxDatagram = mtu - Headers
	// backlog is how many datagrams wait for their reader, as in a stock kernel.
	backlog = 180
)

// A Socket is a UDP socket in memory.
type Socket struct {
	addr netip.AddrPort
	send func(data []byte, to netip.AddrPort)

	mu      sync.Mutex
	changed sync.Cond
	queue   []datagram
	failure error // what a read returns just now
}

type datagram struct {
	from netip.AddrPort
	data []byte
}

// NewSocket returns a socket whose datagrams go to send, which must not keep them.
func NewSocket(addr netip.AddrPort, send func(data []byte, to netip.AddrPort)) *Socket {
	s := &Socket{addr: addr, send: send}
	s.changed.L = &s.mu
	return s
}

// Deliver gives the socket a datagram to keep.
func (s *Socket) Deliver(data []byte, from netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) < backlog {
		s.queue = append(s.queue, datagram{from, data})
		s.changed.Signal()
	}
}

// WriteTo never waits or fails. What is too large is lost.
func (s *Socket) WriteTo(p []byte, addr net.Addr) (int, error) {
	if to := addr.(*net.UDPAddr).AddrPort(); len(p) <= MaxDatagram {
		s.send(p, netip.AddrPortFrom(to.Addr().Unmap(), to.Port()))
	}
	return len(p), nil
}

// ReadFrom implements net.PacketConn.
func (s *Socket) ReadFrom(p []byte) (int, net.Addr, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) == 0 && s.failure == nil {
		s.queue = nil
		s.changed.Wait()
	}
	if s.failure != nil {
		return 0, nil, s.failure
	}
	d := s.queue[0]
	s.queue[0], s.queue = datagram{}, s.queue[1:]
	return copy(p, d.data), net.UDPAddrFromAddrPort(d.from), nil
}

func (s *Socket) fail(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !errors.Is(s.failure, net.ErrClosed) {
		s.failure = err
	}
	s.changed.Broadcast()
	return nil
}

// Close implements net.PacketConn.
func (s *Socket) Close() error { return s.fail(net.ErrClosed) }

// SetReadDeadline takes any deadline as one that has passed: QUIC sets one only
// to wake its reader.
func (s *Socket) SetReadDeadline(t time.Time) error {
	if t.IsZero() {
		return s.fail(nil)
	}
	return s.fail(os.ErrDeadlineExceeded)
}

// SetDeadline implements net.PacketConn.
func (s *Socket) SetDeadline(t time.Time) error { return s.SetReadDeadline(t) }

// SetWriteDeadline implements net.PacketConn.
func (*Socket) SetWriteDeadline(time.Time) error { return nil }

// LocalAddr implements net.PacketConn.
func (s *Socket) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(s.addr) }

// A Memory is a Net of Sockets, for tests on a made-up clock.
type Memory struct {
	// Passes, if set, is asked about each datagram as it is sent.
	Passes func(data []byte, from, to netip.AddrPort) bool

	shape    atomic.Pointer[Shape]
	own      sync.Map // netip.AddrPort to the Shape that it has instead
	stations sync.Map // netip.AddrPort to *station
}

type station struct {
	*Socket
	up, down Line
}

// Reshape sets the links, for the datagrams sent from now on.
func (m *Memory) Reshape(shape Shape) { m.shape.Store(&shape) }

// ReshapeAt gives one address a link that differs from the others.
func (m *Memory) ReshapeAt(addr netip.AddrPort, shape Shape) { m.own.Store(addr, shape) }

func (m *Memory) shapeAt(addr netip.AddrPort) Shape {
	if shape, ok := m.own.Load(addr); ok {
		return shape.(Shape)
	}
	return *m.shape.Load()
}

// Listen returns a socket, which replaces any other at addr.
func (m *Memory) Listen(addr netip.AddrPort) *Socket {
	from := &station{}
	from.Socket = NewSocket(addr, func(data []byte, there netip.AddrPort) {
		found, listening := m.stations.Load(there)
		if m.Passes != nil && !m.Passes(data, addr, there) || !listening {
			return
		}
		to, near, far, data := found.(*station), m.shapeAt(addr), m.shapeAt(there), bytes.Clone(data)
		from.up.Up(near, len(data)+Headers, func(arrived time.Time) {
			to.down.Down(far, len(data)+Headers, arrived, func(time.Time) { to.Deliver(data, addr) })
		})
	})
	m.stations.Store(addr, from)
	return from.Socket
}
