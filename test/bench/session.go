package bench

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

// rowTimeout ends a row whose system has stopped making progress.
const rowTimeout = 40 * time.Minute

// A session is one run of one row.
type session struct {
	Options
	row      string
	phase    string // the part of the row that is running, if it has several
	ctx      context.Context
	cancel   context.CancelFunc
	dir      string
	launch   func(*exec.Cmd) error // starts a timed program
	figures  []*Figure
	streams  uint64 // how many seeded contents have been handed out
	names    int    // how many directories have
	mu       sync.Mutex
	cleanups []func()
}

func (s *session) run(ctx context.Context, row func(*session) error) error {
	s.ctx, s.cancel = context.WithTimeout(ctx, rowTimeout)
	defer s.cancel()
	defer func() {
		for _, f := range slices.Backward(s.cleanups) {
			f()
		}
	}()
	err := s.workIn(s.Dir)
	if s.launch = (*exec.Cmd).Start; s.FsyncDelay > 0 && err == nil {
		s.launch, err = s.slowDisk()
	}
	if err != nil {
		return err
	}
	return row(s)
}

// atEnd runs f when the row ends, before anything registered earlier.
func (s *session) atEnd(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cleanups = append(s.cleanups, f)
}

// workIn puts all that the row makes from now on below parent.
func (s *session) workIn(parent string) error {
	dir, err := os.MkdirTemp(parent, "lb-bench-")
	if err != nil {
		return err
	}
	s.atEnd(func() { _ = os.RemoveAll(dir) }) // scratch: nothing depends on its removal
	s.dir, err = filepath.Abs(dir)
	return err
}

// path returns a name in the scratch directory that nothing has used.
func (s *session) path(prefix string) string {
	s.names++
	return filepath.Join(s.dir, fmt.Sprint(prefix, s.names))
}

// scaled applies the scale to a count or size.
func (s *session) scaled(n int) int { return max(int(float64(n)*s.Scale), 4) }

// pause waits for d, or until the row is cancelled.
func (s *session) pause(d time.Duration) error {
	pace.Sleep(s.ctx, d)
	return s.ctx.Err()
}

// until polls another process until done returns true or an error.
func (s *session) until(every time.Duration, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if err := s.pause(every); err != nil {
			return err
		}
	}
}

// timed returns how long f took.
func timed(f func() error) (time.Duration, error) {
	start := time.Now()
	err := f()
	return time.Since(start), err
}

// inOrder runs steps until one fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
