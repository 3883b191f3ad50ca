package sim

import (
	"context"
	"iter"
	"time"

	"lockbox/internal/replica"
)

// block makes a call that waits. It runs as a coroutine, which gives way to the world whenever the
// replica asks whether its context is done. then is called if the process is still alive.
func (p *process) block(limit time.Duration, call func(context.Context) error, then func(error)) {
	w, deadline := p.w, p.w.now+limit
	expired, cancel := context.WithCancel(context.Background())
	var changed <-chan struct{}
	var err error
	resume, _ := iter.Pull(func(yield func(struct{}) bool) { // It always runs to its end.
		defer cancel()
		err = call(yielding{expired, func() bool {
			if expired.Err() == nil {
				changed = p.replica.Changed(replica.Progress)
				yield(struct{}{})
				return isClosed(changed)
			}
			return false
		}})
	})
	var step func()
	takes := p.taking != nil // The device's next run may finish that while this one is still in an fsync.
	step = func() {
		if (takes || p.taking != nil) && p.held&(claimStore|claimLog) != 0 { // It may end with a commit.
			w.after(10*time.Millisecond, step)
			return
		} else if !p.alive() || w.now >= deadline {
			cancel()
		}
		waits := true
		if p.held&claimCPU == 0 && (changed == nil || isClosed(changed)) || expired.Err() != nil {
			outer := p.collecting
			p.collecting = false
			_, waits = resume()
			p.collecting = outer
		}
		if waits {
			w.after(w.climate.latency+10*time.Millisecond, step)
		} else {
			p.do(0, 0, func() { then(err) })
		}
	}
	step()
}

// yielding is a context that calls wait before it says whether it is done. If wait reports a change, it
// says no, since a select between two ready channels would not replay.
type yielding struct {
	context.Context
	wait func() (changed bool)
}

func (y yielding) Done() <-chan struct{} {
	if y.wait() {
		return nil
	}
	return y.Context.Done()
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
