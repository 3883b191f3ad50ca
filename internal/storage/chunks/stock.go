// Package chunks lists, reads and writes the chunks of contents. It is the one path that they
// take between this disk and a program, a peer or a depot. It needs no lock of its caller's.
//
// Three things are left to the caller. It checks the epoch again after a read, and before the bytes
// leave. It releases a Writer only once a version names what that has put. And it calls nothing
// durable before the store's commit.
package chunks

import (
	"errors"
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/storage/store"
)

// Stock is the chunks on this disk, as trees. It is safe for concurrent use.
type Stock struct {
	Chunks *store.Chunks
	// Damaged is called, and must not block, when a chunk has failed its check.
	Damaged func()
	// Wrote is called after each batch with its error. It must not write.
	Wrote func(error)

	// whole remembers lists that have all their chunks here, so that a small edit
	// of a large file costs little to check.
	mu         sync.Mutex
	whole      map[content.Ref]lane.Lane
	generation uint64
}

// maxWhole lists, at 32 chunks each, span about 60 GB.
const maxWhole = 1 << 15

// ErrBadList reports a list that is here and makes no sense, which is its author's fault.
var ErrBadList = errors.New("a list of chunks does not open")

// Append appends a chunk to buf. The error is store.ErrAbsent or store.ErrDamaged
// if it is not here.
func (s *Stock) Append(buf []byte, id content.ChunkID) ([]byte, error) {
	buf, err := s.Chunks.Append(buf, id)
	if errors.Is(err, store.ErrDamaged) {
		s.Damaged()
	}
	return buf, err
}

// Children opens a list that is on this disk.
func (s *Stock) Children(list content.Ref) ([]content.Ref, error) {
	return s.open(list, content.Children)
}

func (s *Stock) open(list content.Ref, parse func(content.Ref, []byte) ([]content.Ref, error)) ([]content.Ref, error) {
	sealed, err := s.Append(nil, list.ID)
	if err != nil {
		return nil, err
	}
	children, err := parse(list, sealed)
	if err != nil {
		return nil, errors.Join(ErrBadList, err)
	}
	return children, nil
}

// KnownWhole reports whether all the chunks under a list are known to be here, and which commit makes them durable.
func (s *Stock) KnownWhole(list content.Ref) (commit lane.Lane, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	commit, ok = s.whole[list]
	return commit, ok && s.generation == s.Chunks.Generation()
}

// NoteWhole remembers a list whose walk began in the given generation.
func (s *Stock) NoteWhole(list content.Ref, commit lane.Lane, generation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if generation != s.Chunks.Generation() {
		return
	} else if s.whole == nil || s.generation != generation || len(s.whole) == maxWhole {
		s.whole, s.generation = map[content.Ref]lane.Lane{}, generation
	}
	s.whole[list] = commit
}

// Rest gives up what the Stock remembers.
func (s *Stock) Rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.whole = nil
}
