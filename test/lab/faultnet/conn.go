package faultnet

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/test/wan"
)

const (
	// segmentSize holds one TLS record. Connections take turns at this grain.
	segmentSize = 17 << 10
	// window is how much a connection may have under way.
	window = 4 << 20
	// lookahead is how far a writer may run ahead of its link. It must exceed
	// the timers' grain of a millisecond, or the link would idle between turns.
	lookahead = 3 * time.Millisecond
	// orphanRetry is the back-off at which a closed connection gives up. The
	// kernel would try for longer, but without holding a descriptor.
	orphanRetry = 5 * time.Second
	// recheck is how often a call that is held up looks again.
	recheck = 2 * time.Millisecond
)

// conn is a real socket behind a delay line. Delay, loss, the upload cap and
// partitions act on the sending side, so that a reset still discards what has
// not left. The download cap acts on the reading side. An idle conn has no
// goroutine, timer or buffer.
type conn struct {
	raw     net.Conn
	host    *Host
	peer    Party
	inbound bool

	readBy, writeBy atomic.Int64 // deadlines in Unix nanoseconds, or 0
	closed          atomic.Bool
	noLinger        atomic.Bool
	writing         sync.Mutex // keeps one Write's segments together, and guards tcp
	tcp             wan.TCP

	mu       sync.Mutex
	line     []segment
	queued   int  // bytes in line
	draining bool // a goroutine or a timer is working through line
	broken   bool // the real socket is closed, or has failed
}

type segment struct {
	data []byte
	due  time.Time
}

func (c *conn) cut() bool { return c.host.sw.cut(c.host.party, c.peer) }

// hold waits while blocked says so, unless the deadline or a Close comes first.
func (c *conn) hold(deadline *atomic.Int64, step time.Duration, blocked func() bool) error {
	for {
		if c.closed.Load() {
			return net.ErrClosed
		}
		if by := deadline.Load(); by != 0 && time.Now().UnixNano() >= by {
			return os.ErrDeadlineExceeded
		}
		if !blocked() {
			return nil
		}
		time.Sleep(step)
	}
}

func (c *conn) Read(p []byte) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	if _, down := c.host.caps(); down.Mbit > 0 {
		p = p[:min(len(p), segmentSize)]
	}
	n, err := c.raw.Read(p)
	_, down := c.host.caps()
	if d := down.Transfer(n); d > 0 {
		// The sender has already spent the time of these bytes on its own
		// link. They wait here only behind those of other senders.
		time.Sleep(time.Until(c.host.down.reserve(d)) - d - lookahead)
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.host.waitThaw()
		// News of the other end's closing cannot cross a partition either.
		if held := c.hold(&c.readBy, segmentRetry/4, c.cut); held != nil {
			err = held
		}
	}
	c.host.waitThaw()
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.host.waitThaw()
	c.writing.Lock()
	defer c.writing.Unlock()
	for sent := 0; sent < len(p); {
		if err := c.hold(&c.writeBy, recheck, c.full); err != nil {
			return sent, err
		}
		data := p[sent:min(len(p), sent+segmentSize)]
		up, _ := c.host.caps()
		gone := c.host.up.reserve(up.Transfer(len(data)))
		link := c.host.sw.link(c.host.party, c.peer)
		due := c.tcp.Send(gone, len(data), link.RTT()+rand.N(link.Jitter()+1), func() bool { return rand.Float64() < link.Loss })
		if err := c.enqueue(segment{bytes.Clone(data), due}); err != nil {
			return sent, err
		}
		sent += len(data)
		time.Sleep(time.Until(gone) - lookahead)
	}
	return len(p), nil
}

func (c *conn) full() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.queued >= window
}

func (c *conn) enqueue(s segment) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.broken {
		if c.cut() {
			return nil
		}
		return net.ErrClosed
	}
	c.line = append(c.line, s)
	c.queued += len(s.data)
	if !c.draining {
		c.draining = true
		c.drainIn(time.Until(s.due), segmentRetry)
	}
	return nil
}

func (c *conn) drainIn(wait, retry time.Duration) {
	if wait <= 0 {
		go c.drain(retry)
		return
	}
	time.AfterFunc(wait, func() { c.drain(retry) })
}

// drain writes out the segments that are due. Across a partition it backs off
// as TCP does, so a connection stays dead for a while after the heal.
func (c *conn) drain(retry time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.line) > 0 {
		if cut := c.cut(); cut && c.closed.Load() && retry > orphanRetry {
			abort(c.raw)
			break
		} else if cut {
			c.drainIn(retry, min(2*retry, longestRetry))
			return
		}
		var due net.Buffers
		for now := time.Now(); len(c.line) > 0 && !c.line[0].due.After(now); c.line = c.line[1:] {
			due = append(due, c.line[0].data)
			c.queued -= len(c.line[0].data)
			c.line[0] = segment{}
		}
		if due == nil {
			c.drainIn(time.Until(c.line[0].due), segmentRetry)
			return
		}
		c.mu.Unlock()
		_, err := due.WriteTo(c.raw)
		c.mu.Lock()
		if err != nil {
			c.line, c.queued, c.broken = nil, 0, true
		}
	}
	c.line, c.draining = nil, false
	if c.closed.Load() {
		c.release()
	}
}

func (c *conn) release() {
	_ = c.raw.Close() // a second close is harmless
	c.host.forget(c)
}

// Close lets what is under way arrive, unless SetLinger(0) came first.
func (c *conn) Close() error {
	c.closed.Store(true)
	if c.noLinger.Load() {
		c.reset()
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.draining {
		_ = c.raw.SetReadDeadline(time.Now()) // wakes a reader, and fails only if none is left
		_ = c.raw.SetWriteDeadline(time.Now().Add(longestRetry))
	} else {
		c.release()
	}
	return nil
}

func (c *conn) reset() {
	c.closed.Store(true)
	c.mu.Lock()
	c.line, c.queued, c.broken = nil, 0, true
	c.mu.Unlock()
	abort(c.raw)
	c.host.forget(c)
}

// SetLinger is as for net.TCPConn.
func (c *conn) SetLinger(seconds int) error {
	c.noLinger.Store(seconds == 0)
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.host.party.Addr() }
func (c *conn) RemoteAddr() net.Addr { return c.peer.Addr() }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *conn) SetReadDeadline(t time.Time) error {
	if c.closed.Load() {
		return net.ErrClosed
	}
	c.readBy.Store(nanos(t))
	return c.raw.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.writeBy.Store(nanos(t))
	return nil
}

func nanos(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(1, t.UnixNano())
}
