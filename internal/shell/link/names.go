package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
)

// The system's resolver gives a silent name server five seconds before it asks the next, which is
// longer than anyone waits for a hub. So after resolverLead a second resolver starts beside it,
// which gives each server only serverWait. It reads the same settings, and only its successes count.
const (
	resolverLead = 150 * time.Millisecond
	serverWait   = 400 * time.Millisecond
)

var hastyResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, server)
	if err == nil {
		time.AfterFunc(serverWait, func() { _ = conn.Close() }) // It fails only if the answer has come.
	}
	return conn, err
}}

var errOvertaken = errors.New("another resolver answered first")

// withResolvers runs attempt with the system's resolver and, if that is slow, with the hasty one. An attempt calls
// claim once it has its addresses, and must give up if that is false. The result is that of the first to claim.
func withResolvers[T any](ctx context.Context, attempt func(_ context.Context, r *net.Resolver, claim func() bool) (T, error)) (T, error) {
	var winner atomic.Pointer[net.Resolver]
	claim := func(r *net.Resolver, endOther func()) func() bool {
		return func() bool {
			if winner.CompareAndSwap(nil, r) {
				endOther()
			}
			return winner.Load() == r
		}
	}
	usual, endUsual := context.WithCancel(ctx)
	defer endUsual()
	hasty, endHasty := context.WithCancel(ctx)
	defer endHasty()
	var second T
	var secondErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		if pace.Sleep(hasty, resolverLead) {
			second, secondErr = attempt(hasty, hastyResolver, claim(hastyResolver, endUsual))
		}
	}()
	claimUsual := claim(net.DefaultResolver, endHasty)
	if first, err := attempt(usual, net.DefaultResolver, claimUsual); claimUsual() {
		return first, err
	}
	<-done
	return second, secondErr
}

// Lookup returns a host's addresses.
func Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip}, nil
	}
	return withResolvers(ctx, func(ctx context.Context, r *net.Resolver, claim func() bool) ([]netip.Addr, error) {
		ips, err := r.LookupNetIP(ctx, "ip", host)
		if err == nil && !claim() {
			return nil, errOvertaken
		}
		return ips, err
	})
}

// dialTCP is d.DialContext, with Lookup's way of resolving. d has a Control.
func dialTCP(ctx context.Context, d net.Dialer, addr string) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(addr); err == nil {
		return d.DialContext(ctx, "tcp", addr)
	}
	return withResolvers(ctx, func(ctx context.Context, r *net.Resolver, claim func() bool) (net.Conn, error) {
		own := d
		own.Resolver = r
		own.Control = func(network, resolved string, socket syscall.RawConn) error {
			if !claim() {
				return errOvertaken
			}
			return d.Control(network, resolved, socket)
		}
		return own.DialContext(ctx, "tcp", addr)
	})
}
