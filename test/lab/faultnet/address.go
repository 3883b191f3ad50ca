// Package faultnet carries a party's datagrams and connections over real sockets,
// with the link and the silent partitions of a plan. Datagrams, which carry all
// that devices send each other directly, meet a link that acts on packets.
// Connections meet its delay and rate, and its losses by way of a model of TCP.
//
// Each party has a made-up address in the IPv6 documentation range, so nothing
// that it announces or dials can lead outside the run. A process has one real
// port for all its parties. A packet or a connection opens with the addresses of its
// two ends, and since every process has the plan and the start time, each end
// knows by itself when the two are cut apart.
package faultnet

import (
	"encoding/binary"
	"net"
	"net/netip"
)

// Party is a device, by circle and slot, or else one of the values below.
type Party struct{ Circle, Slot int32 }

// Parties outside any circle have these in place of one.
const (
	hubs int32 = -1 - iota
	admins
	desks
)

var (
	// Admin is the organisation's admin.
	Admin = Party{Circle: admins}
	// Desk is where a process takes the lab's own calls. No fault applies to it.
	Desk = Party{Circle: desks}
)

// Hub is the i-th hub.
func Hub(i int) Party { return Party{hubs, int32(i)} }

// Device is the device in a circle's slot.
func Device(circle, slot int) Party { return Party{int32(circle), int32(slot)} }

// IsDevice reports whether p belongs to a circle.
func (p Party) IsDevice() bool { return p.Circle >= 0 }

const port = 7000

var prefix = netip.MustParsePrefix("2001:db8::/32")

// Addr is the party's made-up address.
func (p Party) Addr() net.Addr { return net.TCPAddrFromAddrPort(p.addrPort()) }

func (p Party) addrPort() netip.AddrPort {
	ip := prefix.Addr().As16()
	binary.BigEndian.PutUint32(ip[4:], uint32(p.Circle))
	binary.BigEndian.PutUint32(ip[12:], uint32(p.Slot))
	return netip.AddrPortFrom(netip.AddrFrom16(ip), port)
}

// ParseAddr reverses Addr.
func ParseAddr(addr string) (Party, bool) {
	parsed, _ := netip.ParseAddrPort(addr) // After an error it is no party's.
	return partyAt(parsed)
}

func partyAt(addr netip.AddrPort) (Party, bool) {
	ip := addr.Addr().As16()
	p := Party{int32(binary.BigEndian.Uint32(ip[4:])), int32(binary.BigEndian.Uint32(ip[12:]))}
	return p, prefix.Contains(addr.Addr()) && addr.Port() == port
}

// preamble opens every real connection.
type preamble struct{ From, To Party }
