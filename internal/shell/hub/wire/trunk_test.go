package wire

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
	"lockbox/test/bubble"
)

// joinedPipes returns the two ends of one, which close with the test.
func joinedPipes(t *testing.T) (near, far *Pipe) {
	client, server := net.Pipe()
	var accepting sync.WaitGroup
	accepting.Go(func() {
		if c, _, err := link.Server(t.Context(), server, org.NewKey(), Protocols...); err == nil {
			far = NewConn(c, MaxFrame).Pipe()
		}
	})
	c, _, err := link.ClientOf(t.Context(), client, org.NewKey(), "hub", Protocols...)
	if accepting.Wait(); err != nil || far == nil {
		t.Fatal(err)
	}
	near = NewConn(c, MaxFrame).Pipe()
	near.dialled = true
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

type trunkRig struct {
	*Trunk  // the end that has dialled
	opened  chan *Line
	notices chan string
}

func newTrunkRig(t *testing.T) *trunkRig {
	near, far := joinedPipes(t)
	r := &trunkRig{NewTrunk(near), make(chan *Line, maxLines), make(chan string, 16)}
	go func() { _ = r.Run(func([]byte) {}, nil) }()
	go func() {
		_ = NewTrunk(far).Run(func(b []byte) { r.notices <- string(b) }, func(l *Line) { r.opened <- l })
	}()
	return r
}

// framesOf returns frames of uneven sizes, which add up to more than a line's window.
func framesOf(seed byte) (frames [][]byte) {
	source := rand.NewChaCha8([32]byte{seed})
	sizes := rand.New(source)
	for total := 0; total < LineWindow+LineWindow/4; {
		frame := make([]byte, 1+sizes.IntN(1<<sizes.IntN(22)))
		must.Get(source.Read(frame))
		frames, total = append(frames, frame), total+len(frame)
	}
	return frames
}

func sendAll(t *testing.T, l *Line, frames [][]byte) {
	for _, frame := range frames {
		if err := l.Send(frame); err != nil {
			t.Error(err)
		}
	}
}

func receiveAll(t *testing.T, l *Line, frames [][]byte) {
	for i, want := range frames {
		if got, err := l.Receive(nil); err != nil || !bytes.Equal(got, want) {
			t.Errorf("frame %d of line %d has %d bytes, want %d: %v", i, l.number, len(got), len(want), err)
			return
		}
	}
}

func TestLinesCarryTheirOwnFramesBothWays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newTrunkRig(t)
		var work sync.WaitGroup
		for i := range byte(3) {
			out, back, near := framesOf(2*i), framesOf(2*i+1), must.Get(r.Open())
			work.Go(func() { sendAll(t, near, out) })
			work.Go(func() { receiveAll(t, near, back) })
			far := <-r.opened
			work.Go(func() { sendAll(t, far, back) })
			work.Go(func() { receiveAll(t, far, out) })
		}
		work.Wait()
	})
}

func TestALineThatIsNotReadHoldsUpNothingElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, frames := newTrunkRig(t), framesOf(1)
		stuck, sent := must.Get(r.Open()), make(chan struct{})
		go func() { sendAll(t, stuck, frames); stuck.Close(); close(sent) }()
		unread := <-r.opened
		synctest.Wait()
		select {
		case <-sent:
			t.Fatal("a line has sent more than its window")
		default:
		}
		go sendAll(t, must.Get(r.Open()), frames)
		receiveAll(t, <-r.opened, frames)
		r.Notify([]byte("first"), BeatEvery)
		r.Notify([]byte("second"), 0)
		if got := <-r.notices + <-r.notices; got != "firstsecond" {
			t.Errorf("the notices are %q", got)
		}

		receiveAll(t, unread, frames)
		if _, err := unread.Receive(nil); err == nil {
			t.Error("a line goes on after it was closed")
		}
	})
}

func TestWhoeverWaitsHearsOfTheEnd(t *testing.T) {
	for name, end := range map[string]func(r *trunkRig, near, far *Line){
		"this end":      func(_ *trunkRig, near, _ *Line) { near.Close() },
		"the other end": func(_ *trunkRig, _, far *Line) { far.Close() },
		"the trunk":     func(r *trunkRig, _, _ *Line) { r.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, errs := newTrunkRig(t), make(chan error)
				near := must.Get(r.Open())
				go func() { errs <- near.Send(make([]byte, LineWindow)) }()
				go func() { _, err := near.Receive(nil); errs <- err }()
				far := <-r.opened
				synctest.Wait()
				end(r, near, far)
				if first, second := <-errs, <-errs; first == nil || second == nil {
					t.Error("a line that has ended still works")
				}
			})
		})
	}
}

func FuzzTrunk(f *testing.F) {
	f.Add([]byte{trunkOpen, 1, 0xff, trunkData, 1, 0, 0, 0, 1, 7, 0xff, trunkCredit, 1, 0, 0xff, trunkClose, 1, 0xff, trunkNotice, 0, 9})
	f.Add([]byte{trunkOpen, 1, 0xff, trunkCredit, 1, 1})
	f.Add([]byte{trunkData, 2, 1})
	f.Fuzz(func(t *testing.T, frames []byte) {
		near, far := joinedPipes(t)
		go func() {
			defer near.Close()
			for frame := range bytes.SplitSeq(frames, []byte{0xff}) {
				_ = near.Send(frame)
			}
		}()
		var lines []*Line
		if NewTrunk(far).Run(func([]byte) {}, func(l *Line) { lines = append(lines, l) }) == nil {
			t.Fatal("a trunk has ended for no reason")
		}
		for _, l := range lines {
			for err := error(nil); err == nil; {
				_, err = l.Receive(nil)
			}
			if l.credit > LineWindow {
				t.Fatalf("a line has a credit of %d", l.credit)
			}
		}
	})
}
