package mesh

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	"lockbox/internal/shell/link"
)

// Dial and Listen make a node its own link.Network. A dial into a cut hangs
// even if the cut heals, which is the worst that a network can do.
func (d *node) Dial(ctx context.Context, addr string) (net.Conn, error) {
	w := d.w
	w.mu.Lock()
	w.dials++
	l := w.listeners[addr]
	w.mu.Unlock()
	if l == nil {
		time.Sleep(2 * oneWay)
		return nil, syscall.ECONNREFUSED
	}
	if !w.passes(d, l.node) || locked(l.node, func() bool { return l.node.nat }) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	time.Sleep(2 * oneWay)
	near, far := w.pipe(d, l.node)
	select {
	case l.conns <- far:
	case <-l.closed:
		_ = far.Close()
	}
	return near, nil
}

func (d *node) Listen(addr string) (net.Listener, error) {
	l := &listener{node: d, addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
	d.w.mu.Lock()
	defer d.w.mu.Unlock()
	d.w.listeners[addr] = l
	return l, nil
}

type listener struct {
	node   *node
	addr   string
	conns  chan net.Conn
	closed chan struct{}
}

func (l *listener) Addr() net.Addr { return tcpAddr(l.addr) }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	w := l.node.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.listeners[l.addr] == l {
		delete(w.listeners, l.addr)
		close(l.closed)
	}
	return nil
}

// A pipeEnd is one end of a connection whose writes never block.
type pipeEnd struct {
	net.Conn // reads what the other end's carrier delivers
	from, to *node
	out      chan packet
	closed   chan struct{}
	close    func()
}

type packet struct {
	data []byte // nil ends the stream
	due  time.Time
}

func (w *world) pipe(a, b *node) (near, far net.Conn) {
	toA, fromB := net.Pipe()
	toB, fromA := net.Pipe()
	return w.newEnd(a, b, toA, fromA), w.newEnd(b, a, toB, fromB)
}

func (w *world) newEnd(from, to *node, in, deliver net.Conn) *pipeEnd {
	e := &pipeEnd{Conn: in, from: from, to: to, out: make(chan packet, 1024), closed: make(chan struct{})}
	e.close = sync.OnceFunc(func() { _ = in.Close(); close(e.closed); e.out <- packet{due: time.Now().Add(oneWay)} })
	go func() {
		for p := range e.out {
			time.Sleep(time.Until(p.due))
			// Like TCP, wait twice as long after each try that is lost.
			for retry := 200 * time.Millisecond; !w.passes(from, to); retry *= 2 {
				select {
				case <-time.After(retry):
				case <-e.closed:
					return // the other end is never told
				}
			}
			if p.data == nil {
				_ = deliver.Close()
				return
			}
			_, _ = deliver.Write(p.data)
		}
	}()
	return e
}

func (e *pipeEnd) Write(p []byte) (int, error) {
	e.out <- packet{bytes.Clone(p), time.Now().Add(oneWay)}
	return len(p), nil
}

func (e *pipeEnd) Close() error         { e.close(); return nil }
func (e *pipeEnd) LocalAddr() net.Addr  { return tcpAddr(e.from.addr) }
func (e *pipeEnd) RemoteAddr() net.Addr { return tcpAddr(e.to.addr) }

// A spy records what is listened on, and finds every fixed port taken.
type spy struct {
	link.TCP
	asked *[]string
}

func (s spy) Listen(addr string) (net.Listener, error) {
	if *s.asked = append(*s.asked, addr); !strings.HasSuffix(addr, ":0") {
		return nil, syscall.EADDRINUSE
	}
	return s.TCP.Listen(addr)
}
