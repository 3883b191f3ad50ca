package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
)

// The system's resolver gives a silent name server five seconds before it asks the next, which is longer
// than anyone waits for a hub. So after resolverLead more resolvers start beside it, in rounds that are serverLead apart.
// They read the same settings, but each asks only one of the servers, and only its success counts. Each round
// has one more server, and asks the earlier ones again, since a network that is just coming up loses questions.
const (
	resolverLead = 150 * time.Millisecond
	serverLead   = 400 * time.Millisecond
	maxServers   = 3 // as in resolv.conf
)

// addressLead is how long one of a name's addresses has before the next is tried too, as in RFC 8305.
const addressLead = 250 * time.Millisecond

var errOtherServer = errors.New("another resolver asks that server")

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

// withResolvers runs lookup with the system's resolver and, while that is slow, with the others.
func withResolvers(ctx context.Context, lookup func(context.Context, *net.Resolver) ([]netip.Addr, error)) ([]netip.Addr, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		ips []netip.Addr
		err error
	}
	answers := make(chan answer)
	run := func(r *net.Resolver) {
		if ips, err := lookup(ctx, r); err == nil || r == net.DefaultResolver {
			select {
			case answers <- answer{ips, err}:
			case <-ctx.Done():
			}
		}
	}
	go run(net.DefaultResolver)
	for servers, lead := 1, resolverLead; ; servers, lead = min(servers+1, maxServers), serverLead {
		select {
		case a := <-answers:
			return a.ips, a.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(lead):
		}
		var taken sync.Map
		for range servers {
			go run(loneResolver(&taken))
		}
	}
}

// Lookup returns a host's addresses, with the families taking turns, so that one that is broken holds up little.
func Lookup(ctx context.Context, host string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{ip.Unmap()}, nil
	}
	ips, err := withResolvers(ctx, func(ctx context.Context, r *net.Resolver) ([]netip.Addr, error) {
		return r.LookupNetIP(ctx, "ip", host)
	})
	return alternate(ips), err
}

// alternate keeps the order within each family.
func alternate(ips []netip.Addr) (all []netip.Addr) {
	ips = slices.Clone(ips)
	for next := 0; len(ips) > 0; {
		ip := ips[next].Unmap()
		all, ips = append(all, ip), slices.Delete(ips, next, next+1)
		next = max(0, slices.IndexFunc(ips, func(other netip.Addr) bool { return other.Unmap().Is4() != ip.Is4() }))
	}
	return all
}

// dialTCP is d.DialContext, with Lookup's way of resolving. It races the addresses, where that would give each two seconds.
func dialTCP(ctx context.Context, d net.Dialer, addr string) (net.Conn, error) {
	host, port, _ := net.SplitHostPort(addr) // The dial reports a bad address.
	if host == "" {
		return d.DialContext(ctx, "tcp", addr)
	}
	ips, err := Lookup(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	var dials []pace.Try[net.Conn]
	for _, ip := range ips {
		dials = append(dials, func(ctx context.Context) (net.Conn, error) {
			return d.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port))
		})
	}
	return pace.First(ctx, min(addressLead, connectTimeout/2/time.Duration(len(ips))), Reset, dials...)
}
