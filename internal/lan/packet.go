package lan

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"lockbox/internal/circle"
)

const (
	service = "_lockbox._tcp.local."
	version = "v=1"
	ttl     = 120
	saltLen = 8
	tagLen  = 8
	// maxAddrs bounds what one packet can make a device dial.
	maxAddrs = 8
)

// alias names a device so that only someone who knows its circle's id and its
// key can recognise it.
func alias(id circle.ID, device circle.DeviceID, salt [saltLen]byte) string {
	mac := hmac.New(sha256.New, id[:])
	mac.Write(slices.Concat([]byte("lockbox lan 1"), salt[:], device[:]))
	return hex.EncodeToString(mac.Sum(salt[:])[:saltLen+tagLen])
}

func isAlias(name string, id circle.ID, device circle.DeviceID) bool {
	raw, err := hex.DecodeString(name)
	return err == nil && len(raw) == saltLen+tagLen && alias(id, device, [saltLen]byte(raw)) == name
}

func packQuestion() []byte {
	return pack(dns.Message{Questions: []dns.Question{{Name: dns.MustNewName(service), Type: dns.TypePTR, Class: dns.ClassINET}}})
}

// packAnswer makes a DNS-SD announcement, with the alias for a host name too.
// The addresses share one port.
func packAnswer(alias string, addrs []string) []byte {
	instance, host := dns.MustNewName(alias+"."+service), dns.MustNewName(alias+".local.")
	record := func(name dns.Name, body dns.ResourceBody) dns.Resource {
		return dns.Resource{Header: dns.ResourceHeader{Name: name, Class: dns.ClassINET, TTL: ttl}, Body: body}
	}
	srv := &dns.SRVResource{Target: host}
	records := []dns.Resource{
		record(dns.MustNewName(service), &dns.PTRResource{PTR: instance}),
		record(instance, srv),
		record(instance, &dns.TXTResource{TXT: []string{version}}),
	}
	for _, addr := range addrs {
		a, err := netip.ParseAddrPort(addr)
		if err != nil || a.Addr().IsLoopback() {
			continue
		}
		if srv.Port = a.Port(); a.Addr().Is4() {
			records = append(records, record(host, &dns.AResource{A: a.Addr().As4()}))
		} else {
			records = append(records, record(host, &dns.AAAAResource{AAAA: a.Addr().As16()}))
		}
	}
	return pack(dns.Message{Header: dns.Header{Response: true, Authoritative: true}, Answers: records})
}

func pack(m dns.Message) []byte {
	b, err := m.Pack()
	if err != nil {
		panic(err) // every name in it is ours, and short
	}
	return b
}

// A packet is a question for Lockbox devices, one's answer, or neither.
type packet struct {
	question bool
	alias    string
	addrs    []string
}

func parsePacket(b []byte) (p packet) {
	var m dns.Message
	if m.Unpack(b) != nil {
		return p
	}
	if !m.Response {
		p.question = slices.ContainsFunc(m.Questions, func(q dns.Question) bool { return q.Name.String() == service })
		return p
	}
	var (
		port  uint16
		known bool
		ips   []netip.Addr
	)
	for _, r := range m.Answers {
		switch body := r.Body.(type) {
		case *dns.SRVResource:
			if name, ours := strings.CutSuffix(r.Header.Name.String(), "."+service); ours {
				p.alias, port = name, body.Port
			}
		case *dns.TXTResource:
			known = slices.Contains(body.TXT, version)
		case *dns.AResource:
			ips = append(ips, netip.AddrFrom4(body.A))
		case *dns.AAAAResource:
			ips = append(ips, netip.AddrFrom16(body.AAAA))
		}
	}
	for _, ip := range ips {
		if known && port != 0 && ip.IsGlobalUnicast() && len(p.addrs) < maxAddrs {
			p.addrs = append(p.addrs, netip.AddrPortFrom(ip, port).String())
		}
	}
	return p
}
