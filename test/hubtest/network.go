package hubtest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/shell/link"
)

// window is how many writes a connection holds in flight, each way.
const window = 32

// Network is an in-memory network of named hosts, which works on the fake
// clock of testing/synctest.
type Network struct {
	ctx context.Context

	mu        sync.Mutex
	listeners map[string]*listener
	frozen    map[string]bool
	cut       map[[2]string]bool
	trips     map[[2]string]time.Duration
	changed   chan struct{}
	// The connections that were made between these times carry nothing.
	lostFrom, lostTo time.Time
}

// NewNetwork returns a network whose goroutines end with ctx.
func NewNetwork(ctx context.Context) *Network {
	return &Network{
		ctx: ctx, listeners: map[string]*listener{}, frozen: map[string]bool{}, cut: map[[2]string]bool{},
		trips: map[[2]string]time.Duration{}, changed: make(chan struct{}),
	}
}

// Distance sets the round trip between two hosts.
func (n *Network) Distance(a, b string, trip time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trips[[2]string{a, b}], n.trips[[2]string{b, a}] = trip, trip
}

func (n *Network) trip(a, b string) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.trips[[2]string{a, b}]
}

// Cut silently holds up all traffic between a host and some others, or
// everyone if none is named.
func (n *Network) Cut(host string, others ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if others == nil {
		others = []string{""}
	}
	for _, other := range others {
		n.cut[[2]string{host, other}] = true
	}
}

// Freeze is Cut for a host whose kernel still accepts connections.
func (n *Network) Freeze(host string) {
	n.Cut(host)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frozen[host] = true
}

// Forget silently drops all that is sent on the connections made since some time, as a firewall
// does that has lost their state.
func (n *Network) Forget(since time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lostFrom, n.lostTo = since, time.Now()
}

// Heal undoes every Cut and Freeze.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	clear(n.frozen)
	close(n.changed)
	n.changed = make(chan struct{})
}

// apart returns nil if two hosts reach each other, and otherwise a channel
// that closes at the next heal.
func (n *Network) apart(a, b string) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cut[[2]string{a, b}] || n.cut[[2]string{b, a}] || n.cut[[2]string{a}] || n.cut[[2]string{b}] {
		return n.changed
	}
	return nil
}

// Host returns the network as one host sees it.
func (n *Network) Host(name string) link.Network { return host{n, name} }

type host struct {
	*Network
	name string
}

type listener struct {
	conns  chan net.Conn
	closed context.Context
	close  context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.close(); return nil }
func (l *listener) Addr() net.Addr { return &net.TCPAddr{} }

func (h host) Listen(addr string) (net.Listener, error) {
	_, port, err := net.SplitHostPort(addr)
	l := &listener{conns: make(chan net.Conn)}
	l.closed, l.close = context.WithCancel(context.Background())
	h.mu.Lock()
	defer h.mu.Unlock()
	h.listeners[net.JoinHostPort(h.name, port)] = l
	return l, err
}

func (h host) Dial(ctx context.Context, addr string) (net.Conn, error) {
	to, _, _ := net.SplitHostPort(addr)
	h.mu.Lock()
	l, frozen := h.listeners[addr], h.frozen[to]
	h.mu.Unlock()
	if h.apart(h.name, to) != nil && !frozen { // The first packet is lost for good.
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if trip := h.trip(h.name, to); trip > 0 && !pace.Sleep(ctx, trip) {
		return nil, ctx.Err()
	}
	refused := fmt.Errorf("dial %s: %w", addr, syscall.ECONNREFUSED)
	if l == nil {
		return nil, refused
	}
	born := time.Now()
	lost := func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return !born.Before(h.lostFrom) && born.Before(h.lostTo)
	}
	client, near := net.Pipe()
	server, far := net.Pipe()
	select {
	case l.conns <- accepted{server, h.ctx, lost}:
	case <-l.closed.Done():
		return nil, refused
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	go h.carry(to, far, near, lost)
	go h.carry(to, near, far, lost)
	return client, nil
}

// accepted is a server's end of a connection.
type accepted struct {
	net.Conn
	ctx  context.Context
	lost func() bool
}

// SetKeepAliveConfig ends the connection once the probes have run out, if the network has forgotten it.
func (c accepted) SetKeepAliveConfig(probes net.KeepAliveConfig) error {
	go func() {
		for probes.Enable && pace.Sleep(c.ctx, probes.Idle+time.Duration(probes.Count)*probes.Interval) {
			if c.lost() {
				_ = c.Close()
			}
		}
	}()
	return nil
}

// carry moves bytes one way, and then the end of the stream.
func (h host) carry(to string, dst, src net.Conn, lost func() bool) {
	defer dst.Close()
	type write struct {
		data []byte
		due  time.Time
	}
	flight := make(chan write, window)
	go func() {
		defer close(flight)
		for buf := make([]byte, 32<<10); ; {
			n, err := src.Read(buf)
			if err != nil {
				return
			}
			flight <- write{bytes.Clone(buf[:n]), time.Now().Add(h.trip(h.name, to) / 2)}
		}
	}()
	for open := true; open; {
		var w write
		if w, open = <-flight; time.Until(w.due) > 0 {
			pace.Sleep(h.ctx, time.Until(w.due))
		}
		for healed := h.apart(h.name, to); healed != nil && h.ctx.Err() == nil; healed = h.apart(h.name, to) {
			select {
			case <-healed:
			case <-h.ctx.Done():
			}
		}
		if lost() {
			if !open {
				<-h.ctx.Done()
			}
		} else if open {
			_, _ = dst.Write(w.data) // The other direction carries the news that it has closed.
		}
	}
}
