package shard

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/lab/plan"
	"lockbox/internal/lab/stage"
)

// tape is a shard's record. Adding to it never waits for the disk, which the
// devices keep busy, so recording does not slow what it records.
type tape struct {
	file     *os.File
	flushing sync.Mutex
	// copied is closed when the first shard has the whole tape.
	copied chan struct{}
	once   sync.Once

	mu      sync.Mutex
	pending []byte
	size    int64
	sealed  bool
}

func newTape(path string) (*tape, error) {
	f, err := os.Create(path)
	return &tape{file: f, copied: make(chan struct{})}, err
}

// Add appends a whole line.
func (t *tape) Add(line []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.sealed {
		t.pending = append(t.pending, line...)
		t.size += int64(len(line))
	}
}

func (t *tape) Flush() error {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	t.mu.Lock()
	pending := t.pending
	t.pending = nil
	t.mu.Unlock()
	_, err := t.file.Write(pending)
	return err
}

// Seal ends the tape.
func (t *tape) Seal() error {
	t.mu.Lock()
	t.sealed = true
	t.mu.Unlock()
	return t.Flush()
}

func (t *tape) Close() error { return errors.Join(t.Seal(), t.file.Close()) }

// Piece is a part of a record.
type Piece struct {
	Data []byte
	// Last is set on the empty piece that follows a whole record.
	Last bool
}

const pieceSize = 1 << 20

func (t *tape) piece(offset int64) (Piece, error) {
	t.mu.Lock()
	size, sealed := t.size, t.sealed
	t.mu.Unlock()
	if sealed && offset == size {
		t.once.Do(func() { close(t.copied) })
		return Piece{Last: true}, nil
	}
	data := make([]byte, max(0, min(pieceSize, size-offset)))
	n, err := t.file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return Piece{Data: data[:n]}, err
}

// copyWait is how long a finished shard waits for the first to copy its
// record, and how long the first waits for a shard that does not answer.
const copyWait = 2 * time.Minute

// copyRecords has the first shard follow the others' records as they grow, so
// that a destroyed machine takes only its last moments with it. The function
// returned waits until the copies are whole.
func (s *shard) copyRecords(ctx context.Context) func() ([]string, error) {
	if s.Shard != 0 {
		return func() ([]string, error) {
			select {
			case <-s.tape.copied:
				plan.Sleep(ctx, poll) // lets the last answer leave
			case <-time.After(copyWait):
				s.say("the first shard did not copy %s; judge the records by hand", s.Dir.Record(s.Shard))
			case <-ctx.Done():
			}
			return nil, nil
		}
	}
	var group errgroup.Group
	paths := []string{s.Dir.Record(0)}
	for other := 1; other < len(s.Hosts); other++ {
		paths = append(paths, s.Dir.Record(other))
		group.Go(func() error { return s.copyRecord(ctx, other) })
	}
	return func() ([]string, error) { return paths, group.Wait() }
}

func (s *shard) copyRecord(ctx context.Context, other int) error {
	f, err := os.Create(s.Dir.Record(other))
	if err != nil {
		return err
	}
	defer f.Close()
	var offset int64
	for heard := time.Now(); !s.published().Finished || time.Since(heard) < copyWait/4; {
		call, cancel := context.WithTimeout(ctx, callWait)
		piece, err := stage.Call[Piece](call, s.Hosts[other], "Record", offset)
		cancel()
		if err == nil {
			heard = time.Now()
		}
		if _, err := f.Write(piece.Data); err != nil || piece.Last {
			return err
		}
		if offset += int64(len(piece.Data)); len(piece.Data) < pieceSize && !plan.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
	return nil
}
