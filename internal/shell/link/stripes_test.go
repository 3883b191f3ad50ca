package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/test/bubble"
)

// A tappedStripe is a stripe's sending socket.
type tappedStripe struct {
	net.Conn
	written         atomic.Int64
	discard, closed atomic.Bool
}

func (s *tappedStripe) Write(p []byte) (int, error) {
	s.written.Add(int64(len(p)))
	return s.Conn.Write(p)
}
func (s *tappedStripe) Close() error          { s.closed.Store(true); return s.Conn.Close() }
func (s *tappedStripe) SetLinger(n int) error { s.discard.Store(n == 0); return nil }

// A stripedPair is a Conn whose dialler has opened its stripes, in a bubble.
type stripedPair struct {
	a, b    *end
	budget  chan struct{}
	mu      sync.Mutex
	stripes []*tappedStripe
}

func overStripes(t *testing.T, test func(*testing.T, *stripedPair)) {
	bubble.Test(t, func(t *testing.T) {
		p := &stripedPair{budget: make(chan struct{}, 1)}
		x, y := net.Pipe()
		client, server := secure(t, x, y)
		a := NewConn(client, nil, nil)
		a.Spread(func(ctx context.Context) (*tls.Conn, error) { return p.dial(ctx, p.b.Conn) }, p.budget)
		p.a, p.b = serveEnd(t, a), newEnd(t, server, nil, nil)
		p.pass(stripeFrom)
		test(t, p)
	})
}

func (p *stripedPair) dial(ctx context.Context, to *Conn) (*tls.Conn, error) {
	x, y := net.Pipe()
	near := &tappedStripe{Conn: x}
	p.mu.Lock()
	p.stripes = append(p.stripes, near)
	p.mu.Unlock()
	go func() {
		if far, _, err := Server(ctx, y, testKey(2), ProtoStripe); err == nil {
			_ = to.TakeStripe(context.WithoutCancel(ctx), far) // the dialler fails too
		}
	}()
	t, _, err := Client(ctx, near, testKey(1), ProtoStripe)
	return t, err
}

func (p *stripedPair) pass(size int) {
	p.a.push(lane.Urgent, make([]byte, size))
	<-p.b.got[lane.Urgent]
	synctest.Wait()
}

// tally returns what the stripes have carried since the last call, and how many did.
func (p *stripedPair) tally() (bytes int64, used, open int) {
	synctest.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.stripes {
		if n := s.written.Swap(0); n > 0 {
			bytes, used = bytes+n, used+1
		}
		if !s.closed.Load() || !s.discard.Load() {
			open++
		}
	}
	return bytes, used, open
}

func (p *stripedPair) idle(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(4 * time.Second) {
		p.a.Beat(time.Now())
	}
}

func TestStripesKeepOrderAndCarryOnlyTheirQuota(t *testing.T) {
	overStripes(t, func(t *testing.T, p *stripedPair) {
		p.tally()
		exchange(t, p.a, p.b, 40)
		if bytes, used, _ := p.tally(); bytes < stripeBurst/2 || bytes > stripeBurst*11/10 || used < maxStripes/2 {
			t.Errorf("%d stripes carried %d bytes", used, bytes)
		}
	})
}

func TestResetDiscardsWhatStripesHaveNotSent(t *testing.T) {
	overStripes(t, func(t *testing.T, p *stripedPair) {
		p.a.push(lane.Urgent, frames(3, 300_000)...) // the peer stops at the first
		if _, _, open := p.tally(); open != maxStripes {
			t.Fatalf("%d stripes are open", open)
		}
		p.a.Reset()
		for _, s := range p.stripes {
			if !s.closed.Load() || !s.discard.Load() {
				t.Fatal("a stripe can still send")
			}
		}
	})
}

func TestIdleStripesAreKeptAliveAndThenClosed(t *testing.T) {
	overStripes(t, func(t *testing.T, p *stripedPair) {
		p.tally()
		p.idle(2 * stripeBeat)
		if _, used, _ := p.tally(); used != maxStripes {
			t.Errorf("%d stripes had a heartbeat", used)
		}
		p.idle(stripeLife + 2*stripeRetry)
		if _, _, open := p.tally(); open > 0 || len(p.budget) > 0 {
			t.Errorf("%d stripes are open after an idle hour", open)
		}
		p.pass(stripeFrom)
		p.tally()
		p.pass(100_000)
		if bytes, _, _ := p.tally(); bytes < 100_000 {
			t.Errorf("new stripes carried %d bytes", bytes)
		}
	})
}

func TestBrokenStripeEndsTheConnection(t *testing.T) {
	overStripes(t, func(t *testing.T, p *stripedPair) {
		stripe := p.a.carrier.(*stream).fan.stripes[1]
		Reset(stripe)
		p.a.push(lane.Urgent, make([]byte, 100_000))
		if a, b := <-p.a.ended, <-p.b.ended; a == nil || b == nil {
			t.Errorf("the ends said %v and %v", a, b)
		}
	})
}

func TestStripeOfAnotherConnectionIsRefused(t *testing.T) {
	overStripes(t, func(t *testing.T, p *stripedPair) {
		_, other := overPipe(t, nil, nil)
		stripe, err := p.dial(t.Context(), other.Conn)
		if err != nil {
			t.Fatal(err)
		}
		hello := append(p.a.carrier.(*stream).binding(), 0)
		if _, err = greetStripe(t.Context(), stripe, hello); err == nil || errors.Is(err, context.Canceled) {
			t.Errorf("its greeting ended with %v", err)
		}
	})
}

func TestSlowPathGetsFewStripes(t *testing.T) {
	for mbit, want := range map[int]int{0: maxStripes / 2, 1: 2, 10: 4, 30: 11, 100: maxStripes} {
		f := fan{rtt: 60 * time.Millisecond, rates: [4]int{mbit * 1000, mbit * 125_000}}
		if got := f.width(); got != want {
			t.Errorf("%d Mbit/s gets %d stripes", mbit, got)
		}
	}
}
