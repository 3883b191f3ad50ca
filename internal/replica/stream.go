package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/chunks"
)

// A stream sends a file's chunks as they are written, so the network need not wait for the
// disk. They go through the gate like any others, and nobody can open them until
// the version follows with the key.
type stream struct {
	local
	written *chunks.Stream
	// The replica's lock guards these.
	begun bool
	job   *uplink.Job // nil if nothing is sent
}

// Stream gives fill a store for the content of one file that is about to be saved,
// whose root it returns. A peer is sent the content while fill runs.
func (l *Lease) Stream(fill func(content.Store) (content.Ref, error)) error {
	s := &stream{local: local{l}}
	s.written = l.writer.Stream(s.send)
	ref, err := fill(s)
	if s.begun && err == nil {
		l.r.mu.LockFor(l.lane)
		defer l.r.mu.Unlock()
		if s.job != nil {
			l.r.sender.queue.Write(s.job, s.written.Untold())
			l.r.sender.queue.Finish(s.job, ref.ID)
			l.r.sender.review()
		}
	}
	return err
}

func (s *stream) Put(id content.ChunkID, sealed []byte) error {
	err := s.Lease.Put(id, sealed)
	if err == nil {
		s.written.Add([]uplink.Chunk{{ID: id, Size: int32(len(sealed))}})
	}
	return err
}

func (s *stream) Batch(fill func(content.Store) error) error {
	written, err := s.batch(fill)
	if err == nil {
		s.written.Add(written)
	}
	return err
}

func (s *stream) send(on lane.Lane, written []uplink.Chunk) {
	l, r := s.Lease, s.r
	r.mu.LockFor(on)
	defer r.mu.Unlock()
	if !s.begun && (r.withheld.minder == nil || r.knowsRules()) { // Or else its version will be withheld.
		r.sender.refresh()
		s.job = l.keepStream(r.sender.queue.Begin(l.lane == lane.Urgent))
	}
	s.begun = true
	if s.job != nil {
		r.sender.queue.Write(s.job, written)
		r.sender.review()
	}
}

// keepStream has a job, which may be nil, end with the lease. It needs the replica's lock.
func (l *Lease) keepStream(job *uplink.Job) *uplink.Job {
	if job != nil {
		l.streams = append(l.streams, job)
		l.streamed.Store(true)
	}
	return job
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
