package files

import (
	"context"
	"io"

	"lockbox/internal/rules/content"
)

// A source is content to be saved: head, and then rest. It stops a long copy when
// its context ends.
type source struct {
	ctx  context.Context
	head []byte
	rest io.Reader
}

func (s *source) Read(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if len(s.head) == 0 {
		return s.rest.Read(p)
	}
	n := copy(p, s.head)
	s.head = s.head[n:]
	return n, nil
}

func (s *source) SkipHole() int64 {
	if sparse, ok := s.rest.(content.HoleSkipper); ok && len(s.head) == 0 {
		return sparse.SkipHole()
	}
	return 0
}

// runs reads content in order, and can skip its holes.
type runs struct {
	r  *content.Reader
	at int64
}

func (s *runs) Read(p []byte) (int, error) {
	if s.at >= s.r.Size() {
		return 0, io.EOF
	}
	end, _, err := s.r.Run(s.at)
	if err != nil {
		return 0, err
	}
	n, err := s.r.ReadAt(p[:min(int64(len(p)), end-s.at)], s.at)
	s.at += int64(n)
	return n, err
}

func (s *runs) SkipHole() (n int64) {
	if s.at < s.r.Size() {
		if end, hole, err := s.r.Run(s.at); hole && err == nil {
			n, s.at = end-s.at, end
		}
	}
	return n
}
