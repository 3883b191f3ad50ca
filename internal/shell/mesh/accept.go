package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
)

const (
	maxHandshakes = 64
	// greetingTimeout is how long a dialler may take, after the handshake, to
	// say that it wants the connection.
	greetingTimeout = 10 * time.Second
	// acceptPause gives a process that is out of descriptors time to close some.
	acceptPause = 100 * time.Millisecond
)

// An acceptor takes incoming connections as far as their greetings. It is safe for
// concurrent use.
type acceptor struct {
	*shell
	// serve runs a connection to its end, and calls greeted at the peer's first note.
	serve func(id circle.DeviceID, s *session, greeted func())
	// conn returns a member's connection, or nil.
	conn   func(circle.DeviceID) *link.Conn
	slots  chan struct{} // bounds the connections that are not yet sessions
	spares sync.Map      // from a member to the *context.CancelFunc that ends its spare
}

func (a *acceptor) acceptAll() {
	for a.ctx.Err() == nil {
		raw, err := a.port.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			a.cfg.Logger.Warn("cannot accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		a.slots <- struct{}{} // Close frees the slots
		a.work.Go(func() { a.answer(raw, false) })
	}
}

func (a *acceptor) acceptQUIC(conn *link.Conn, id [32]byte) {
	a.slots <- struct{}{} // Close frees the slots
	a.work.Go(func() { a.awaitGreeting(id, &session{conn: conn}, a.slot()) })
}

// acceptRelayed reports whether there was room for the connection.
func (a *acceptor) acceptRelayed(raw net.Conn) bool {
	select {
	case a.slots <- struct{}{}:
		a.work.Go(func() { a.answer(raw, true) })
		return true
	default:
		return false
	}
}

// answer serves an incoming connection. It holds one of the slots until the
// connection has become a session.
func (a *acceptor) answer(raw net.Conn, relayed bool) {
	freeSlot := a.slot()
	defer freeSlot()
	t, id, err := link.Server(a.ctx, raw, a.cfg.Key, link.ProtoSync, link.ProtoInvite, link.ProtoStripe, link.ProtoSpare)
	if err != nil {
		a.cfg.Logger.Debug("refused a connection", "from", raw.RemoteAddr(), "err", err)
		return
	}
	switch t.ConnectionState().NegotiatedProtocol {
	case link.ProtoInvite:
		defer context.AfterFunc(a.ctx, func() { link.Reset(t) })()
		defer t.Close()
		a.cfg.Invite(a.ctx, t, id)
	case link.ProtoStripe:
		a.takeStripe(id, t)
	case link.ProtoSpare:
		freeSlot()
		a.awaitSpare(id, &session{conn: link.NewConn(t, a.port.up, a.port.down), relayed: relayed})
	default:
		a.awaitGreeting(id, &session{conn: link.NewConn(t, a.port.up, a.port.down), relayed: relayed}, freeSlot)
	}
}

func (a *acceptor) takeStripe(id circle.DeviceID, t *tls.Conn) {
	ctx, cancel := context.WithTimeout(a.ctx, greetingTimeout)
	defer cancel()
	if conn := a.conn(id); conn == nil {
		link.Reset(t)
	} else if err := conn.TakeStripe(ctx, t); err != nil {
		a.cfg.Logger.Debug("refused a stripe", "peer", id, "err", err)
	}
}

// slot returns the function that gives back a slot, once.
func (a *acceptor) slot() func() { return sync.OnceFunc(func() { <-a.slots }) }

func (a *acceptor) awaitGreeting(id circle.DeviceID, s *session, freeSlot func()) {
	defer freeSlot()
	ctx, cancel := context.WithTimeout(a.ctx, greetingTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, s.conn.Reset)
	a.serve(id, s, func() { keep(); cancel(); freeSlot() })
}
