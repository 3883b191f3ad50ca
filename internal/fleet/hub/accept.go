package hub

import (
	"context"
	"net"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

const (
	helloTimeout = 8 * time.Second
	acceptPause  = 100 * time.Millisecond

	backlog = 2 * wire.MaxFrame
)

// accepted has an element for each connection that is open.
type accepted chan struct{}

func (a accepted) drop(c net.Conn) {
	_ = c.Close()
	<-a
}

// admit waits for room for one more, and reports whether there is. If there is none, it has one that is silent give way.
func (a accepted) admit(ctx context.Context, giveWay chan<- struct{}) bool {
	for {
		if len(a) < cap(a) {
			giveWay = nil
		}
		select {
		case a <- struct{}{}:
			return true
		case giveWay <- struct{}{}:
			giveWay = nil
		case <-ctx.Done():
			return false
		}
	}
}

// accept serves connections until ctx ends, and waits for them.
func (s *server) accept(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var conns sync.WaitGroup
	defer conns.Wait()
	resumer := link.NewResumer(s.key, wire.Protocols...)
	open := make(accepted, s.connectionLimit())
	turns := newTurns(s, open, func(raw net.Conn) {
		if c, key, hello := s.handshake(ctx, resumer, raw); hello == nil {
			open.drop(raw)
		} else { // A new goroutine leaves behind the deep stack of the handshake.
			conns.Go(func() { s.attend(ctx, c, key, hello); <-open })
		}
	})
	defer turns.close()
	s.turns.Store(turns)
	for {
		raw, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return
			}
			s.log.Warn("cannot accept a connection", "err", err)
			pace.Sleep(ctx, acceptPause)
			continue
		}
		if !open.admit(ctx, turns.giveWay) { // Only now, so that nobody gives way unless another has come.
			_ = raw.Close()
			return
		}
		conns.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
			if turns.join(raw) != nil {
				open.drop(raw)
			}
		})
	}
}

// attend serves a connection, and closes it.
func (s *server) attend(ctx context.Context, c *wire.Conn, key [32]byte, hello wire.Message) {
	defer context.AfterFunc(ctx, c.Close)()
	err := s.serve(ctx, c, key, hello)
	if err == nil {
		c.Close()
		return
	}
	s.metrics.refusals[err.Code].Add(1)
	s.log.Debug("refused", "from", c.RemoteAddr().String(), "reason", err.Reason)
	if c.Before4() {
		err = wire.Refuse(err.Code, err.Reason)
	}
	c.Finish(err)
}

// handshake returns the caller's key and hello, or a nil hello.
func (s *server) handshake(ctx context.Context, resumer link.Resumer, raw net.Conn) (*wire.Conn, [32]byte, wire.Message) {
	hangUp := func() { _ = raw.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	defer time.AfterFunc(helloTimeout, hangUp).Stop()
	s.metrics.handshakes.Add(1)
	secure, key, err := resumer.Server(context.WithoutCancel(ctx), raw)
	if err != nil {
		return nil, key, nil
	}
	c := wire.NewConn(secure, backlog)
	c.ReadLimit = wire.MaxHello
	_, hello, _ := c.Read()
	c.ReadLimit = wire.MaxFrame
	return c, key, hello
}

// serve runs one connection to its end, and returns its last word, if any.
func (s *server) serve(ctx context.Context, c *wire.Conn, key [32]byte, hello wire.Message) *wire.Refusal {
	if c.Resumed() {
		if s.metrics.resumed.Add(1); !wire.Resumable(hello) {
			return wire.Refuse(wire.Denied, "that needs a full handshake")
		}
	}
	if s.personal != nil && !s.personal.allows(hello) {
		return errPersonal
	}
	if c.TooOldFor(hello) {
		return errTooOld
	}
	switch hello := hello.(type) {
	case *wire.Claim:
		return s.claim(c, hello)
	case *wire.Adopted:
		return s.swapAdoptions(c, circle.DeviceID(key), hello)
	case *wire.Attach:
		s.exchangeLists(c, hello.Hubs)
		return s.serveDevice(ctx, c, circle.DeviceID(key), hello)
	case *wire.Watch:
		s.exchangeLists(c, hello.Hubs)
		return s.serveWatcher(ctx, c, circle.DeviceID(key), hello)
	case *wire.Peer:
		s.exchangeLists(c, hello.Hubs)
		return s.peers.serve(ctx, c, org.Key(key))
	case *wire.Admin:
		s.exchangeLists(c, hello.Hubs)
		return s.desk.serve(ctx, c, org.Key(key), hello.Cert)
	case *wire.Unlock:
		s.exchangeLists(c, hello.Hubs)
		return s.shares.unlock(ctx, c, org.Key(key), hello)
	case *wire.Entrust:
		s.exchangeLists(c, hello.Hubs)
		s.peers.follow()
		return s.shares.entrust(ctx, c, circle.DeviceID(key), hello)
	case *wire.Reserve:
		s.exchangeLists(c, hello.Hubs)
		s.peers.follow()
		return s.shares.reserve(ctx, c, circle.DeviceID(key), hello)
	case *wire.Lodge:
		s.exchangeLists(c, hello.Hubs)
		s.peers.follow()
		return s.shares.lodge(ctx, c, circle.DeviceID(key), hello)
	case *wire.Rescue:
		s.exchangeLists(c, hello.Hubs)
		return s.shares.rescue(ctx, c, circle.DeviceID(key), hello)
	case *wire.AskPolicy:
		s.exchangeLists(c, hello.Hubs)
		return s.shares.tellPolicy(c, hello)
	case *wire.Policy:
		return s.shares.recallPolicies(ctx, c, hello)
	case *wire.Runs:
		return s.shares.noteRuns(c, circle.DeviceID(key), hello)
	case *wire.Latched:
		return s.shares.report(c, hello)
	case *wire.Dial:
		return s.relay.dial(ctx, c, circle.DeviceID(key), hello)
	case *wire.Knock:
		return s.relay.knock(ctx, c, hello.Ticket)
	case *wire.Answer:
		return s.relay.answer(c, circle.DeviceID(key), hello.Token)
	case *wire.Depot:
		depotHost{s}.servePipe(ctx, c.Pipe(), circle.DeviceID(key), hello.Circle)
		return nil
	case *wire.Visits:
		depotHost{s}.serveHub(ctx, c, org.Key(key))
		return nil
	case *wire.Clock:
		c.Write(0, &wire.Clock{Now: now()})
		return nil
	case *wire.Probe:
		c.Write(0, &wire.Health{Hubs: s.list.get().Marshal(), Ready: s.unready() == nil})
		return nil
	}
	return wire.Refuse(wire.Denied, wire.ErrUnexpected.Error())
}

// unready says why the hub should not be counted on yet, or returns nil.
func (s *server) unready() *wire.Refusal {
	if s.stalled() {
		return errStalled
	} else if !s.ready.Load() {
		return errRefilling
	}
	return s.unlisted()
}

var errTooOld = wire.Refuse(wire.Denied, "that hub runs a newer Lockbox: upgrade this one")

var errRefilling = wire.Refuse(wire.Refilling, "it is refilling from the other hubs")

// unlisted says why the hub takes no devices or admins, or returns nil.
func (s *server) unlisted() *wire.Refusal {
	if !s.list.get().IsHub(org.KeyOf(s.key)) {
		return wire.Refuse(wire.Full, "it has been removed from the hub list")
	}
	return nil
}
