package mesh

// A stream through a hub in another site takes eight long round trips to open. So each end of a relayed
// session keeps one ready, with its handshake done, and greets on it if the session's own hub is lost.

import (
	"context"
	"errors"
	"os"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
)

const (
	// The pause before a spare is dialled grows from firstSpare to lastSpare while none can be had.
	firstSpare, lastSpare = time.Second, time.Minute
	// spareGrace is time for the device to follow its session to the spare's hub. If it has
	// not, its own hub was not lost, and the session goes back.
	spareGrace = 2 * tick
)

// A spare is a connection that awaits its greeting.
type spare struct {
	hub string
	use func() // offers it as the session; does not block
}

// keepSpare holds a spare until ctx ends.
func (d *dialler) keepSpare(ctx context.Context, hub Hub) {
	for pause := firstSpare; pace.Sleep(ctx, pause); {
		if pause = min(2*pause, lastSpare); d.holdSpare(ctx, hub) {
			pause = tick
		}
	}
}

// holdSpare returns once a spare has been used or lost, and reports whether there was one.
func (d *dialler) holdSpare(ctx context.Context, hub Hub) bool {
	dialling, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	raw, via, err := hub.DialStandby(dialling, d.id)
	if err != nil {
		return false
	}
	t, err := handshake(dialling, raw, d.cfg.Key, d.id, link.ProtoSpare)
	if err != nil {
		return false
	}
	interrupt := context.AfterFunc(ctx, func() { link.Reset(t) })
	wanted, want := context.WithCancel(context.Background())
	defer want()
	defer context.AfterFunc(wanted, func() { _ = t.SetReadDeadline(time.Now()) })() // If it is closed, the read has ended.
	s := &spare{via, want}
	d.spare.Store(s)
	_, err = t.Read(make([]byte, 1))
	d.spare.CompareAndSwap(s, nil)
	if interrupt() && errors.Is(err, os.ErrDeadlineExceeded) && t.SetReadDeadline(time.Time{}) == nil {
		d.offerSpare(link.NewConn(t, d.port.up, d.port.down), via)
	} else {
		link.Reset(t)
	}
	return true
}

// useSpare offers the spare, if there is one. d may be nil.
func (d *dialler) useSpare(suits func(hub string) bool) {
	if d == nil {
		return
	}
	if s := d.spare.Load(); s != nil && suits(s.hub) {
		s.use()
	}
}

func anyHub(string) bool { return true }

// awaitSpare is awaitGreeting without its time limit, for one connection from each member.
func (a *acceptor) awaitSpare(id circle.DeviceID, s *session) {
	if !a.cfg.Log().Live(id) {
		s.conn.Reset()
		return
	}
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()
	if earlier, ok := a.spares.Swap(id, &cancel); ok {
		(*earlier.(*context.CancelFunc))()
	}
	defer a.spares.CompareAndDelete(id, &cancel)
	keep := context.AfterFunc(ctx, s.conn.Reset)
	a.serve(id, s, func() { keep() })
}
