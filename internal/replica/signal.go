package replica

import (
	"context"
)

// Topic is a kind of change that callers can wait for.
type Topic uint8

const (
	// Membership covers the log, the peers, the device's state, the end of
	// rewrapping, and stopping.
	Membership Topic = iota
	// Progress covers everything.
	Progress
	topicCount
)

// Changed returns a channel that is closed at the next change. Take it before
// looking at the state.
func (r *Replica) Changed(t Topic) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.changed(t)
}

func (r *Replica) changed(t Topic) <-chan struct{} {
	if r.signals[t] == nil {
		r.signals[t] = make(chan struct{})
	}
	return r.signals[t]
}

func (r *Replica) signal(t Topic) {
	for ; t < topicCount; t++ {
		if r.signals[t] != nil {
			close(r.signals[t])
			r.signals[t] = nil
		}
	}
}

// await blocks until done, which runs under the lock, returns true or an error.
func (r *Replica) await(ctx context.Context, done func() (bool, error)) error {
	for {
		r.mu.Lock()
		ok, err := done()
		if ok || err != nil {
			r.mu.Unlock()
			return err
		}
		changed := r.changed(Progress)
		r.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Progress returns a number that moves whenever a transfer or a commit does.
func (r *Replica) Progress() uint64 { return r.moved.Load() }
