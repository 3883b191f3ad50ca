package mesh

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/link"
)

const (
	maxHandshakes = 64
	// greetingTimeout is how long a dialler may take, after the handshake, to
	// say that it wants the connection.
	greetingTimeout = 10 * time.Second
	// acceptPause gives a process that is out of descriptors time to close some.
	acceptPause = 100 * time.Millisecond
)

func (m *Mesh) acceptAll() {
	for m.ctx.Err() == nil {
		raw, err := m.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			m.cfg.Logger.Warn("cannot accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		m.handshakes <- struct{}{} // Close frees the slots
		m.work.Go(func() { m.answer(raw, false) })
	}
}

// Accept takes a connection that a hub relays from another device.
func (m *Mesh) Accept(raw net.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.log != nil && m.ctx.Err() == nil {
		select {
		case m.handshakes <- struct{}{}:
			m.work.Go(func() { m.answer(raw, true) })
			return
		default:
		}
	}
	link.Reset(raw)
}

// answer serves an incoming connection. It holds one of the handshake slots
// until the connection has become a session.
func (m *Mesh) answer(raw net.Conn, relayed bool) {
	freeSlot := m.slot()
	defer freeSlot()
	t, id, err := link.Server(m.ctx, raw, m.cfg.Key, link.ProtoSync, link.ProtoInvite)
	if err != nil {
		m.cfg.Logger.Debug("refused a connection", "from", raw.RemoteAddr(), "err", err)
		return
	}
	if t.ConnectionState().NegotiatedProtocol == link.ProtoInvite {
		defer context.AfterFunc(m.ctx, func() { link.Reset(t) })()
		defer t.Close()
		m.cfg.Invite(m.ctx, t, id)
		return
	}
	m.awaitGreeting(id, &session{conn: link.NewConn(t, m.up, m.down), relayed: relayed}, freeSlot)
}

// slot returns the function that gives back a handshake slot, once.
func (m *Mesh) slot() func() { return sync.OnceFunc(func() { <-m.handshakes }) }

func (m *Mesh) awaitGreeting(id circle.DeviceID, s *session, freeSlot func()) {
	defer freeSlot()
	ctx, cancel := context.WithTimeout(m.ctx, greetingTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, s.conn.Reset)
	m.serve(id, s, func() { keep(); cancel(); freeSlot() })
}
