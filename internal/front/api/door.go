package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxClients is the most connections that are served at once. They also get no
	// more than a quarter of the process's descriptors, since the store needs some.
	maxClients = 8192
	// idleGrace is how long a connection with no call keeps its place from one that waits.
	idleGrace = time.Second
	// stallGrace is the same for a call whose client has stopped sending it, or reading its answer.
	stallGrace = 10 * time.Second
)

// A door is a listener that makes clients wait while the server is full.
type door struct {
	net.Listener
	ctx    context.Context
	places chan struct{}
	open   sync.WaitGroup

	mu sync.Mutex
	// guests has when each became idle, or the zero time during a call.
	guests map[*guest]time.Time
}

func newDoor(ctx context.Context, l net.Listener) *door {
	places := max(1, min(descriptorLimit()/4, maxClients))
	return &door{Listener: l, ctx: ctx, places: make(chan struct{}, places), guests: map[*guest]time.Time{}}
}

func (d *door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	for err == nil {
		select {
		case d.places <- struct{}{}:
			return &guest{Conn: conn}, nil
		case <-time.After(idleGrace / 10):
			d.closeIdle()
		case <-d.ctx.Done():
			_, err = conn.Close(), net.ErrClosed
		}
	}
	return nil, err
}

func (d *door) closeIdle() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for g, since := range d.guests {
		if !since.IsZero() && time.Since(since) > idleGrace || g.reading.stalled() || g.writing.stalled() {
			_ = g.Close() // The server notices, and gives its place back.
		}
	}
}

// track is the server's ConnState.
func (d *door) track(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch g := conn.(*guest); state {
	case http.StateNew:
		d.open.Add(1)
		d.guests[g] = time.Now()
	case http.StateIdle:
		d.guests[g] = time.Now()
	case http.StateClosed:
		delete(d.guests, g)
		<-d.places
		d.open.Done()
	default:
		d.guests[g] = time.Time{}
	}
}

// A guest is a connection that knows how long it has been waiting for its client.
type guest struct {
	net.Conn
	reading, writing blockage
}

func (g *guest) Read(p []byte) (int, error) {
	// While a call is at work, the server waits for a single byte, to notice a client that leaves.
	if len(p) > 1 {
		defer g.reading.begin().end()
	}
	return g.Conn.Read(p)
}

func (g *guest) Write(p []byte) (int, error) {
	defer g.writing.begin().end()
	return g.Conn.Write(p)
}

// CloseWrite lets the server end a refusal in good order.
func (g *guest) CloseWrite() error {
	if half, ok := g.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// A blockage has when a system call that has yet to return began.
type blockage struct{ since atomic.Pointer[time.Time] }

func (b *blockage) begin() *blockage {
	b.since.Store(new(time.Now()))
	return b
}

func (b *blockage) end() { b.since.Store(nil) }

func (b *blockage) stalled() bool {
	since := b.since.Load()
	return since != nil && time.Since(*since) > stallGrace
}
