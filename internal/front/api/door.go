package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	// maxClients is the most connections that are served at once. They also get no
	// more than a quarter of the process's descriptors, since the store needs some.
	maxClients = 8192
	// idleGrace is how long a connection with no call keeps its place from one that waits.
	idleGrace = time.Second
)

// A door is a listener that makes clients wait while the server is full.
type door struct {
	net.Listener
	ctx    context.Context
	places chan struct{}
	open   sync.WaitGroup

	mu   sync.Mutex
	idle map[net.Conn]time.Time
}

func newDoor(ctx context.Context, l net.Listener) *door {
	places := max(1, min(descriptorLimit()/4, maxClients))
	return &door{Listener: l, ctx: ctx, places: make(chan struct{}, places), idle: map[net.Conn]time.Time{}}
}

func (d *door) Accept() (net.Conn, error) {
	conn, err := d.Listener.Accept()
	for err == nil {
		select {
		case d.places <- struct{}{}:
			return conn, nil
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
	for conn, since := range d.idle {
		if time.Since(since) > idleGrace {
			_ = conn.Close() // The server notices, and gives its place back.
		}
	}
}

// track is the server's ConnState.
func (d *door) track(conn net.Conn, state http.ConnState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.idle, conn)
	switch state {
	case http.StateNew:
		d.open.Add(1)
		d.idle[conn] = time.Now()
	case http.StateIdle:
		d.idle[conn] = time.Now()
	case http.StateClosed:
		<-d.places
		d.open.Done()
	}
}
