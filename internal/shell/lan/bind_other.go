//go:build !linux

package lan

import (
	"net"
	"net/netip"
)

// bind shares the port on the wildcard address, as package net does when it is
// given a group's.
func bind(_ net.Interface, group netip.AddrPort) (*net.UDPConn, error) {
	network := "udp6"
	if group.Addr().Is4() {
		network = "udp4"
	}
	return net.ListenUDP(network, net.UDPAddrFromAddrPort(group))
}
