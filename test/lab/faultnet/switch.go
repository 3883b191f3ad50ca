package faultnet

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"lockbox/test/lab/plan"
)

// preambleWait bounds how long a silent connection is kept.
const preambleWait = time.Minute

// acceptPause gives a process that is out of descriptors time to close some.
const acceptPause = 100 * time.Millisecond

// Switch is one process's attachment to the network.
type Switch struct {
	Plan  *plan.Plan
	Clock *plan.Clock
	// Locate returns the real address of the process that runs a party, or "".
	Locate func(Party) string

	listeners sync.Map // Party to *listener
	sockets   sync.Map // Party to packetConn
	couriers  sync.Map // what Locate has returned, to *courier
	packets   *net.UDPConn
}

// Serve hands the connections that arrive on a real listener to their parties.
// It returns when that listener is closed.
func (s *Switch) Serve(socket net.Listener) error {
	for {
		raw, err := socket.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if errors.Is(err, syscall.EMFILE) {
			time.Sleep(acceptPause) // as the product's own listeners do
			continue
		} else if err != nil {
			return err
		}
		go s.deliver(raw)
	}
}

func (s *Switch) deliver(raw net.Conn) {
	var ends preamble
	err := errors.Join(raw.SetReadDeadline(time.Now().Add(preambleWait)),
		binary.Read(raw, binary.BigEndian, &ends), raw.SetReadDeadline(time.Time{}))
	found, listening := s.listeners.Load(ends.To)
	if err != nil || !listening || !found.(*listener).offer(raw, ends.From) {
		abort(raw)
	}
}

// DialDesk connects to the Desk of the process at a real address. It starts
// afresh every second, or the kernel's back-off would outlast a real partition
// and be timed as the product's.
func DialDesk(ctx context.Context, address string) (net.Conn, error) {
	for {
		attempt, cancel := context.WithTimeout(ctx, synRetry)
		conn, err := dialReal(attempt, address, preamble{Desk, Desk})
		cancel()
		if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || ctx.Err() != nil {
			return conn, err
		}
	}
}

func dialReal(ctx context.Context, address string, ends preamble) (net.Conn, error) {
	// Keep-alive probes would cross a partition, and cost a packet a socket.
	raw, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(raw, binary.BigEndian, ends); err != nil {
		abort(raw)
		return nil, err
	}
	return raw, nil
}

// abort closes a real socket and discards what it has not sent.
func abort(raw net.Conn) {
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if the socket is closed already
	}
	_ = raw.Close()
}

// listener is a party's listening socket.
type listener struct {
	host    *Host
	backlog chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func (l *listener) offer(raw net.Conn, from Party) bool {
	c := raw
	if l.host.party != Desk {
		adopted, err := l.host.adopt(raw, from, true)
		if err != nil {
			return false
		}
		c = adopted
	}
	select {
	case l.backlog <- c:
		return true
	case <-l.closed:
		_ = c.Close()
		return false
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() {
		l.host.sw.listeners.CompareAndDelete(l.host.party, l)
		close(l.closed)
	})
	return nil
}

func (l *listener) Addr() net.Addr { return l.host.party.Addr() }
