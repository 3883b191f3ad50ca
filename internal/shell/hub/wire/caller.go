package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// calls matches answers to calls on one connection. The zero value is ready,
// and it is safe for concurrent use.
type calls struct {
	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan Message
}

// deliver hands an answer to the call that waits for it, if any.
func (c *calls) deliver(call uint64, m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer, ok := c.waiting[call]; ok {
		answer <- m
		delete(c.waiting, call)
	}
}

func (c *calls) start() (uint64, chan Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[uint64]chan Message{}
	}
	c.last++
	c.waiting[c.last] = make(chan Message, 1)
	return c.last, c.waiting[c.last]
}

// A Caller is the dialling end of a connection. It keeps up the heartbeat.
type Caller struct {
	*Conn
	calls calls
	beats int          // only the reading goroutine uses it
	heard atomic.Int64 // when the last message came, as the time since began
	began time.Time
	// promoting is set once Promote has asked for the connection, and promoted once the reading has been left to it.
	promoting, promoted atomic.Bool
	done                chan struct{}
	err                 error // set before done is closed
}

// NewCaller takes over the reading of c until it fails or is closed. notice
// gets every message that answers no call, and ends the connection by failing.
func NewCaller(c *Conn, notice func(Message) error) *Caller {
	caller := &Caller{Conn: c, began: time.Now(), done: make(chan struct{})}
	go func() {
		beat := time.AfterFunc(Heartbeat, func() { c.Write(0, &Ping{}) })
		for caller.err == nil {
			caller.err = caller.read(beat, notice)
		}
		beat.Stop()
		caller.hangUp()
		close(caller.done)
	}()
	return caller
}

func (c *Caller) read(beat *time.Timer, notice func(Message) error) error {
	call, m, err := c.Read()
	if err != nil {
		return err
	}
	c.heard.Store(int64(time.Since(c.began)))
	if call != 0 {
		c.calls.deliver(call, m)
		return nil
	}
	switch m := m.(type) {
	case *Ping:
		beat.Reset(Heartbeat)
		return nil
	case *Beat:
		// Answering costs no wake-up, as a timer of our own would.
		if beat.Stop(); c.beats%int(Heartbeat/BeatEvery) == 0 {
			c.Send(&Ping{})
		}
		c.beats++
	case *Done:
		if c.promoting.Load() {
			c.promoted.Store(true)
			return errPromoted
		}
	case *Refusal:
		return m
	}
	return notice(m)
}

// Overdue reports whether the other end has missed a heartbeat.
func (c *Caller) Overdue() bool {
	return c.Silence() > Heartbeat+time.Second
}

// Paused reports whether the other end has been unheard for longer than a running caller waits.
// The silence then says nothing of the other end: this process was stopped, or its machine asleep.
func (c *Caller) Paused() bool { return c.Silence() > Silence+time.Second }

// Silence returns how long ago the last message came.
func (c *Caller) Silence() time.Duration { return time.Since(c.began) - time.Duration(c.heard.Load()) }

// Done is closed once the connection has ended and notice has returned.
func (c *Caller) Done() <-chan struct{} { return c.done }

// Ended reports whether Done is closed.
func (c *Caller) Ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// Promoted reports whether it has ended by leaving its connection to Promote.
func (c *Caller) Promoted() bool { return c.promoted.Load() }

// Err says why the connection ended, once Done is closed.
func (c *Caller) Err() error { return c.err }

// Stop closes the connection, unless Promote has taken it, and waits for Done.
func (c *Caller) Stop() {
	c.hangUp()
	<-c.done
}

func (c *Caller) hangUp() {
	if !c.promoted.Load() {
		c.Close()
	}
}

// Tell sends a request whose answer does not matter.
func (c *Caller) Tell(request Message) {
	call, _ := c.calls.start()
	c.calls.deliver(call, nil)
	c.SendFrame(Encode(call, request))
}

type progressKey struct{}

// WithProgress has each Call that is made with the result tell of its answer. That replaces any earlier function.
func WithProgress(ctx context.Context, answered func()) context.Context {
	return context.WithValue(ctx, progressKey{}, answered)
}

// Call sends a request and waits for an answer of type T.
func Call[T any](ctx context.Context, c *Caller, request Message) (*T, error) {
	call, answer := c.calls.start()
	defer c.calls.deliver(call, nil)
	c.SendFrame(Encode(call, request))
	select {
	case m := <-answer:
		if answered, ok := ctx.Value(progressKey{}).(func()); ok {
			answered()
		}
		return As[T](m, nil)
	case <-c.done:
		return nil, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
