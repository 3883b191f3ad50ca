package shard

import (
	"context"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/test/lab/stage"
)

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
				pace.Sleep(ctx, poll) // lets the last answer leave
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
		if offset += int64(len(piece.Data)); len(piece.Data) < pieceSize && !pace.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
	return nil
}
