package fec

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/test/bubble"
)

// A lossyPath drops the datagrams that drop picks, counting from 0.
type lossyPath struct {
	to    *Stream
	drop  func(int) bool
	count int
}

func (p *lossyPath) SendDatagram(d []byte) error {
	if p.count++; !p.drop(p.count - 1) {
		p.to.Take(d)
	}
	return nil
}
func (*lossyPath) Hurry(int)          {}
func (*lossyPath) MaxDatagram() int   { return 1200 }
func (*lossyPath) Loss() float64      { return 0.01 }
func (*lossyPath) RTT() time.Duration { return 30 * time.Millisecond }

type counter struct {
	io.Writer
	n atomic.Int64
}

func (c *counter) Write(p []byte) (int, error) { c.n.Add(int64(len(p))); return c.Writer.Write(p) }

// pair returns a sender, its receiver, and the sender's reliable route.
func pair(t *testing.T, drop func(int) bool) (a, b *Stream, reliable *counter) {
	toB, fromA := io.Pipe()
	toA, fromB := io.Pipe()
	path, reliable := &lossyPath{drop: drop}, &counter{Writer: fromA}
	a, b = New(reliable, path, 0), New(fromB, &lossyPath{}, 0)
	path.to = b
	go a.Follow(func() (io.Reader, error) { return toA, nil })
	go b.Follow(func() (io.Reader, error) { return toB, nil })
	t.Cleanup(func() { _ = errors.Join(fromA.Close(), fromB.Close()) })
	return a, b, reliable
}

func TestEveryByteArrivesAndStrayLossesAreNotResent(t *testing.T) {
	const size = 2_000_000
	for name, c := range map[string]struct {
		drop        func(int) bool
		least, most int64 // bytes on the reliable route
	}{
		"stray losses": {func(i int) bool { return i%40 == 0 }, 0, 2000},
		"bursts":       {func(i int) bool { return i%400 < 20 }, 20_000, size / 10},
		"all lost":     {func(int) bool { return true }, size, size * 11 / 10},
	} {
		bubble.Test(t, func(t *testing.T) {
			a, b, reliable := pair(t, c.drop)
			want := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(want)
			go func() {
				for _, part := range [][]byte{want[:1], want[1:5000], want[5000:]} {
					_, _ = a.Write(part)
				}
				_ = a.Close()
			}()
			if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%s: %d bytes arrived, and %v", name, len(got), err)
			}
			time.Sleep(time.Second)
			a.mu.Lock()
			defer a.mu.Unlock()
			if n := reliable.n.Load(); n < c.least || n > c.most || len(a.kept) > 0 {
				t.Errorf("%s: the reliable route carried %d bytes, and %d blocks are still kept", name, n, len(a.kept))
			}
		})
	}
}

func TestWriterWaitsForTheReader(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a, b, _ := pair(t, func(int) bool { return false })
		go func() { _, _ = a.Write(make([]byte, 10*MinWindow)) }()
		if synctest.Wait(); b.err != nil || b.held > MinWindow || b.held < MinWindow/2 {
			t.Errorf("the receiver holds %d bytes, and says %v", b.held, b.err)
		}
	})
}

// FuzzMessages feeds both routes anything. A stream may fail, but it never
// panics or holds more than its window.
func FuzzMessages(f *testing.F) {
	shard := header{Shards: 2, Repair: 1, Value: 3}
	f.Add(shard.message([]byte("ab")), header{Shards: 2, Repair: 1, Index: 2, Value: 3}.message([]byte("cd")))
	f.Add(shard.message([]byte("ab")), header{Kind: kindSent, Shards: 3, Value: 3}.message(nil))
	f.Add(header{Value: 1}.message(nil), header{Kind: kindLacks, Value: 7}.message(nil))
	var flood []byte
	for i := range uint32(9) {
		flood = append(flood, header{Kind: kindSent, Shards: 64, Block: i, Value: maxBlock}.message(nil)...)
	}
	f.Add([]byte{0}, flood)
	f.Fuzz(func(t *testing.T, datagram, reliable []byte) {
		s := New(io.Discard, &lossyPath{}, 0)
		s.Take(datagram)
		s.Follow(func() (io.Reader, error) { return bytes.NewReader(reliable), nil })
		if s.held > MinWindow {
			t.Errorf("it holds %d bytes", s.held)
		}
		_, _ = io.ReadAll(s)
	})
}
