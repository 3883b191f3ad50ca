package link

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/test/bubble"
)

// An end is a Conn with a scripted Session.
type end struct {
	*Conn
	ended   chan error
	got     [lane.Count]chan []byte // unbuffered: a test that does not read is a stuck disk
	refuse  error
	stopped chan struct{}

	mu    sync.Mutex
	queue [lane.Count][][]byte
}

type script struct{ *end }

func (s script) Next(l lane.Lane, buf []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue[l]) == 0 {
		return nil
	}
	buf = append(buf, s.queue[l][0]...)
	s.queue[l] = s.queue[l][1:]
	return buf
}

func (s script) Stage(l lane.Lane, frame []byte) func() error {
	return func() error { return s.Receive(l, frame) }
}

func (s script) Receive(l lane.Lane, frame []byte) error {
	select {
	case s.got[l] <- bytes.Clone(frame):
	case <-s.stopped:
	}
	return s.refuse
}

func (script) Close() {}

func (e *end) enqueue(l lane.Lane, frames ...[]byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.queue[l] = append(e.queue[l], frames...)
}

func (e *end) push(l lane.Lane, frames ...[]byte) {
	e.enqueue(l, frames...)
	e.Wake(l)
}

func (e *end) waiting(l lane.Lane) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.queue[l])
}

func secure(t testing.TB, a, b net.Conn) (client, server *tls.Conn) {
	t.Helper()
	done := make(chan error)
	go func() {
		var err error
		server, _, err = Server(t.Context(), b, testKey(2), ProtoSync)
		done <- err
	}()
	client, _, err := Client(t.Context(), a, testKey(1), ProtoSync)
	if err := errors.Join(err, <-done); err != nil {
		t.Fatal(err)
	}
	return client, server
}

func newEnd(t testing.TB, c *tls.Conn, up, down *Limit) *end {
	return serveEnd(t, NewConn(c, up, down))
}

func serveEnd(t testing.TB, c *Conn) *end {
	e := &end{Conn: c, ended: make(chan error, 1), stopped: make(chan struct{})}
	e.got = [lane.Count]chan []byte{make(chan []byte), make(chan []byte)}
	e.Attach(script{e})
	var serving sync.WaitGroup
	serving.Go(func() { e.ended <- e.Serve(func([]byte) error { return nil }) })
	t.Cleanup(func() { close(e.stopped); e.Reset(); serving.Wait() })
	return e
}

func overTCP(t testing.TB) (a, b *end) {
	x, y := socketPair(t)
	client, server := secure(t, x, y)
	return newEnd(t, client, nil, nil), newEnd(t, server, nil, nil)
}

// overPipe is for a synctest bubble. The limits apply to what a sends to b.
func overPipe(t *testing.T, up, down *Limit) (a, b *end) {
	x, y := net.Pipe()
	client, server := secure(t, x, y)
	return newEnd(t, client, up, nil), newEnd(t, server, nil, down)
}

func frames(count, size int) [][]byte {
	all := make([][]byte, count)
	for i := range all {
		all[i] = bytes.Repeat([]byte{byte(i)}, size)
	}
	return all
}

func TestLanesKeepTheirOrderBothWays(t *testing.T) {
	a, b := overTCP(t)
	exchange(t, a, b, 200)
}

// exchange sends frames of all sizes on both lanes, both ways, and checks what arrives.
func exchange(t *testing.T, a, b *end, count int) {
	source := rand.NewChaCha8([32]byte{})
	var readers sync.WaitGroup
	for _, pair := range [][2]*end{{a, b}, {b, a}} {
		for l := range lane.Count {
			want := [][]byte{make([]byte, MaxFrame), {1}}
			for range count {
				frame := make([]byte, 1+source.Uint64()%(1<<(source.Uint64()%21)))
				_, _ = source.Read(frame)
				want = append(want, frame)
			}
			pair[0].push(l, want...)
			readers.Go(func() {
				for i, frame := range want {
					if !bytes.Equal(<-pair[1].got[l], frame) {
						t.Errorf("lane %d: frame %d differs", l, i)
					}
				}
			})
		}
	}
	readers.Wait()
}

func TestUrgentPassesBulkThatTheReceiverCannotTake(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, b := overPipe(t, nil, nil)
		const count, size = 64, 512 << 10
		a.push(lane.Bulk, frames(count, size)...)
		synctest.Wait()
		if taken := count - a.waiting(lane.Bulk); taken*size > credit+size {
			t.Errorf("%d frames left a sender whose peer took none", taken)
		}
		a.push(lane.Urgent, []byte("eviction"))
		if got := <-b.got[lane.Urgent]; string(got) != "eviction" {
			t.Errorf("got %q", got)
		}
		for i := range count {
			if got := <-b.got[lane.Bulk]; got[0] != byte(i) {
				t.Fatalf("bulk frame %d came in place of %d", got[0], i)
			}
		}
	})
}

func TestBulkYieldsToAWholeBurstOfUrgentFrames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, b := overPipe(t, nil, nil)
		a.push(lane.Urgent, frames(100, 10)...)
		synctest.Wait() // the reader is stuck on the first, and the writer on the next
		a.push(lane.Bulk, frames(100, 10)...)
		for i := range 90 {
			synctest.Wait()
			select {
			case <-b.got[lane.Bulk]:
				t.Fatalf("a bulk frame went ahead of urgent frame %d", i)
			default:
				<-b.got[lane.Urgent]
			}
		}
	})
}

func TestLimits(t *testing.T) {
	const rate, size, count = 1 << 20, 512 << 10, 40
	for _, direction := range []string{"upload", "download"} {
		for l, laneName := range []string{"urgent", "bulk"} {
			t.Run(direction+"/"+laneName, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					up, down := newLimit(rate), (*Limit)(nil)
					if direction == "download" {
						up, down = down, up
					}
					a, b := overPipe(t, up, down)
					start := time.Now()
					a.push(lane.Lane(l), frames(count, size)...)
					for range count {
						<-b.got[l]
						if lane.Lane(l) == lane.Bulk {
							sent := time.Now()
							a.push(lane.Urgent, []byte("record"))
							if <-b.got[lane.Urgent]; time.Since(sent) > 0 {
								t.Errorf("an urgent frame waited %v for bulk", time.Since(sent))
							}
						}
					}
					if took := time.Since(start); took < 19*time.Second || took > 21*time.Second {
						t.Errorf("20 MiB at 1 MiB/s took %v", took)
					}
				})
			})
		}
	}
}

func TestRefusedPeerGetsTheLastFrames(t *testing.T) {
	member, removed := overTCP(t)
	member.refuse = errors.New("not a member")
	member.enqueue(lane.Urgent, frames(50, 100_000)...)
	removed.push(lane.Urgent, frames(2000, 1000)...) // it keeps talking through the close
	<-member.got[lane.Urgent]
	for i := range 50 {
		select {
		case <-removed.got[lane.Urgent]:
		case err := <-removed.ended:
			t.Fatalf("closed after %d frames: %v", i, err)
		}
	}
	if err := <-removed.ended; !errors.Is(err, io.EOF) {
		t.Errorf("the removed side ended with %v", err)
	}
	if err := <-member.ended; !errors.Is(err, member.refuse) {
		t.Errorf("the member ended with %v", err)
	}
}

func TestResetDiscardsWhatTheKernelHolds(t *testing.T) {
	x, y := socketPair(t)
	client, server := secure(t, x, y)
	a := newEnd(t, client, nil, nil)
	a.push(lane.Urgent, frames(64, MaxFrame)...)
	if _, err := server.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	a.Reset()
	// An orderly close would deliver the queue, and then the end of the stream.
	if _, err := io.Copy(io.Discard, y); err == nil {
		t.Error("the stream ended in good order")
	}
}

func TestHeartbeats(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, b := overPipe(t, nil, nil)
		for range 30 {
			time.Sleep(2 * time.Second)
			a.Beat(time.Now())
			synctest.Wait()
			if silence := b.Beat(time.Now()); silence > 8*time.Second {
				t.Fatalf("a beating peer was silent for %v", silence)
			}
		}
		time.Sleep(20 * time.Second)
		if silence := b.Beat(time.Now()); silence < 20*time.Second {
			t.Errorf("a stopped peer was silent for only %v", silence)
		}
	})
}

func piece(h header) []byte {
	var b [pieceHeaderLen]byte
	h.put(&b)
	return append(b[:], bytes.Repeat([]byte{1}, min(h.size, maxPiece))...)
}

// feed gives wire to a Conn whose session takes no bulk, and returns how it ended.
func feed(t *testing.T, wire []byte) error {
	x, y := net.Pipe()
	client, server := secure(t, x, y)
	e := newEnd(t, server, nil, nil)
	var peer sync.WaitGroup
	defer peer.Wait()
	peer.Go(func() { _, _ = io.Copy(io.Discard, client) })
	peer.Go(func() { _, _ = client.Write(wire); Reset(client) })
	for {
		select {
		case <-e.got[lane.Urgent]:
		case <-e.ctx.Done():
			for {
				select {
				case <-e.got[lane.Bulk]:
				case err := <-e.ended:
					return err
				}
			}
		}
	}
}

func TestBadPiecesEndTheConnection(t *testing.T) {
	for name, wire := range map[string][]byte{
		"too many stripes": piece(header{size: 1, width: maxStripes + 1}),
		"unopened stripes": piece(header{size: 1, width: 1}),
		"oversized frame":  piece(header{kind: kindUrgent, size: 1, rest: MaxFrame}),
		"oversized note":   piece(header{kind: kindNote, size: MaxNote + 1, rest: 0}),
		"changed length":   append(piece(header{kind: kindBulk, size: 1, rest: 5}), piece(header{kind: kindBulk, size: 1, rest: 9})...),
		"ack of no bytes":  piece(header{kind: kindAck, size: ackLen, rest: 0}),
		"over credit":      bytes.Repeat(piece(header{kind: kindBulk, size: maxPiece, rest: 0}), credit/maxPiece+1),
		"tiny over credit": bytes.Repeat(piece(header{kind: kindBulk, size: 1, rest: 0}), credit/frameCost+1),
	} {
		if err := feed(t, wire); !errors.Is(err, errMalformed) {
			t.Errorf("%s: ended with %v", name, err)
		}
	}
}

func FuzzPieces(f *testing.F) {
	f.Add(append(piece(header{kind: kindUrgent, size: 2, rest: 1}), piece(header{kind: kindUrgent, size: 1, rest: 0})...))
	f.Add(append(piece(header{kind: kindBulk, size: 2, rest: 0}), piece(header{kind: kindNote, size: 3, rest: 0})...))
	f.Fuzz(func(t *testing.T, wire []byte) {
		if feed(t, wire) == nil {
			t.Error("the connection ended without a cause")
		}
	})
}

func TestBufferClasses(t *testing.T) {
	for n := 1; n <= MaxFrame; n += 1 + n/97 {
		index, size := class(n)
		again, same := class(size)
		if size < n || size > max(minBuffer, n+n/4) || again != index || same != size {
			t.Fatalf("%d bytes get class %d of %d bytes, which is class %d of %d", n, index, size, again, same)
		}
	}
}
