package wire

import (
	"encoding/binary"
	"net"
	"slices"
	"sync"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/link"
)

// LineWindow is how much a line may send that has not been read. It fills 450 Mbit/s at 150 ms.
const LineWindow = 8 << 20

// A Line is to its user what a Pipe is, on a Trunk. One goroutine receives, and any may send.
type Line struct {
	trunk             *Trunk
	number            uint64
	turn              chan struct{} // full while a frame is being written
	arrived, credited chan struct{}
	ended             chan struct{}
	err               error // why, once it has

	// The trunk's lock guards these.
	credit   int // bytes that it may send
	segments []*segment
	unread   int // bytes in those
	owed     int // bytes read since the last credit that it gave
}

// A segment is some of a line's bytes, in the buffer into which they were read.
type segment struct{ buf, unread []byte }

var segments sync.Pool

func newSegment() *segment {
	if s, ok := segments.Get().(*segment); ok {
		return s
	}
	return &segment{buf: make([]byte, 1+binary.MaxVarintLen64+segmentSize)}
}

// addLine is called with the lock.
func (t *Trunk) addLine(number uint64) *Line {
	l := &Line{
		trunk: t, number: number, credit: LineWindow, ended: make(chan struct{}),
		turn: make(chan struct{}, 1), arrived: make(chan struct{}, 1), credited: make(chan struct{}, 1),
	}
	t.lines[number], t.last = l, number
	return l
}

// end is called once, with the trunk's lock.
func (l *Line) end(err error) {
	l.err = err
	close(l.ended)
}

// take keeps a segment, or a copy of a small one, and returns one that is free.
func (l *Line) take(s *segment) (*segment, error) {
	if l.unread += len(s.unread); len(s.unread) == 0 || l.unread+l.owed > LineWindow {
		return nil, errTrunk
	}
	pace.Poke(l.arrived)
	if len(s.unread) < segmentSize/4 {
		l.segments = append(l.segments, &segment{unread: slices.Clone(s.unread)})
		return s, nil
	}
	l.segments = append(l.segments, s)
	return newSegment(), nil
}

// Receive reads the next frame into buf[:0], which may be nil. It fails once all that came before the end has been read.
func (l *Line) Receive(buf []byte) ([]byte, error) {
	return link.ReadFrame(lineReader{l}, buf, parcel.MaxFrame)
}

type lineReader struct{ *Line }

func (l lineReader) Read(b []byte) (int, error) {
	s, err := l.first()
	if err != nil {
		return 0, err
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	t := l.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(s.unread) == 0 {
		l.segments[0], l.segments = nil, l.segments[1:]
		if s.buf != nil {
			segments.Put(s)
		}
	}
	l.unread, l.owed = l.unread-n, l.owed+n
	if l.owed >= LineWindow/8 {
		t.enqueue(trunkCredit, l.number, binary.AppendUvarint(nil, uint64(l.owed)))
		l.owed = 0
		pace.Poke(t.due)
	}
	return n, nil
}

// first waits for a segment.
func (l *Line) first() (*segment, error) {
	for {
		l.trunk.mu.Lock()
		waiting, err := l.segments, l.err
		l.trunk.mu.Unlock()
		if len(waiting) > 0 {
			return waiting[0], nil
		} else if err != nil {
			return nil, err
		}
		select {
		case <-l.arrived:
		case <-l.ended:
		}
	}
}

// Send writes a frame, and waits while the other end is behind.
func (l *Line) Send(frame []byte) error {
	var b Batch
	b.Add(func(b []byte) []byte { return append(b, frame...) })
	return l.SendBatch(&b)
}

// SendBatch is Send for all of a Batch, which it empties.
func (l *Line) SendBatch(b *Batch) (err error) {
	l.turn <- struct{}{}
	defer func() { <-l.turn }()
	for rest := b.data; len(rest) > 0 && err == nil; {
		var n int
		n, err = l.sendSegment(rest)
		rest = rest[n:]
	}
	b.data = b.data[:0]
	return err
}

// sendSegment waits for credit, and only then takes its turn among the lines.
func (l *Line) sendSegment(data []byte) (int, error) {
	t := l.trunk
	if err := l.lockWhen(l.credited, func() bool { return l.credit > 0 }); err != nil {
		return 0, err
	}
	t.mu.Unlock()
	select {
	case t.lineTurn <- struct{}{}:
		defer func() { <-t.lineTurn }()
	case <-l.ended:
		return 0, l.err
	}
	if err := l.lockWhen(t.drained, func() bool { return len(t.queue.data) < segmentSize }); err != nil {
		return 0, err
	}
	defer t.mu.Unlock()
	n := min(len(data), l.credit, segmentSize)
	l.credit -= n
	t.enqueue(trunkData, l.number, data[:n])
	pace.Poke(t.due)
	return n, nil
}

// lockWhen returns with the trunk's lock once something holds, or without it once the line has ended.
func (l *Line) lockWhen(changed <-chan struct{}, holds func() bool) error {
	t := l.trunk
	for {
		t.mu.Lock()
		err := l.err
		if err == nil && holds() {
			return nil
		}
		t.mu.Unlock()
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-l.ended:
		}
	}
}

// Close does not block, and lets what has been sent arrive. It may be called more than once.
func (l *Line) Close() {
	t := l.trunk
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.err == nil {
		delete(t.lines, l.number)
		l.end(net.ErrClosed)
		t.enqueue(trunkClose, l.number, nil)
		pace.Poke(t.due)
	}
}

// Reset is Close, since a line cannot take back what it has given to the trunk. See Recall.
func (l *Line) Reset() { l.Close() }

// Recall keeps all that the line has yet to deliver from leaving, at the cost of its whole trunk. It does not block.
func (l *Line) Recall() { l.trunk.Reset() }
