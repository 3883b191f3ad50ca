package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
)

const (
	// heartbeat is the least time between the acks that Beat sends.
	heartbeat = 7 * time.Second
	// closeGrace is how long Close waits for the peer to take the last frames.
	closeGrace = 5 * time.Second
)

// ErrReset is what Serve returns after Reset.
var ErrReset = errors.New("connection reset by this device")

// A Session makes and takes the frames that a Conn carries. The lanes, and the
// two directions, run concurrently.
type Session interface {
	// Next appends the lane's next frame to buf[:0], or returns nil if there is
	// none until the next Wake. Frames hold 1 to MaxFrame bytes. Calls for one
	// lane never overlap.
	Next(l lane.Lane, buf []byte) []byte
	// Receive takes an urgent frame, which it must not keep. An error closes the
	// Conn once the urgent frames that Next still has are delivered.
	Receive(l lane.Lane, frame []byte) error
	// Stage is Receive for bulk frames, in two parts. It may run for several at
	// once. The functions that it returns are called one by one in the frames'
	// order, and a frame is valid until its function returns.
	Stage(l lane.Lane, frame []byte) (finish func() error)
	// Close is the last call, made when no byte can leave any more.
	Close()
}

// A Conn carries both lanes of a Session over one TLS or QUIC connection. Frames
// are cut into pieces, so that an urgent frame can go out between two pieces of a
// bulk one. Bulk frames are received on a goroutine of their own under a credit, so
// a slow disk never stops the reader.
//
// An idle Conn has no buffers or timers. Only Serve waits for the peer, and no
// other method calls into the Session.
type Conn struct {
	carrier  carrier
	joined   bool // the lanes share one ordered stream
	up, down *Limit
	ctx      context.Context // ends with the connection
	cancel   context.CancelCauseFunc
	shut     sync.Once

	turn     chan struct{} // held for one piece; a channel, because its waiters go in order
	gate     chan struct{} // held while there are urgent frames to send
	bulkTurn chan struct{} // turn, for a bulk lane with a stream of its own
	acked    chan struct{} // tells the bulk sender to look at its window again
	tasks    sync.WaitGroup
	taken    [lane.Count]atomic.Uint64 // see Taken
	leaving  leaving

	mu         sync.Mutex
	session    Session
	notes      [][]byte
	window     window
	inbox      inbox
	send       [lane.Count]task
	confirm    task
	deliver    task
	closing    *time.Timer // set by Close
	closeCause error
	pulse      pulse
	watch      stallWatch
}

func newConn(under carrier, joined bool, up, down *Limit) *Conn {
	c := &Conn{carrier: under, joined: joined, up: up, down: down, window: window{creditOnly: !joined}}
	c.turn, c.gate, c.acked = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	c.bulkTurn = make(chan struct{}, 1)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.send[lane.Urgent].run, c.send[lane.Bulk].run = c.sendUrgent, c.sendBulk
	c.confirm.run, c.deliver.run = c.sendAcks, c.deliverBulk
	now := time.Now()
	c.pulse = pulse{heard: now, beat: now}
	return c
}

// Attach starts to carry a session. Call it once, before Serve or from Serve's
// note function. Until then, a frame from the peer is an error.
func (c *Conn) Attach(s Session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.session = s
	c.start(&c.send[lane.Urgent])
	c.start(&c.send[lane.Bulk])
}

// Serve reads until the connection ends, and says why it did: io.EOF if the
// peer closed it in good order. It passes the peer's notes to note, which must
// not keep them. When it returns, the Session is closed.
func (c *Conn) Serve(note func([]byte) error) error {
	c.abort(c.receiveAll(note))
	c.mu.Lock() // no task starts after this
	session, cause := c.session, c.closeCause
	if c.closing != nil {
		c.closing.Stop()
	}
	c.mu.Unlock()
	c.tasks.Wait()
	if session != nil {
		session.Close()
	}
	if cause != nil {
		return cause
	}
	return context.Cause(c.ctx)
}

// Wake says that the Session may have a frame for a lane.
func (c *Conn) Wake(l lane.Lane) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.start(&c.send[l])
}

// Note sends a message of at most MaxNote bytes to the peer's note function,
// ahead of every piece that is not yet written.
func (c *Conn) Note(message []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.notes = append(c.notes, message)
	if c.pulse.feel(time.Now(), c.carrier.arrivals()); c.pulse.asked.IsZero() {
		c.pulse.asked = time.Now()
	}
	c.start(&c.send[lane.Urgent])
}

// Reset ends the connection. Once it returns, no unsent byte can leave.
func (c *Conn) Reset() { c.abort(ErrReset) }

func (c *Conn) abort(cause error) {
	c.cancel(cause)
	// A second Close of the socket would return while the first is still under way.
	c.shut.Do(c.carrier.reset)
}

// Close ends the connection in good order: the urgent lane is sent to its end,
// and the socket stays open until the peer has read it all and hung up. Closing
// any sooner would answer the peer's next byte with a reset, which can destroy
// frames that it has not read. Frames that arrive meanwhile are dropped.
func (c *Conn) Close() { c.closeFor(io.EOF) }

func (c *Conn) closeFor(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closing == nil && c.ctx.Err() == nil {
		c.closing, c.closeCause = time.AfterFunc(closeGrace, c.Reset), cause
		c.start(&c.send[lane.Urgent])
	}
}

// LocalAddr returns this end's address.
func (c *Conn) LocalAddr() net.Addr { return c.carrier.LocalAddr() }

// RemoteAddr returns the other end's address, or the relay's.
func (c *Conn) RemoteAddr() net.Addr { return c.carrier.RemoteAddr() }

// QUIC reports whether the connection is one of an Endpoint.
func (c *Conn) QUIC() bool { return !c.joined }

// A pulse tracks signs of life at the resolution of the calls to Beat.
type pulse struct {
	heard, beat time.Time
	asked       time.Time // when a note was sent, if nothing has come since
	reads       uint64
	busy        bool // the reader is at work, so the peer cannot be heard
}

func (p *pulse) feel(now time.Time, reads uint64) {
	if reads != p.reads || p.busy {
		p.reads, p.heard, p.asked = reads, now, time.Time{}
	}
}

// Unanswered returns how long a note has gone without any answer, as of the last Beat.
func (c *Conn) Unanswered(now time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pulse.asked.IsZero() {
		return 0
	}
	return now.Sub(c.pulse.asked)
}

// Busy reports whether an urgent frame is leaving, or any packet has come within the given
// time, beyond what an answer takes. A packet is dated as in Beat.
func (c *Conn) Busy(within time.Duration) bool {
	within += 4 * c.RTT()
	sending, now := c.carrier.progress() == moving, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pulse.feel(now, c.carrier.arrivals())
	return sending || c.send[lane.Urgent].active || now.Sub(c.pulse.heard) < within
}

// Beat sends a heartbeat if one is due, and returns how long the peer has been
// silent. Call it every few seconds; one timer can serve many Conns.
func (c *Conn) Beat(now time.Time) (silence time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := &c.pulse
	p.feel(now, c.carrier.arrivals())
	if now.Sub(p.beat) >= heartbeat && c.session != nil {
		p.beat, c.inbox.due = now, true
		c.start(&c.confirm)
	}
	if s, ok := c.carrier.(*stream); ok && c.down.on() {
		// Under a limit the reader may still be at what came long ago.
		if kernel := askKernel(s.Conn); kernel.progress == stalled {
			return max(now.Sub(p.heard), kernel.quiet)
		}
	}
	return now.Sub(p.heard)
}

// A task is work that has a goroutine only while there is some to do.
type task struct {
	run           func()
	active, again bool
}

// start makes t run, or run once more. The caller holds c.mu.
func (c *Conn) start(t *task) {
	t.again = true
	if t.active || c.ctx.Err() != nil {
		return
	}
	t.active = true
	c.tasks.Go(func() {
		pace.GrowStack()
		c.mu.Lock()
		defer c.mu.Unlock()
		for t.again && c.ctx.Err() == nil {
			t.again = false
			c.mu.Unlock()
			t.run()
			c.mu.Lock()
		}
		t.active = false
	})
}
