// Package lan finds a circle's devices on the local network by multicast DNS,
// without telling anyone else whose they are. Sections are those of RFC 6762.
package lan

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
)

// rescan is how often a Beacon looks for interfaces that came or went without
// changing the device's addresses.
const rescan = time.Minute

// Found receives an announcement. is reports whether a given device made it.
type Found func(is func(circle.DeviceID) bool, addrs []string)

// A Beacon announces one device and listens for the others, with a station for
// each interface and address family.
type Beacon struct {
	circle circle.ID
	self   circle.DeviceID
	found  Found
	cancel context.CancelFunc
	work   sync.WaitGroup
	poke   chan struct{}

	mu    sync.Mutex
	alias string
	addrs []string
	ask   bool

	stations map[place]*running // the Beacon's goroutine owns these
}

// A place is where a station works, and under what name.
type place struct {
	index int
	group netip.AddrPort
	alias string
}

type running struct {
	*station
	stop context.CancelFunc
}

// Start announces self at addrs, and calls found from its own goroutines until
// Close. It fails only if there are networks and none of them can be used.
func Start(id circle.ID, self circle.DeviceID, addrs []string, found Found) (*Beacon, error) {
	ctx, cancel := context.WithCancel(context.Background())
	b := &Beacon{circle: id, self: self, found: found, cancel: cancel, poke: make(chan struct{}, 1), stations: map[place]*running{}}
	b.rename(addrs)
	if err := b.arrange(ctx); err != nil && len(b.stations) == 0 {
		cancel()
		return nil, fmt.Errorf("listen for mDNS: %w", err)
	}
	b.work.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-b.poke:
			case <-time.After(rescan):
			}
			_ = b.arrange(ctx) // What fails is tried again next time.
		}
	})
	return b, nil
}

// Announce replaces the addresses. The device takes a new name with them, so
// that it cannot be followed from one network to the next.
func (b *Beacon) Announce(addrs []string) {
	b.rename(addrs)
	pace.Poke(b.poke)
}

func (b *Beacon) rename(addrs []string) {
	var salt [saltLen]byte
	_, _ = rand.Read(salt[:]) // never fails
	b.mu.Lock()
	defer b.mu.Unlock()
	b.alias, b.addrs = alias(b.circle, b.self, salt), slices.Clone(addrs)
}

// Ask makes the other devices announce themselves soon.
func (b *Beacon) Ask() {
	b.mu.Lock()
	b.ask = true
	b.mu.Unlock()
	pace.Poke(b.poke)
}

// Close says goodbye, and waits for the calls to Found.
func (b *Beacon) Close() {
	b.cancel()
	b.work.Wait()
}

// arrange starts and stops stations to suit the interfaces and the device's name.
func (b *Beacon) arrange(ctx context.Context) error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	b.mu.Lock()
	name, addrs, ask := b.alias, b.addrs, b.ask
	b.ask = false
	b.mu.Unlock()

	next := map[place]*running{}
	for _, ifi := range interfaces {
		const want = net.FlagUp | net.FlagMulticast
		if ifi.Flags&(want|net.FlagLoopback|net.FlagPointToPoint) != want {
			continue
		}
		here := addrsOn(prefixesOf(&ifi), addrs) // section 6.2
		for _, group := range groups {
			at := place{ifi.Index, group, name}
			if s := b.stations[at]; s != nil && slices.Equal(s.addrs, here) {
				if next[at] = s; ask {
					pace.Poke(s.ask)
				}
			} else if len(here) > 0 {
				conn, failure := openSocket(ifi, group)
				if err = errors.Join(err, failure); failure == nil {
					next[at] = b.run(ctx, newStation(conn, group, name, here, func(s sighting) { b.sighted(s, ifi.Name) }))
				}
			}
		}
	}
	for at, s := range b.stations {
		if next[at] != s {
			s.stop()
		}
	}
	b.stations = next
	return err
}

func (b *Beacon) run(ctx context.Context, s *station) *running {
	ctx, stop := context.WithCancel(ctx)
	b.work.Go(func() { s.run(ctx) })
	return &running{s, stop}
}

// sighted passes on what was heard on an interface. A link-local address means something only there.
func (b *Beacon) sighted(s sighting, zone string) {
	for i, addr := range s.addrs {
		if a, err := netip.ParseAddrPort(addr); err == nil && linkLocal(a) {
			s.addrs[i] = netip.AddrPortFrom(a.Addr().WithZone(zone), a.Port()).String()
		}
	}
	b.found(func(id circle.DeviceID) bool { return isAlias(s.alias, b.circle, id) }, s.addrs)
}

// addrsOn returns those of addrs that an interface with the given prefixes has.
// Link-local ones count only if it has no other, as on a bare cable.
func addrsOn(prefixes []netip.Prefix, addrs []string) (here []netip.AddrPort) {
	for _, addr := range addrs {
		if a, err := netip.ParseAddrPort(addr); err == nil && has(prefixes, a) {
			here = append(here, a)
		}
	}
	if others := slices.DeleteFunc(slices.Clone(here), linkLocal); len(others) > 0 {
		return others
	}
	return here
}

func linkLocal(a netip.AddrPort) bool { return a.Addr().IsLinkLocalUnicast() }

func has(prefixes []netip.Prefix, a netip.AddrPort) bool {
	return slices.ContainsFunc(prefixes, func(p netip.Prefix) bool { return p.Addr() == a.Addr() })
}
