package link

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/xtaci/kcp-go/v5"
)

// KCP is a trial of another design: TLS over KCP, a reliable stream on UDP with
// one repair packet in eleven and no congestion control. The Conn's own window
// steers the bulk lane, and the urgent lane is sent at once.
type KCP struct{}

const kcpData, kcpRepair = 20, 2

func tune(s *kcp.UDPSession) net.Conn {
	const intervalMillis, resendAfter, window = 10, 2, 8192
	s.SetNoDelay(1, intervalMillis, resendAfter, 1)
	s.SetWindowSize(window, window)
	s.SetMtu(1450)
	s.SetACKNoDelay(true)
	s.SetWriteDelay(false)
	return &kcpConn{UDPSession: s}
}

// A kcpConn lingers, since KCP forgets what it has yet to resend when it is closed.
type kcpConn struct {
	*kcp.UDPSession
	discard atomic.Bool
}

func (c *kcpConn) SetLinger(seconds int) error {
	c.discard.Store(seconds == 0)
	return nil
}

func (c *kcpConn) Close() error {
	if c.discard.Load() {
		return c.UDPSession.Close()
	}
	time.AfterFunc(closeGrace, func() { _ = c.UDPSession.Close() })
	return c.SetReadDeadline(time.Now())
}

// Dial connects to addr.
func (KCP) Dial(_ context.Context, addr string) (net.Conn, error) {
	s, err := kcp.DialWithOptions(addr, nil, kcpData, kcpRepair)
	if err != nil {
		return nil, err
	}
	return tune(s), s.SetReadBuffer(4 << 20)
}

// Listen accepts connections on addr.
func (KCP) Listen(addr string) (net.Listener, error) {
	l, err := kcp.ListenWithOptions(addr, nil, kcpData, kcpRepair)
	if err != nil {
		return nil, err
	}
	return kcpListener{l}, l.SetReadBuffer(4 << 20)
}

type kcpListener struct{ *kcp.Listener }

func (l kcpListener) Accept() (net.Conn, error) {
	s, err := l.AcceptKCP()
	if err != nil {
		return nil, net.ErrClosed
	}
	return tune(s), nil
}
