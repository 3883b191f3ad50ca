package stage

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"lockbox/test/lab/faultnet"
)

type doubler struct {
	hang func()
}

func (d *doubler) Double(n int, twice *int) error {
	if n == 0 {
		d.hang()
	} else if n < 0 {
		return errors.New("that is negative")
	}
	*twice = 2 * n
	return nil
}

type countingListener struct {
	net.Listener
	accepted atomic.Int32
}

func (l *countingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	l.accepted.Add(1)
	return c, err
}

func TestAPollerDialsAgainOnlyAfterACallIsLeftUnanswered(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	impatient, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	sw, counted := &faultnet.Switch{}, &countingListener{Listener: socket}
	if err := ServeDesk(t.Context(), sw, &doubler{func() { giveUp(); <-t.Context().Done() }}); err != nil {
		t.Fatal(err)
	}
	go func() { _ = sw.Serve(counted) }()

	var p Poller
	for _, c := range []struct {
		n, want, dials int
	}{{1, 2, 1}, {-1, 0, 1}, {2, 4, 1}, {0, 0, 1}, {3, 6, 2}} {
		ctx := t.Context()
		if c.n == 0 {
			ctx = impatient
		}
		got, err := Poll[int](ctx, &p, socket.Addr().String(), "Double", c.n)
		if dials := int(counted.accepted.Load()); got != c.want || (err == nil) != (c.n > 0) || dials != c.dials {
			t.Fatalf("asked about %d: %d, %v, after %d dials", c.n, got, err, dials)
		}
	}
}
