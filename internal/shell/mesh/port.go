package mesh

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"lockbox/internal/shell/link"
)

// publicLife is how long our address outside the NAT is believed.
const publicLife = 20 * time.Second

// A port is this device's own end of the network: its sockets, and where others
// can find them. It is safe for concurrent use.
type port struct {
	listener net.Listener
	udp      *link.Endpoint // nil if there is none
	bound    netip.AddrPort
	up, down *link.Limit
	// advertised is an address that the user has given, or "".
	advertised string

	mu        sync.Mutex
	local     []netip.Addr // the machine's addresses, if we listen on them all
	addrs     []string
	public    netip.AddrPort // where a hub sees our UDP port
	reflected time.Time      // when it last said so
}

func openPort(cfg *Config, last uint16) (_ *port, err error) {
	o := &port{up: cfg.Upload, down: cfg.Download, advertised: cfg.Advertise}
	addr := cfg.Listen
	if addr == "" {
		addr = ":0"
	}
	if host, number, _ := net.SplitHostPort(addr); number == "0" && last != 0 {
		o.listener, _ = cfg.Network.Listen(net.JoinHostPort(host, strconv.Itoa(int(last)))) // if it is taken, any will do
	}
	if o.listener == nil {
		if o.listener, err = cfg.Network.Listen(addr); err != nil {
			return nil, fmt.Errorf("%w; choose another address with --listen", err)
		}
	}
	if o.bound, err = netip.ParseAddrPort(o.listener.Addr().String()); err != nil {
		_ = o.listener.Close()
		return nil, fmt.Errorf("read the listener's address: %w", err)
	}
	o.addrs = []string{o.bound.String()}
	if o.everywhere() {
		o.local = localAddrs()
		o.addrs = announced(o.local, o.bound.Port())
	}
	o.addrs = o.withAdvertised(o.addrs)
	o.listenUDP(cfg)
	return o, nil
}

// listenUDP opens the TCP listener's port for UDP too. Loopback has no use for it.
func (o *port) listenUDP(cfg *Config) {
	network, ok := cfg.Network.(link.PacketNetwork)
	if !ok || o.bound.Addr().IsLoopback() {
		return
	}
	socket, err := network.ListenPacket(o.bound.String())
	if err != nil {
		cfg.Logger.Warn("cannot listen on UDP, so distant members will be slower to reach", "err", err)
		return
	}
	o.udp = link.NewEndpoint(socket, cfg.Key, o.up, o.down)
	o.udp.Datagram = cfg.Datagram
}

// everywhere reports whether the port is open on all the machine's addresses.
func (o *port) everywhere() bool { return o.bound.Addr().IsUnspecified() }

// pingable returns addr as a place to ping, if it is one.
func (o *port) pingable(addr string) (netip.AddrPort, bool) {
	place, err := netip.ParseAddrPort(addr)
	return place, err == nil && o.udp != nil && !place.Addr().IsLoopback() && place.Addr().Zone() == ""
}

// ping pings addr, if it is pingable.
func (o *port) ping(addr string) {
	if place, ok := o.pingable(addr); ok {
		o.udp.Ping(place)
	}
}

// inside returns the addresses that the machine knows itself by.
func (o *port) inside() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.addrs)
}

// everyNetwork returns the addresses for LAN discovery, which tells each network only its own.
func (o *port) everyNetwork() (addrs []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.everywhere() {
		return slices.Clone(o.addrs)
	}
	for _, ip := range o.local {
		if ip.IsGlobalUnicast() || ip.IsLinkLocalUnicast() {
			addrs = append(addrs, netip.AddrPortFrom(ip, o.bound.Port()).String())
		}
	}
	return addrs
}

// told returns the addresses to tell members, which include the one outside a NAT.
func (o *port) told() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.public.IsValid() {
		return o.addrs
	}
	return usable(append(slices.Clip(o.addrs[:min(len(o.addrs), maxAddrs-1)]), o.public.String()))
}

// askPublic pings a hub, unless it has lately said where it sees us.
func (o *port) askPublic(hub string, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now.Sub(o.reflected) >= publicLife {
		o.ping(hub)
	}
}

// seenAt takes the hub's answer, and reports whether it is news.
func (o *port) seenAt(public netip.AddrPort) (changed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	changed, o.public, o.reflected = public != o.public, public, time.Now()
	return changed
}

// move takes the machine's addresses, and reports whether they have changed, and
// whether one that others may know is gone.
func (o *port) move(local []netip.Addr) (changed, lost bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if local == nil || slices.Equal(local, o.local) {
		return false, false
	}
	lost = slices.ContainsFunc(o.local, func(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !slices.Contains(local, ip) })
	o.local, o.addrs = local, o.withAdvertised(announced(local, o.bound.Port()))
	o.public, o.reflected = netip.AddrPort{}, time.Time{}
	return true, lost
}

// localAddrs returns the machine's addresses, or nil if it cannot tell. IPv4 comes first. In each
// family the first address of a network comes last, since a machine that has it has usually
// made that network itself, for containers or virtual machines.
func localAddrs() []netip.Addr {
	nets, _ := net.InterfaceAddrs()
	var ips []netip.Addr
	rank := map[netip.Addr]int{}
	for _, n := range nets {
		if prefix, err := netip.ParsePrefix(n.String()); err == nil {
			ip := prefix.Addr().Unmap()
			if ips = append(ips, ip); prefix.Masked().Addr().Next() == prefix.Addr() {
				rank[ip] = 1
			}
		}
	}
	slices.SortFunc(ips, func(a, b netip.Addr) int {
		return cmp.Or(a.BitLen()-b.BitLen(), rank[a]-rank[b], a.Compare(b))
	})
	return ips
}

// announced picks the addresses that mean something on another machine. Each
// family gets half the places, since either can have many.
func announced(local []netip.Addr, port uint16) []string {
	var addrs []string
	count := map[bool]int{}
	for _, ip := range local {
		if ip.IsGlobalUnicast() && count[ip.Is4()] < maxAddrs/2 {
			count[ip.Is4()]++
			addrs = append(addrs, netip.AddrPortFrom(ip, port).String())
		}
	}
	if len(addrs) == 0 {
		return []string{net.JoinHostPort("127.0.0.1", strconv.Itoa(int(port)))}
	}
	return addrs
}
