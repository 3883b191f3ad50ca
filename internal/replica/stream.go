package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
)

// A stream sends a file's chunks as they are written, so the network need not wait for the
// disk. They go through the gate like any others, and nobody can open them until
// the version follows with the key. The replica's lock guards it.
type stream struct {
	lease *Lease
	begun bool
	job   *uplink.Job // nil if nothing is sent
}

// Stream gives fill a store for the content of one file that is about to be saved,
// whose root it returns. A peer is sent the content while fill runs.
func (l *Lease) Stream(fill func(content.Store) (content.Ref, error)) error {
	s := &stream{lease: l}
	written := l.writer.Stream(s.send)
	ref, err := fill(writing{local{l}, written.Put})
	if s.begun && err == nil {
		l.r.mu.LockFor(l.lane)
		defer l.r.mu.Unlock()
		if s.job != nil {
			l.r.sender.queue.Write(s.job, written.Untold())
			l.r.sender.queue.Finish(s.job, ref.ID)
			l.r.sender.review()
		}
	}
	return err
}

func (s *stream) send(on lane.Lane, written []uplink.Chunk) {
	l, r := s.lease, s.lease.r
	r.mu.LockFor(on)
	defer r.mu.Unlock()
	if !s.begun && (r.withheld.minder == nil || r.knowsRules()) { // Or else its version will be withheld.
		r.sender.refresh()
		s.job = r.sender.queue.Begin(l.lane == lane.Urgent)
		if s.job != nil {
			l.streams = append(l.streams, s.job)
			l.streamed.Store(true)
		}
	}
	s.begun = true
	if s.job != nil {
		r.sender.queue.Write(s.job, written)
		r.sender.review()
	}
}

// endStreams stops sending the content that has got no version.
func (l *Lease) endStreams() {
	if !l.streamed.Swap(false) {
		return
	}
	l.r.mu.Lock()
	defer l.r.mu.Unlock()
	for _, job := range l.streams {
		l.r.sender.queue.Abandon(job)
	}
	l.streams = nil
}
