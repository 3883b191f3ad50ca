package lan

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"slices"
	"testing"

	dns "golang.org/x/net/dns/dnsmessage"

	"lockbox/internal/rules/circle"
)

var (
	ours, theirs    = circle.ID(bytes.Repeat([]byte{0xa1}, 32)), circle.ID{2}
	laptop, desktop = circle.DeviceID(bytes.Repeat([]byte{0xb2}, 32)), circle.DeviceID{4}
	addrs           = []string{"192.168.1.7:7000", "[2001:db8::7]:7000"}
)

func parsedAddrs() []netip.AddrPort {
	return []netip.AddrPort{netip.MustParseAddrPort(addrs[0]), netip.MustParseAddrPort(addrs[1])}
}

func packAnswer(alias string) []byte { return pack(response(records(alias, parsedAddrs()))) }

// firstSighting returns the zero value if the packet has none.
func firstSighting(wire []byte) sighting {
	var m dns.Message
	if m.Unpack(wire) != nil {
		return sighting{}
	}
	wanted(&m, records("00", parsedAddrs()))
	return append(sightings(&m), sighting{})[0]
}

func TestOnlyTheCircleRecognisesAnAnnouncement(t *testing.T) {
	wire := packAnswer(alias(ours, laptop, [saltLen]byte{1}))
	p := firstSighting(wire)
	if !slices.Equal(p.addrs, addrs) || !isAlias(p.alias, ours, laptop) {
		t.Errorf("read as %+v", p)
	}
	if isAlias(p.alias, theirs, laptop) || isAlias(p.alias, ours, desktop) {
		t.Error("it passes for another circle's or device's")
	}
	for _, secret := range [][]byte{ours[:4], laptop[:4]} {
		if bytes.Contains(wire, secret) || bytes.Contains(wire, []byte(hex.EncodeToString(secret))) {
			t.Errorf("it shows %x", secret)
		}
	}
	if next := alias(ours, laptop, [saltLen]byte{2}); next[2*saltLen:] == p.alias[2*saltLen:] {
		t.Error("a new salt leaves the device recognisable")
	}
}

func TestNewerVersionIsIgnored(t *testing.T) {
	newer := bytes.Replace(packAnswer("00"), []byte(version), []byte("v=2"), 1)
	if p := firstSighting(newer); len(p.addrs) > 0 {
		t.Errorf("a newer announcement was read as %+v", p)
	}
}

func FuzzPacket(f *testing.F) {
	f.Add(packQuestion())
	f.Add(packAnswer(alias(ours, laptop, [saltLen]byte{})))
	f.Fuzz(func(t *testing.T, wire []byte) {
		if p := firstSighting(wire); len(p.addrs) > maxAddrs || isAlias(p.alias, theirs, desktop) {
			t.Errorf("read as %+v", p)
		}
	})
}
