package link

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/apernet/quic-go"
)

// noteCaller is called at the first packet of each incoming connection.
func (e *Endpoint) noteCaller(ctx context.Context, info *quic.ClientInfo) (context.Context, error) {
	if addr, ok := info.RemoteAddr.(*net.UDPAddr); ok {
		from, at := placeOf(addr.AddrPort()), time.Now()
		e.callers.Store(from, at)
		context.AfterFunc(ctx, func() { e.callers.CompareAndDelete(from, at) })
	}
	return ctx, nil
}

// CalledAt returns when a connection from addr began that is still open or in its
// handshake, or zero. The address may be forged.
func (e *Endpoint) CalledAt(addr netip.AddrPort) time.Time {
	found, _ := e.callers.Load(placeOf(addr))
	at, _ := found.(time.Time)
	return at
}
