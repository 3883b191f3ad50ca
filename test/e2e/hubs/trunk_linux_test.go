package hubs

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/shell/link"
)

// trunkVar makes this test program a hub that also takes connections over a
// trunk, at the Unix socket that it names.
const trunkVar = "LOCKBOX_TEST_TRUNK"

// A trunk carries many connections over one socket, so that the benchmark can
// connect more devices than a process may have descriptors. It leaves out what
// the kernel would spend on a socket for each, and it has no flow control.
type trunk struct {
	out      *buffer
	accepted chan<- net.Conn // nil on the dialling side

	mu    sync.Mutex
	last  uint32
	conns map[uint32]*trunkConn
}

// A buffer is an unbounded pipe for one reader.
type buffer struct {
	ready chan struct{}

	mu       sync.Mutex
	data     []byte
	closed   bool
	deadline time.Time
}

func newBuffer() *buffer { return &buffer{ready: make(chan struct{}, 1)} }

func (b *buffer) change(f func()) {
	b.mu.Lock()
	f()
	b.mu.Unlock()
	pace.Poke(b.ready)
}

func (b *buffer) Read(p []byte) (int, error) {
	for {
		b.mu.Lock()
		n, closed, deadline := copy(p, b.data), b.closed, b.deadline
		if b.data = b.data[n:]; len(b.data) == 0 {
			b.data = nil
		}
		b.mu.Unlock()
		var expired <-chan time.Time
		switch {
		case n > 0:
			return n, nil
		case closed:
			return 0, io.EOF
		case !deadline.IsZero():
			expired = time.After(time.Until(deadline))
		}
		select {
		case <-b.ready:
		case <-expired:
			return 0, os.ErrDeadlineExceeded
		}
	}
}

// newTrunk serves a socket until the process ends.
func newTrunk(socket net.Conn, accepted chan<- net.Conn) *trunk {
	t := &trunk{out: newBuffer(), accepted: accepted, conns: map[uint32]*trunkConn{}}
	go func() { _, _ = io.Copy(socket, t.out) }()
	go func() {
		for in := bufio.NewReader(socket); ; {
			frame, err := link.ReadFrame(in, nil, 1<<20)
			if err != nil {
				return
			}
			t.receive(binary.BigEndian.Uint32(frame), frame[4:])
		}
	}()
	return t
}

// receive takes a connection's bytes. None at all open it, or close it.
func (t *trunk) receive(id uint32, data []byte) {
	t.mu.Lock()
	c, isNew := t.conns[id], id > t.last
	t.mu.Unlock()
	if isNew {
		t.accepted <- t.open()
	} else if c != nil {
		c.change(func() { c.data, c.closed = append(c.data, data...), c.closed || len(data) == 0 })
	}
}

func (t *trunk) send(id uint32, data []byte) {
	t.out.change(func() {
		t.out.data = binary.BigEndian.AppendUint32(t.out.data, uint32(4+len(data)))
		t.out.data = append(binary.BigEndian.AppendUint32(t.out.data, id), data...)
	})
}

func (t *trunk) open() net.Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	t.conns[t.last] = &trunkConn{newBuffer(), t, t.last}
	if t.accepted == nil {
		t.send(t.last, nil)
	}
	return t.conns[t.last]
}

type trunkConn struct {
	*buffer
	trunk *trunk
	id    uint32
}

func (c *trunkConn) Write(p []byte) (int, error) { c.trunk.send(c.id, p); return len(p), nil }

func (c *trunkConn) Close() error {
	c.trunk.mu.Lock()
	delete(c.trunk.conns, c.id)
	c.trunk.mu.Unlock()
	c.trunk.send(c.id, nil)
	c.change(func() { c.closed = true })
	return nil
}

func (c *trunkConn) SetReadDeadline(t time.Time) error {
	c.change(func() { c.deadline = t })
	return nil
}
func (c *trunkConn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *trunkConn) SetWriteDeadline(time.Time) error { return nil }
func (c *trunkConn) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (c *trunkConn) RemoteAddr() net.Addr             { return &net.TCPAddr{} }

// trunked is TCP whose listener also yields the connections of a trunk.
type trunked struct {
	link.TCP
	net.Listener
	conns chan net.Conn
}

func (n trunked) Accept() (net.Conn, error) { return <-n.conns, nil }

func (n trunked) Listen(addr string) (net.Listener, error) {
	path := os.Getenv(trunkVar)
	_ = os.Remove(path) // Listen reports it if it is still there.
	socket, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if n.Listener, err = n.TCP.Listen(addr); err != nil {
		return nil, err
	}
	go func() {
		if c, err := socket.Accept(); err == nil {
			newTrunk(c, n.conns)
		}
	}()
	go func() {
		for c, err := n.Listener.Accept(); err == nil; c, err = n.Listener.Accept() {
			n.conns <- c
		}
	}()
	return n, nil
}

// init stands in for `lockbox hub --config FILE`, until the process is killed.
func init() {
	if os.Getenv(trunkVar) == "" {
		return
	}
	home := os.Getenv("LOCKBOX_HOME")
	file, err := os.ReadFile(os.Args[3])
	if err == nil {
		err = os.MkdirAll(home, 0o700)
	}
	if err == nil {
		go hub.Growth.Keep(context.Background())
		err = hub.Run(context.Background(), hub.Config{
			File: file, Disk: disk.Dir(home), Network: trunked{conns: make(chan net.Conn, 4096)},
			Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)), Limits: hub.Limits{Devices: 1 << 20},
		})
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}
