package wire

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

const (
	// A hub sends its devices a Beat every BeatEvery. One that has had none for
	// Quiet looks for another hub, so a pause of a second moves nobody.
	BeatEvery = 2 * time.Second
	Quiet     = BeatEvery + 1300*time.Millisecond
	// Whoever dials sends a Ping every Heartbeat, and hangs up after Silence.
	Heartbeat = 4 * time.Second
	Silence   = 7500 * time.Millisecond

	writeTimeout = 15 * time.Second
	writeStep    = 256 << 10
	linger       = 10 * time.Millisecond
)

// Express is offered among the protocols by hubs and admins, and never chosen. It
// puts their handshakes in a queue apart from the devices'.
const Express = "lockbox-express"

// Optional is offered likewise for a connection that the device can do without for now. A busy hub drops it before the handshake.
const Optional = "lockbox-optional"

type optionalKey struct{}

// Optionally makes the TCP connections that are dialled with it Optional.
func Optionally(ctx context.Context) context.Context {
	return context.WithValue(ctx, optionalKey{}, true)
}

// Protocols are the versions of the hub protocol, the newest first.
var Protocols = []string{link.ProtoHub, link.ProtoHub5, link.ProtoHub4, link.ProtoHub3, link.ProtoHub2, link.ProtoHub1}

// ErrWrongKey means that something other than the listed hub answered.
var ErrWrongKey = errors.New("what answers there does not hold that hub's key: check the address, and that the hub runs with its newest configuration")

// Conn carries messages. One goroutine reads, and any may send. An idle Conn
// has no buffer or goroutine of its own.
type Conn struct {
	// The reading goroutine may change these between reads.
	ReadLimit int
	Patience  time.Duration // how long the other end may be silent

	tls      *tls.Conn
	protocol string

	mu      sync.Mutex
	queue   bytes.Buffer
	backlog int
	writing bool
	closing bool // close once the queue is empty
}

// NewConn returns a connection that is closed when more than backlog bytes
// wait to be sent on it.
func NewConn(c *tls.Conn, backlog int) *Conn {
	return &Conn{tls: c, protocol: c.ConnectionState().NegotiatedProtocol, ReadLimit: MaxFrame, Patience: Silence, backlog: backlog}
}

// A dial is how to connect to a hub. Any of its functions may be nil, and no two calls of them overlap.
type dial struct {
	network link.Network
	key     ed25519.PrivateKey
	hub     org.Hub
	tickets *link.Tickets // nil unless a Regular dials
	reached func()        // is called before and after each TLS handshake
	held    func()
	learn   func([]byte)
}

// connect dials the hub and checks its key, unless that is zero. From a server
// with another key it asks for a newer hub list, since a list proves itself.
func (d dial) connect(ctx context.Context, hints ...string) (*Conn, error) {
	if ctx.Value(optionalKey{}) != nil {
		hints = append(hints, Optional)
	}
	var calling sync.Mutex
	call := func(f func()) {
		calling.Lock()
		defer calling.Unlock()
		if f != nil {
			f()
		}
	}
	prove := func(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
		if call(d.reached); ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), raw.Close())
		}
		secure, theirs, err := d.handshake(ctx, raw, func() { call(d.held) }, slices.Concat(Protocols, hints))
		if err != nil {
			return nil, err
		}
		if call(d.reached); d.hub.Key == (org.Key{}) || d.hub.Key == theirs {
			return secure, nil
		}
		other := NewConn(secure, MaxHello)
		defer other.Close()
		if health, err := Greet[Health](ctx, other, &Probe{}, nil); err == nil && d.learn != nil {
			call(func() { d.learn(health.Hubs) })
		}
		return nil, ErrWrongKey
	}
	secure, err := link.Reach(ctx, d.network, d.hub.Addr, prove)
	if errors.Is(err, link.ErrStaleTicket) {
		secure, err = link.Reach(ctx, d.network, d.hub.Addr, prove)
	}
	if err != nil {
		return nil, err
	}
	return NewConn(secure, 2*MaxFrame), nil
}

func (d dial) handshake(ctx context.Context, raw net.Conn, held func(), protos []string) (*tls.Conn, [32]byte, error) {
	host, _, _ := net.SplitHostPort(d.hub.Addr) // The dial reports a bad address.
	if d.tickets == nil {
		return link.ClientOf(ctx, raw, d.key, host, protos...)
	}
	return d.tickets.Client(ctx, raw, d.key, host, d.hub.Key, held, protos...)
}

// Greet sends a hello and returns the answer. A hub list that comes first goes
// to learn. On an error, which a Refusal is, the connection is closed.
func Greet[T any](ctx context.Context, c *Conn, hello Message, learn func([]byte)) (*T, error) {
	stop := context.AfterFunc(ctx, c.Close)
	c.Write(0, hello)
	_, m, err := c.Read()
	for hubs, ok := m.(*Hubs); ok && learn != nil; hubs, ok = m.(*Hubs) {
		learn(hubs.List)
		_, m, err = c.Read()
	}
	if !stop() {
		return nil, ctx.Err()
	}
	answer, err := As[T](m, err)
	if err != nil {
		c.Close()
	}
	return answer, err
}

// Open connects to a hub, and greets it once it has proved its key. It calls
// reached, if not nil, before and after each TLS handshake.
func Open[T any](ctx context.Context, network link.Network, key ed25519.PrivateKey, hub org.Hub, reached func(), hello Message, learn func([]byte)) (*Conn, *T, error) {
	return open[T](ctx, dial{network: network, key: key, hub: hub, reached: reached, learn: learn}, hello)
}

func open[T any](ctx context.Context, d dial, hello Message) (*Conn, *T, error) {
	var hints []string
	switch hello := hello.(type) {
	case *Peer, *Admin:
		hints = []string{Express}
	case *Attach:
		hints = []string{AliasOf(hello.Circle, circle.IDOf(d.key)).hint()}
		ctx = link.WithLeastPackets(ctx) // It carries little, and evictions must pass any path, however that changes.
	}
	c, err := d.connect(ctx, hints...)
	var answer *T
	if _, reserve := hello.(*Reserve); reserve && err == nil && c.Before4() {
		c.Close()
		err = ErrNoReserving
	} else if _, lodge := hello.(*Lodge); lodge && err == nil && c.Before5() {
		c.Close()
		err = ErrNoRescue
	} else if err == nil && c.TooOldFor(hello) {
		c.Close()
		err = ErrOldHub
	} else if err == nil {
		answer, err = Greet[T](ctx, c, c.fitted(hello), d.learn)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("hub %s: %w", d.hub.Addr, err)
	}
	return c, answer, nil
}

// patient renews the deadline with each read, so a large frame may be slow.
type patient struct{ *Conn }

func (p patient) Read(b []byte) (int, error) {
	_ = p.tls.SetReadDeadline(time.Now().Add(p.Patience)) // A closed connection fails the read too.
	return p.tls.Read(b)
}

// Read returns the next message.
func (c *Conn) Read() (call uint64, m Message, err error) {
	frame, err := link.ReadFrame(patient{c}, nil, c.ReadLimit)
	if err != nil {
		return 0, nil, err
	}
	return Decode(frame)
}

// AwaitBacklog is link.AwaitBacklog, for a connection that a Regular has opened.
func (c *Conn) AwaitBacklog(limit time.Duration) { link.AwaitBacklog(c.tls, limit) }

// Send queues a message and never blocks. Failure shows as a failed Read.
func (c *Conn) Send(m Message) { c.SendFrame(Encode(0, m)) }

// SendFrame is Send for a message that is encoded already.
func (c *Conn) SendFrame(frame []byte) {
	if c.enqueue(frame) {
		go c.drain()
	}
}

// SendSoon is SendFrame for a frame that can wait a moment for company. It
// leaves with the next frame that cannot, at the latest.
func (c *Conn) SendSoon(frame []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.queue.Len() == 0; c.push(frame) && first {
		time.AfterFunc(linger, c.flush)
	}
}

func (c *Conn) flush() {
	c.mu.Lock()
	mine := c.claim()
	c.mu.Unlock()
	if mine {
		c.drain()
	}
}

// Write is Send for a caller that can wait, which saves a goroutine.
func (c *Conn) Write(call uint64, m Message) {
	if c.enqueue(Encode(call, m)) {
		c.drain()
	}
}

// Finish sends a last message and then closes the connection.
func (c *Conn) Finish(m Message) {
	c.Write(0, m)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closing = true; !c.writing {
		c.Close()
	}
}

// enqueue reports whether the caller must drain the queue.
func (c *Conn) enqueue(frame []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.push(frame) && c.claim()
}

// push queues a frame, unless too much is waiting already.
func (c *Conn) push(frame []byte) bool {
	if c.queue.Len() > c.backlog {
		c.Close()
		return false
	}
	_ = link.WriteFrame(&c.queue, frame) // A Buffer takes every write.
	return true
}

// claim makes the caller the one to drain the queue, if nobody is.
func (c *Conn) claim() bool {
	idle := !c.writing
	c.writing = true
	return idle
}

func (c *Conn) drain() {
	for {
		c.mu.Lock()
		data := c.queue.Bytes()
		c.queue, c.writing = bytes.Buffer{}, len(data) > 0
		if len(data) == 0 && c.closing {
			c.Close()
		}
		c.mu.Unlock()
		if len(data) == 0 {
			return
		}
		for ; len(data) > 0; data = data[min(len(data), writeStep):] {
			_ = c.tls.SetWriteDeadline(time.Now().Add(writeTimeout))
			if _, err := c.tls.Write(data[:min(len(data), writeStep)]); err != nil {
				c.Close()
				break
			}
		}
	}
}

// Close closes the socket without blocking. It may be called more than once.
func (c *Conn) Close() { _ = c.tls.NetConn().Close() }

// Version1 reports whether the other end knows only the protocol's first version.
func (c *Conn) Version1() bool { return c.protocol == link.ProtoHub1 }

// Version2 reports whether the other end knows the second version, and no later one.
func (c *Conn) Version2() bool { return c.protocol == link.ProtoHub2 }

// Before4 reports whether the other end lacks the messages of the fourth version.
func (c *Conn) Before4() bool { return c.Before5() && c.protocol != link.ProtoHub4 }

// Before5 is Before4 for the fifth.
func (c *Conn) Before5() bool { return c.Before6() && c.protocol != link.ProtoHub5 }

// Before6 is Before4 for the sixth.
func (c *Conn) Before6() bool { return c.protocol != link.ProtoHub }

// ErrOldHub is what a hub or an admin gets from dialling a hub before version 4.
var ErrOldHub = errors.New("it runs Lockbox 0.2.1 or earlier: upgrade the hubs first")

// TooOldFor reports whether the other end's version rules out a connection with this hello.
// The first three versions are spoken only with devices, which must go on hearing of evictions.
func (c *Conn) TooOldFor(hello Message) bool {
	switch hello.(type) {
	case *Peer, *Admin:
		return c.Before4()
	}
	return false
}

// Resumed reports whether the handshake rested on a ticket.
func (c *Conn) Resumed() bool { return c.tls.ConnectionState().DidResume }

// Secret returns 32 bytes that only the two ends can work out, and that differ with the context.
func (c *Conn) Secret(context []byte) ([]byte, error) {
	state := c.tls.ConnectionState()
	return state.ExportKeyingMaterial("lockbox hub secret", context, 32)
}

// RemoteAddr returns where the other end appears to be.
func (c *Conn) RemoteAddr() net.Addr { return c.tls.RemoteAddr() }

// Stream gives up the connection for plain bytes. Nothing may be queued on it.
func (c *Conn) Stream() Stream {
	_ = c.tls.SetDeadline(time.Time{})
	return Stream{c.tls}
}

// A Stream is one end of a relayed stream.
type Stream struct{ *tls.Conn }

// Close does not block, as closing a TLS connection may.
func (s Stream) Close() error { return s.NetConn().Close() }
