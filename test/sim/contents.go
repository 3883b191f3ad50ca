package sim

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"lockbox/internal/base/must"
	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// compose makes up a content that is like no other, and stores its chunks.
// It is a small edit of old if that is large.
func (w *world) compose(lease *replica.Lease, old content.Ref) (write folder.Write, err error) {
	var data []byte
	var from *text
	before := w.ledger.texts[old.Sum]
	if old.Size > 100<<10 && before != nil && !w.oneIn(3) {
		data, from = bytes.Clone(before.data), before
	} else {
		size, hole := 30+w.rng.IntN(300), 0
		if w.climate.huge {
			size, hole = 20<<10, 8<<20
		} else if w.climate.large && w.oneIn(4) {
			// A hole makes a file large, to the protocol, at little cost.
			size, hole = pick(w, []int{20 << 10, 20 << 10, 130 << 10}), pick(w, []int{0, 0, 1 << 20})
		}
		data = make([]byte, size+hole)
		_, _ = w.bytes.Read(data[:size])
	}
	copy(data, fmt.Sprintf("%s %08d", secret, w.ledger.tick()))
	stage := newStaging(lease)
	if write.Content, write.Key, err = w.codec.Write(stage, bytes.NewReader(data), old); err == nil {
		err = stage.flush(write.Content)
	}
	if stage.reused { // Even unrelated texts have some bytes in common.
		from = before
	}
	w.ledger.addText(data, write.Content, from)
	return write, err
}

// staging collects the chunks of a write, which the codec may seal on several
// goroutines, so that they reach the disk in an order that replays.
type staging struct {
	lease  *replica.Lease
	mu     sync.Mutex
	chunks map[content.ChunkID][]byte
	// reused is set once flush has met a chunk that the write kept from the old content.
	reused bool
}

func newStaging(lease *replica.Lease) *staging {
	return &staging{lease: lease, chunks: map[content.ChunkID][]byte{}}
}

func (s *staging) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sealed, ok := s.chunks[id]; ok {
		return append(buf[:0], sealed...), nil
	}
	return s.lease.Local().Get(id, buf)
}

func (s *staging) Put(id content.ChunkID, sealed []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chunks[id] = bytes.Clone(sealed)
	return nil
}

func (s *staging) flush(ref content.Ref) error {
	sealed, ok := s.chunks[ref.ID]
	if !ok {
		s.reused = s.reused || ref.Stored()
		return nil
	}
	if ref.Level > 0 {
		for _, child := range must.Get(content.Children(ref, bytes.Clone(sealed))) {
			if err := s.flush(child); err != nil {
				return err
			}
		}
	}
	return s.lease.Put(ref.ID, sealed)
}

// noting is a store that notes the last chunk that it lacked.
type noting struct {
	content.Store
	absent content.ChunkID
}

func (n *noting) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	buf, err := n.Store.Get(id, buf)
	if err != nil {
		n.absent = id
	}
	return buf, err
}

// checkContent reads a file, which must be exactly something that was written.
func (w *world) checkContent(store content.Store, ref content.Ref) error {
	want := w.ledger.texts[ref.Sum]
	if want == nil {
		return errors.New("nobody wrote that content")
	}
	r := content.NewReader(store, ref)
	defer r.Close()
	r.Frugal = true // It starts no goroutine.
	got := comparison{rest: want.data}
	if _, err := r.WriteTo(&got); err != nil {
		return err
	}
	if got.differs || len(got.rest) > 0 {
		return errors.New("the bytes are not those that were written")
	}
	return nil
}

// A comparison matches what is written to it against the bytes that should be.
type comparison struct {
	rest    []byte
	differs bool
}

func (c *comparison) Write(p []byte) (int, error) {
	rest, same := bytes.CutPrefix(c.rest, p)
	c.rest, c.differs = rest, c.differs || !same
	return len(p), nil
}
