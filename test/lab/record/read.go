package record

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Shard is one shard's record.
type Shard struct {
	*Run
	Events []*Event
	// Whole is false if the record stops short, at about time Last.
	Whole bool
	Last  time.Duration
}

// ReadShard parses a record. A last line that was cut short is ignored.
func ReadShard(r io.Reader) (*Shard, error) {
	s := new(Shard)
	lines := bufio.NewReaderSize(r, 1<<16)
	for n := 1; ; n++ {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) && s.Run != nil {
			return s, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", n, err)
		}
		if err := s.add(bytes.TrimSpace(line)); err != nil {
			return nil, fmt.Errorf("line %d: %w", n, err)
		}
	}
}

func (s *Shard) add(line []byte) error {
	e := new(Event)
	if err := json.Unmarshal(line, e); err != nil {
		return err
	}
	if s.Run == nil {
		if e.Run == nil || e.Run.Version != Version || e.Run.Workload == nil {
			return fmt.Errorf("this is not a record of version %d", Version)
		}
		s.Run = e.Run
		return e.Run.Workload.Validate()
	}
	switch {
	case (e.Kind == Logged || e.Kind == Rewrapped) && e.Log == nil, (e.Kind == Ended || e.Kind == Searched) && e.Final == nil:
		return fmt.Errorf("the %s event is incomplete", e.Kind)
	case e.Kind == Closed:
		s.Whole = true
	}
	s.Events, s.Last = append(s.Events, e), max(s.Last, e.At)
	return nil
}

// Merge reads the records of all the shards of one run, and returns them in
// the shards' order.
func Merge(paths []string) ([]*Shard, error) {
	shards := make([]*Shard, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, path := range paths {
		group.Go(func() error {
			f, err := os.Open(path)
			if err != nil {
				return err
			}
			defer f.Close()
			if shards[i], err = ReadShard(f); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(shards, func(a, b *Shard) int { return cmp.Compare(a.Shard, b.Shard) })
	for i, s := range shards {
		if s.Shard != i || s.Shards != len(shards) || !reflect.DeepEqual(s.Workload, shards[0].Workload) {
			return nil, fmt.Errorf("give one record for each of the %d shards of one run", s.Shards)
		}
	}
	return shards, nil
}
