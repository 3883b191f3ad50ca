package device

import (
	"sync"
	"time"

	"lockbox/internal/base/pool"
	"lockbox/internal/shell/hub/wire"
)

const (
	// maxGathered is about the most that leaves for a depot in one write.
	maxGathered = 256 << 10
	// A write that takes longer than quickWrite has waited for the link, and not for the processor.
	quickWrite = 4 * time.Millisecond
	// maxReadAhead bounds the frames that have been read, and wait while earlier ones are stored.
	maxReadAhead = 8
)

// A gatherer joins the frames that are ready into one write, while the link takes them as fast as they come.
// On a slower link each goes by itself, so that a smaller parcel can pass between them.
type gatherer struct {
	batch  wire.Batch
	target int
}

// gather fills the batch from next, which appends a frame to buf[:0] or returns nil. It returns the frames' size.
func (g *gatherer) gather(next func(buf []byte) []byte) (size int) {
	for more := true; more; {
		n := g.batch.AddNext(next)
		size += n
		more = n > 0 && size < g.target
	}
	return size
}

func (g *gatherer) noteSent(size int, took time.Duration) {
	g.target = 0
	if took < quickWrite {
		g.target = min(2*size, maxGathered)
	}
}

// readInTurn reads a frame into a buffer and takes it, until either fails.
func readInTurn(read func(buf []byte) ([]byte, error), take func([][]byte) error) (err error) {
	for frames := make([][]byte, 1); err == nil; {
		frames[0], err = read(frames[0])
		if err == nil {
			err = take(frames)
		}
	}
	return err
}

var readBuffers pool.Pool[[]byte]

// readAhead is readInTurn with the reading on one of tasks. take is given all the frames that have come since its
// last call, and gets every frame before a failure to read is returned. If take fails, the caller makes read fail.
func readAhead(tasks *sync.WaitGroup, read func(buf []byte) ([]byte, error), take func([][]byte) error) error {
	arrived, stop := make(chan *[]byte, maxReadAhead), make(chan struct{})
	defer close(stop)
	var failure error
	tasks.Go(func() {
		defer close(arrived)
		for {
			buf := readBuffers.Get()
			*buf, failure = read(*buf)
			if failure != nil {
				return
			}
			select {
			case arrived <- buf:
			case <-stop:
				return
			}
		}
	})
	for first := range arrived {
		bufs, frames := []*[]byte{first}, [][]byte{*first}
		for range len(arrived) {
			buf := <-arrived
			bufs, frames = append(bufs, buf), append(frames, *buf)
		}
		if err := take(frames); err != nil {
			return err
		}
		for _, buf := range bufs {
			readBuffers.Put(buf)
		}
	}
	return failure
}
