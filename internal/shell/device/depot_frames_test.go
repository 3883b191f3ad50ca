package device

import (
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
)

func TestFramesAreGatheredOnlyWhileTheLinkKeepsUp(t *testing.T) {
	const frame = 60 << 10
	var g gatherer
	ready := 100
	next := func(buf []byte) []byte {
		if ready == 0 {
			return nil
		}
		ready--
		return append(buf[:0], make([]byte, frame)...)
	}
	var counts []int
	for _, quick := range []bool{true, true, true, true, false, false, true, true} {
		size := g.gather(next)
		counts = append(counts, size/frame)
		if quick {
			g.noteSent(size, 0)
		} else {
			g.noteSent(size, quickWrite)
		}
	}
	if want := []int{1, 2, 4, 5, 5, 1, 1, 2}; !slices.Equal(counts, want) {
		t.Errorf("the writes had %v frames, want %v", counts, want)
	}
	ready = 1
	if size := g.gather(next); size != frame {
		t.Errorf("the last frame came to %d bytes", size)
	}
}

func TestReadingAheadGivesEveryFrameBeforeTheFailure(t *testing.T) {
	const count = maxReadAhead + 1
	var tasks sync.WaitGroup
	defer tasks.Wait()
	taking, allRead, read := make(chan struct{}), make(chan struct{}), byte(0)
	var runs [][]byte
	err := readAhead(&tasks, func(buf []byte) ([]byte, error) {
		switch read {
		case 1:
			<-taking
		case count:
			close(allRead)
			return nil, io.EOF
		}
		read++
		return append(buf[:0], read), nil
	}, func(frames [][]byte) error {
		if runs == nil {
			close(taking)
			<-allRead
		}
		runs = append(runs, slices.Concat(frames...))
		return nil
	})
	if !errors.Is(err, io.EOF) || !slices.EqualFunc(runs, [][]byte{{1}, {2, 3, 4, 5, 6, 7, 8, 9}}, slices.Equal) {
		t.Errorf("it took %v, and ended with %v", runs, err)
	}
}

func TestReadingAheadEndsWhenAFrameIsRefused(t *testing.T) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	err := readAhead(&tasks, func(buf []byte) ([]byte, error) { return append(buf[:0], 1), nil }, func([][]byte) error { return io.ErrNoProgress })
	if !errors.Is(err, io.ErrNoProgress) {
		t.Error(err)
	}
}
