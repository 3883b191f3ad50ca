package lan

import (
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const port = 5353

var groups = []netip.AddrPort{netip.MustParseAddrPort("224.0.0.251:5353"), netip.MustParseAddrPort("[ff02::fb]:5353")}

// A socket is joined to one group on one interface.
type socket struct {
	*net.UDPConn
	ifi net.Interface
}

func openSocket(ifi net.Interface, group netip.AddrPort) (*socket, error) {
	conn, err := bind(ifi, group)
	if err != nil {
		return nil, err
	}
	const hops = 255 // section 11
	var p interface {
		JoinGroup(*net.Interface, net.Addr) error
		SetMulticastInterface(*net.Interface) error
		SetMulticastLoopback(bool) error
	}
	if group.Addr().Is4() {
		p4 := ipv4.NewPacketConn(conn)
		p, err = p4, errors.Join(p4.SetMulticastTTL(hops), p4.SetTTL(hops))
	} else {
		p6 := ipv6.NewPacketConn(conn)
		p, err = p6, errors.Join(p6.SetMulticastHopLimit(hops), p6.SetHopLimit(hops))
	}
	// Looping back lets another home on this machine hear.
	err = errors.Join(err, p.JoinGroup(&ifi, net.UDPAddrFromAddrPort(group)), p.SetMulticastInterface(&ifi), p.SetMulticastLoopback(true))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return &socket{conn, ifi}, nil
}

func (s *socket) prefixes() []netip.Prefix { return prefixesOf(&s.ifi) }

// prefixesOf returns an interface's addresses, each with its network's length.
func prefixesOf(ifi *net.Interface) (prefixes []netip.Prefix) {
	addrs, _ := ifi.Addrs() // One that has gone has none.
	for _, addr := range addrs {
		if p, err := netip.ParsePrefix(addr.String()); err == nil {
			prefixes = append(prefixes, p)
		}
	}
	return prefixes
}
