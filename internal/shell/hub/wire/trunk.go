package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/pace"
)

// Each frame of a trunk is one of these, the number of a line, and the rest.
const (
	trunkNotice = 1 + iota // of no line
	trunkOpen
	trunkData
	trunkCredit
	trunkClose
)

const (
	// maxLines is well over what a keeper opens.
	maxLines = 4096
	// A line sends a segment at a time, and only while less than that waits to be written.
	segmentSize = 128 << 10
)

var errTrunk = errors.New("the other hub has broken the rules of a trunk")

// A Trunk shares a Pipe between two hubs among many lines, and notices that belong to none.
// A line whose reader is slow holds up no other, and a notice waits for at most two segments.
// It is safe for concurrent use.
type Trunk struct {
	pipe     *Pipe
	due      chan struct{}
	lineTurn chan struct{} // full while a line waits for room in the queue
	drained  chan struct{}
	ended    chan struct{}

	mu        sync.Mutex
	queue     Batch
	lingering bool
	lines     map[uint64]*Line
	last      uint64 // the number of the latest line
}

// NewTrunk takes over a Pipe. The caller must then call Run.
func NewTrunk(pipe *Pipe) *Trunk {
	return &Trunk{
		pipe: pipe, lines: map[uint64]*Line{}, ended: make(chan struct{}),
		due: make(chan struct{}, 1), lineTurn: make(chan struct{}, 1), drained: make(chan struct{}, 1),
	}
}

// Run carries everything until the Pipe fails or is closed, and then ends all lines. Neither function may block,
// and a notice is valid only during the call. Opened is nil at the end that has dialled, since only that opens lines.
func (t *Trunk) Run(notice func([]byte), opened func(*Line)) error {
	var writer sync.WaitGroup
	writer.Go(t.write)
	err := t.read(notice, opened)
	t.pipe.Reset()
	t.mu.Lock()
	close(t.ended)
	for _, l := range t.lines {
		l.end(err)
	}
	clear(t.lines)
	t.mu.Unlock()
	writer.Wait()
	return err
}

// Close makes Run return. It does not block.
func (t *Trunk) Close() { t.pipe.Close() }

// Reset is Close, and drops what has yet to leave.
func (t *Trunk) Reset() { t.pipe.Reset() }

// Ended reports whether the trunk carries nothing any more.
func (t *Trunk) Ended() bool {
	select {
	case <-t.ended:
		return true
	default:
		return false
	}
}

// Notify queues a notice, which may wait so long for company. Notices arrive in order. The caller must bound what it queues.
func (t *Trunk) Notify(notice []byte, linger time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.enqueue(trunkNotice, 0, notice)
	if linger == 0 {
		pace.Poke(t.due)
	} else if !t.lingering {
		t.lingering = true
		time.AfterFunc(linger, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			if t.lingering = false; len(t.queue.data) > 0 {
				pace.Poke(t.due)
			}
		})
	}
}

// Open starts a line, which costs no round trip.
func (t *Trunk) Open() (*Line, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.Ended() {
		return nil, net.ErrClosed
	}
	l := t.addLine(t.last + 1)
	t.enqueue(trunkOpen, l.number, nil)
	return l, nil
}

// enqueue is called with the lock.
func (t *Trunk) enqueue(kind byte, line uint64, rest []byte) {
	if !t.Ended() {
		t.queue.Add(func(b []byte) []byte { return append(binary.AppendUvarint(append(b, kind), line), rest...) })
	}
}

func (t *Trunk) write() {
	var batch Batch
	for {
		select {
		case <-t.due:
		case <-t.ended:
			return
		}
		t.mu.Lock()
		batch, t.queue = t.queue, batch
		t.mu.Unlock()
		pace.Poke(t.drained)
		if t.pipe.SendBatch(&batch) != nil {
			t.pipe.Close()
		}
		if cap(batch.data) > 8*segmentSize { // Notices have piled up, which is rare.
			batch = Batch{}
		}
	}
}

func (t *Trunk) read(notice func([]byte), opened func(*Line)) error {
	for s := newSegment(); ; {
		frame, err := t.pipe.Receive(s.buf)
		if err != nil {
			return err
		}
		r := compact.NewReader(frame)
		kind, number := r.Byte(), r.Uvarint()
		switch s.unread = r.Rest(); {
		case !r.OK():
			err = errTrunk
		case kind == trunkNotice:
			notice(s.unread)
		case kind == trunkOpen && opened != nil:
			var l *Line
			if l, err = t.accept(number); err == nil {
				opened(l)
			}
		default:
			s, err = t.deliver(kind, number, s)
		}
		if err != nil {
			return err
		}
	}
}

func (t *Trunk) accept(number uint64) (*Line, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if number != t.last+1 || len(t.lines) == maxLines {
		return nil, errTrunk
	}
	return t.addLine(number), nil
}

// deliver gives a line what has come for it, and returns the segment for the next frame.
func (t *Trunk) deliver(kind byte, number uint64, s *segment) (*segment, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch l := t.lines[number]; {
	case kind < trunkData || kind > trunkClose || number > t.last:
		return nil, errTrunk
	case l == nil: // This end has closed it.
	case kind == trunkData:
		return l.take(s)
	case kind == trunkCredit:
		r := compact.NewReader(s.unread)
		if l.credit += int(r.UpTo(uint64(LineWindow - l.credit))); r.Finish() != nil {
			return nil, errTrunk
		}
		pace.Poke(l.credited)
	default:
		delete(t.lines, number)
		l.end(fmt.Errorf("the other hub has hung up: %w", net.ErrClosed))
	}
	return s, nil
}
