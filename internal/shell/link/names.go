package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// The system's resolver gives a silent name server five seconds before it asks the next, which is longer
// than anyone waits for a hub. So after resolverLead more resolvers start beside it, serverLead apart.
// They read the same settings, but each asks only one of the servers, and only its success counts.
const (
	resolverLead = 150 * time.Millisecond
	serverLead   = 400 * time.Millisecond
	maxServers   = 3 // as in resolv.conf
)

var (
	errOvertaken   = errors.New("another resolver answered first")
	errOtherServer = errors.New("another resolver asks that server")
)

// loneResolver returns one that keeps to the first server which no other has taken.
func loneResolver(taken *sync.Map) *net.Resolver {
	var mu sync.Mutex
	var own string
	owns := func(server string) bool {
		mu.Lock()
		defer mu.Unlock()
		if own == "" {
			if _, lost := taken.LoadOrStore(server, true); !lost {
				own = server
			}
		}
		return own == server
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		if !owns(server) {
			return nil, errOtherServer
		}
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}

// withResolvers runs attempt with the system's resolver and, if that is slow, with the others. An attempt calls
// claim once it has its addresses, and must give up if that is false. The result is that of the first to claim.
func withResolvers[T any](ctx context.Context, attempt func(_ context.Context, r *net.Resolver, claim func() bool) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var winner atomic.Pointer[net.Resolver]
	var taken sync.Map
	result := make(chan func() (T, error), 1)
	run := func(r *net.Resolver) {
		claim := func() bool { return winner.CompareAndSwap(nil, r) || winner.Load() == r }
		if value, err := attempt(ctx, r, claim); winner.Load() == r || r == net.DefaultResolver && claim() {
			result <- func() (T, error) { return value, err }
		}
	}
	go run(net.DefaultResolver)
	for nth := range maxServers {
		start := time.AfterFunc(resolverLead+time.Duration(nth)*serverLead, func() {
			if winner.Load() == nil {
				run(loneResolver(&taken))
			}
		})
		defer start.Stop()
	}
	return (<-result)()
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
