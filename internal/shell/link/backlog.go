package link

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

type backlogKey struct{}

// WithBacklog makes TCP's Dial return a connection that AwaitBacklog can wait for.
func WithBacklog(ctx context.Context) context.Context {
	return context.WithValue(ctx, backlogKey{}, true)
}

// AwaitBacklog returns once c's reader has read all that has reached this machine and come back for
// more, or c is closed. One backlog is waited for no longer than limit, by all callers together.
func AwaitBacklog(c net.Conn, limit time.Duration) {
	if b, ok := Bare(c).(*backlogConn); ok {
		if cleared := b.backlog(limit); cleared != nil {
			<-cleared
		}
	}
}

// A backlogConn knows when its reader has nothing left to do.
type backlogConn struct {
	*net.TCPConn
	socket syscall.RawConn

	mu      sync.Mutex
	busy    bool            // set before bytes leave the socket, so that they are never in neither place
	awaited context.Context // nil unless someone has met the present backlog
	clear   context.CancelFunc
}

func withBacklog(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			return &backlogConn{TCPConn: tcp, socket: socket}
		}
	}
	return c
}

func (c *backlogConn) Read(p []byte) (int, error) {
	_ = c.socket.Read(func(fd uintptr) bool { // The read fails for the same reasons.
		c.mu.Lock()
		defer c.mu.Unlock()
		c.setBusy(readable(fd))
		return c.busy
	})
	return c.TCPConn.Read(p)
}

func (c *backlogConn) Close() error {
	err := c.TCPConn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setBusy(false)
	return err
}

func (c *backlogConn) setBusy(busy bool) {
	if c.busy = busy; !busy && c.awaited != nil {
		c.clear()
		c.awaited = nil
	}
}

func (c *backlogConn) backlog(limit time.Duration) (cleared <-chan struct{}) {
	_ = c.socket.Control(func(fd uintptr) { // It fails only once c is closed.
		c.mu.Lock()
		defer c.mu.Unlock()
		if !c.busy && !readable(fd) {
			return
		} else if c.awaited == nil {
			c.awaited, c.clear = context.WithTimeout(context.Background(), limit)
		}
		cleared = c.awaited.Done()
	})
	return cleared
}
