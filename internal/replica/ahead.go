package replica

import (
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/chunks"
)

// An ahead is a stream for a content.Editor that rewrites a file. Only batches are sent: the editor
// puts its lists and its last leaves one by one, and replaces them as the file grows.
//
// A new file has none, since it is not known until its save whether that will be withheld.
type ahead struct {
	lease   *Lease
	base    causal.Dot
	written *chunks.Stream
	paused  atomic.Bool

	// The replica's lock guards these.
	begun bool
	job   *uplink.Job // nil if nothing is sent
}

// SendAhead has a peer sent the batches that are written from now on, as part of a version that is to
// replace base. That goes on while base is current and is not withheld. Calls must not overlap.
func (l *Lease) SendAhead(base causal.Dot) {
	if l.ahead.Load() == nil {
		a := &ahead{lease: l, base: base}
		a.written = l.writer.Stream(a.send)
		l.ahead.Store(a)
	}
}

// PauseAhead is for a writer that has gone back, and may replace what it writes next.
func (l *Lease) PauseAhead() {
	if a := l.ahead.Load(); a != nil {
		a.paused.Store(true)
	}
}

// EndAhead is called before a content that was written through the lease is saved, and done after that.
func (l *Lease) EndAhead(ref content.Ref) (done func()) {
	a := l.ahead.Swap(nil)
	if a == nil {
		return func() {}
	}
	l.r.mu.Lock()
	defer l.r.mu.Unlock()
	if a.job != nil {
		l.r.sender.queue.Finish(a.job, ref.ID)
	}
	return l.endStreams
}

func (a *ahead) add(written []uplink.Chunk) {
	if a != nil && !a.paused.Load() {
		a.written.Add(written)
	}
}

func (a *ahead) send(on lane.Lane, written []uplink.Chunk) {
	r := a.lease.r
	r.mu.LockFor(on)
	defer r.mu.Unlock()
	queue := &r.sender.queue
	isShared := r.archive.tree.Shown.Has(a.base) && !r.Withholds(a.base)
	if isShared && !a.begun && !r.meter.on { // The file may never be saved.
		r.sender.refresh()
		a.job = a.lease.keepStream(queue.BeginSome(a.lease.lane == lane.Urgent))
	}
	a.begun = true
	switch {
	case a.job == nil:
	case isShared:
		queue.Write(a.job, written)
		r.sender.review()
	default:
		queue.Abandon(a.job)
	}
}
