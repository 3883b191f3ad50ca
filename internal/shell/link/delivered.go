package link

import (
	"io"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/lane"
)

// longFrame is the size from which a frame may take so long that its parts count as progress.
const longFrame = 16 << 10

// Delivered returns about how many bytes of the bulk lane the peer has confirmed.
func (c *Conn) Delivered() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return uint64(c.window.arrived)
}

// Given is a count that grows by about the bytes that get through to the peer, or to a relay.
// Over TCP only Linux tells of the urgent lane's, and only while a long frame is leaving.
func (c *Conn) Given() uint64 {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.control.acked.Load() + c.Delivered()
	}
	return c.leaving.acked(c.carrier.(*stream)) + c.Delivered()
}

// Drained reports whether Given has seen the last long frame leave a TCP socket.
func (c *Conn) Drained() bool {
	_, tcp := c.carrier.(*stream)
	c.leaving.mu.Lock()
	defer c.leaving.mu.Unlock()
	return tcp && !c.leaving.pending
}

// leaving follows long frames until the peer's kernel has them. That goes on taking short ones
// for a process that is paused, which is no progress.
type leaving struct {
	mu      sync.Mutex
	writing int
	pending bool // the last has not been seen to leave the socket
	count   uint64
}

// begin is called before a frame is written, and end after.
func (l *leaving) begin(frame []byte) { l.add(frame, 1) }
func (l *leaving) end(frame []byte)   { l.add(frame, -1) }

func (l *leaving) add(frame []byte, n int) {
	if len(frame) >= longFrame {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.writing, l.pending = l.writing+n, true
	}
}

func (l *leaving) acked(s *stream) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending {
		written := l.writing == 0 && s.sock.settled()
		state := askKernel(s.Conn)
		l.count, l.pending = state.acked, !written || state.progress != delivered
	}
	return l.count
}

// Taken is a count that grows while a long frame is arriving on a lane, or waits for the download limit.
func (c *Conn) Taken(l lane.Lane) uint64 { return c.taken[l].Load() }

// counted adds what is read to a total.
type counted struct {
	io.Reader
	total *atomic.Uint64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.total.Add(uint64(n))
	return n, err
}
