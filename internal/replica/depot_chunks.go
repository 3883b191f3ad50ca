package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/storage/store"
)

// readChunk gives a chunk its Data, and reports whether it could. That lies in buf, behind the place of the frame's
// own fields, so that the frame can be built there too. It lets go of the lock meanwhile.
func (s *DepotSession) readChunk(c *parcel.Chunk, buf []byte) bool {
	const fields = 64
	return lock.Without(&s.r.mu, func() bool {
		read, err := s.r.stock.Append(append(buf[:0], make([]byte, fields)...), c.ID)
		c.Data = read[fields:]
		return err == nil
	})
}

// ReceiveAll is Receive for frames that have come one after another. It stores each run of chunks in one write.
func (s *DepotSession) ReceiveAll(l lane.Lane, frames [][]byte) (err error) {
	for len(frames) > 0 && err == nil {
		run := slices.IndexFunc(frames, func(frame []byte) bool { return !parcel.IsChunk(frame) })
		switch run {
		case 0:
			err, frames = s.Receive(l, frames[0]), frames[1:]
		case -1:
			err, frames = s.receiveChunks(l, frames), nil
		default:
			err, frames = s.receiveChunks(l, frames[:run]), frames[run:]
		}
	}
	return err
}

func (s *DepotSession) receiveChunks(l lane.Lane, frames [][]byte) error {
	r, answers := s.r, make([][]byte, len(frames))
	for i, frame := range frames {
		r.received.Add(int64(len(frame)))
		parsed, err := s.lanes[l].codec.Parse(frame)
		if err != nil {
			return err
		}
		answers[i] = parsed.(*parcel.Chunk).Data
	}
	r.mu.LockFor(l)
	defer r.mu.Unlock()
	if !s.mayTalk() {
		return ErrClosed
	}
	s.heard = r.cfg.Now()
	defer r.clock.Signal(Progress)
	if l == lane.Urgent && s.gifts > 0 && s.listed {
		rest, err := s.takeGifts(answers)
		if err != nil || len(rest) == 0 {
			return err
		}
		answers = rest
	}
	return s.takeChunks(l, answers)
}

// takeChunks takes the depot's answers to requests for chunks, which are empty where it has none. It lets go of the lock meanwhile.
func (s *DepotSession) takeChunks(l lane.Lane, answers [][]byte) error {
	r, w := s.r, &s.lanes[l]
	s.fetching[l] -= len(answers)
	if s.fetching[l] < 0 {
		return errUnasked
	}
	w.served += len(answers)
	for _, data := range answers {
		w.servedBytes += len(data)
	}
	refused, err := s.storeChunks(l, answers)
	if err != nil {
		return err
	}
	// The fetcher looks over all its fetches at each answer, so it is told of about a peer's frame at a time.
	const gatherTime = 10 * time.Millisecond
	now := r.cfg.Now()
	if l == lane.Bulk && !refused && w.served < min(2*maxItems, s.fetching[l]) && w.servedBytes < frameTarget && now.Sub(w.servedAt) < gatherTime {
		return nil
	}
	err = r.wants.fetcher.Served(s.source, l, uint64(w.served), refused, now)
	w.served, w.servedBytes, w.servedAt = 0, 0, now
	r.wants.sweepSoon()
	return err
}

// storeChunks passes over the answers that are empty, and reports whether the disk has had no room. It lets go of the lock meanwhile.
func (s *DepotSession) storeChunks(l lane.Lane, answers [][]byte) (refused bool, err error) {
	r, sealed := s.r, slices.DeleteFunc(answers, func(data []byte) bool { return len(data) == 0 })
	refused = l == lane.Bulk && !r.wants.fetcher.Accepts()
	if len(sealed) > 0 && !refused {
		err = lock.Without(&r.mu, func() error { _, err := r.stock.Take(l, sealed); return err })
		r.collector.NoteArrival(r.cfg.Now())
		r.moved.Add(uint64(len(sealed) * btoi(err == nil)))
	}
	if s.closed || err != nil && !store.IsFull(err) {
		return false, errors.Join(ErrClosed, err)
	}
	return refused || err != nil, nil
}
