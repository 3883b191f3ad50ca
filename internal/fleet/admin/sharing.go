package admin

// Only the hubs know which of them keep a user's circles, so a question about one user goes to all. Callers who ask at
// once share a round, and the hubs' work then grows with the time and not with the callers. Nothing is remembered:
// each caller's round begins after it has asked, so its answer is as fresh as one of its own.

import (
	"context"
	"strings"
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

// gatherWait is how long a shared round waits for more callers.
const gatherWait = 40 * time.Millisecond

// A sharing has the rounds of one kind, whose questions are Q and whose answer to them all is A. The zero value is ready.
type sharing[Q, A any] struct {
	mu      sync.Mutex
	callers int
	next    map[string]*sharedRound[Q, A] // those that have yet to begin, by key
}

type sharedRound[Q, A any] struct {
	questions []Q
	waiting   int
	cancel    context.CancelFunc
	done      chan struct{} // is closed once answer is set
	answer    A
}

// ask returns run's answer to some questions that include q, and which others with the same key may be reading.
// A caller who is alone does not wait for company. It fails only if ctx ends.
func (s *sharing[Q, A]) ask(ctx context.Context, key string, q Q, run func(context.Context, []Q) A) (answer A, err error) {
	r := s.enter(ctx, key, q, run)
	defer s.leave(key, r)
	if r == nil {
		return run(ctx, []Q{q}), nil
	}
	select {
	case <-r.done:
		return r.answer, nil
	case <-ctx.Done():
		return answer, ctx.Err()
	}
}

// enter returns the round that a caller is to wait for, or nil if there is no other caller.
func (s *sharing[Q, A]) enter(ctx context.Context, key string, q Q, run func(context.Context, []Q) A) *sharedRound[Q, A] {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.callers++
	if s.callers == 1 {
		return nil
	} else if s.next == nil {
		s.next = map[string]*sharedRound[Q, A]{}
	}
	r := s.next[key]
	if r == nil || len(r.questions) == usersInBatch {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		r = &sharedRound[Q, A]{cancel: cancel, done: make(chan struct{})}
		s.next[key] = r
		go func() { // It ends with its last caller, if not before.
			defer close(r.done)
			if pace.Sleep(ctx, gatherWait) {
				r.answer = run(ctx, s.begin(key, r))
			}
		}()
	}
	r.questions, r.waiting = append(r.questions, q), r.waiting+1
	return r
}

// begin closes a round to further callers, and returns its questions.
func (s *sharing[Q, A]) begin(key string, r *sharedRound[Q, A]) []Q {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next[key] == r {
		delete(s.next, key)
	}
	return r.questions
}

func (s *sharing[Q, A]) leave(key string, r *sharedRound[Q, A]) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.callers--
	if r == nil {
		return
	}
	r.waiting--
	if r.waiting == 0 {
		r.cancel()
		if s.next[key] == r {
			delete(s.next, key)
		}
	}
}

// key is the same for two answers that were built without the same hubs. p may be nil.
func (p *Partial) key() string {
	if p == nil {
		return ""
	}
	return strings.Join(p.Absent, " ")
}
