package lan

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"lockbox/internal/rules/circle"
)

const (
	service = "_lockbox._tcp.local."
	version = "v=1"
	ttl     = 120
	saltLen = 8
	tagLen  = 8
	// These bound what one packet can make a device dial.
	maxAddrs     = 8
	maxSightings = 16

	typeNSEC dns.Type = 47
	// cacheFlush marks a record that only its sender has (section 10.2). In a
	// question the same bit would prefer a unicast reply.
	cacheFlush dns.Class = 1 << 15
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

// records describes a device for DNS-SD, with the alias for a host name too. The
// addresses share one port.
func records(alias string, addrs []netip.AddrPort) []dns.Resource {
	instance, host := alias+"."+service, alias+".local."
	srv := &dns.SRVResource{Target: dns.MustNewName(host)}
	list := []dns.Resource{
		record(service, dns.TypePTR, &dns.PTRResource{PTR: dns.MustNewName(instance)}),
		record(instance, dns.TypeSRV, srv),
		record(instance, dns.TypeTXT, &dns.TXTResource{TXT: []string{version}}),
	}
	var types [4]byte // a bit for each type of record that the host has
	for _, a := range addrs[:min(len(addrs), maxAddrs)] {
		r := record(host, dns.TypeAAAA, &dns.AAAAResource{AAAA: a.Addr().As16()})
		if srv.Port = a.Port(); a.Addr().Is4() {
			r = record(host, dns.TypeA, &dns.AResource{A: a.Addr().As4()})
		}
		types[r.Header.Type/8] |= 0x80 >> (r.Header.Type % 8)
		list = append(list, r)
	}
	// This says which types the host lacks, so that nobody waits for them (section 6.1).
	bits := bytes.TrimRight(types[:], "\x00")
	nsec := slices.Concat([]byte{byte(len(alias))}, []byte(alias+"\x05local\x00"), []byte{0, byte(len(bits))}, bits)
	return append(list, record(host, typeNSEC, &dns.UnknownResource{Type: typeNSEC, Data: nsec}))
}

// serviceList answers a browser that asks which services there are.
func serviceList() []dns.Resource {
	return []dns.Resource{record("_services._dns-sd._udp.local.", dns.TypePTR, &dns.PTRResource{PTR: dns.MustNewName(service)})}
}

func record(name string, kind dns.Type, body dns.ResourceBody) dns.Resource {
	class := dns.ClassINET
	if kind != dns.TypePTR {
		class |= cacheFlush
	}
	return dns.Resource{Header: dns.ResourceHeader{Name: dns.MustNewName(name), Type: kind, Class: class, TTL: ttl}, Body: body}
}

// withTTL changes records for a goodbye or a plain resolver, neither of which flushes a cache.
func withTTL(seconds uint32, list []dns.Resource) []dns.Resource {
	for i := range list {
		list[i].Header.TTL, list[i].Header.Class = seconds, dns.ClassINET
	}
	return list
}

func response(answers []dns.Resource) dns.Message {
	return dns.Message{Header: dns.Header{Response: true, Authoritative: true}, Answers: answers}
}

func pack(m dns.Message) []byte {
	b, err := m.Pack()
	if err != nil {
		panic(err) // every name in it is ours, and short
	}
	return b
}

func sameName(a, b dns.Name) bool { return strings.EqualFold(a.String(), b.String()) }

// wanted returns the records that a query asks for, less those that it says it
// will know for a while yet (section 7.1).
func wanted(query *dns.Message, own []dns.Resource) (answers []dns.Resource) {
	for _, q := range query.Questions {
		if class := q.Class &^ cacheFlush; class != dns.ClassINET && class != dns.ClassANY {
			continue
		}
		before := len(answers)
		for _, r := range own { // NSEC is last, and answers what nothing else did.
			fits := q.Type == r.Header.Type || q.Type == dns.TypeALL || r.Header.Type == typeNSEC && len(answers) == before
			if fits && sameName(q.Name, r.Header.Name) {
				answers = append(answers, r)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(own), func(r dns.Resource) bool {
		return !slices.ContainsFunc(answers, func(a dns.Resource) bool { return a.Body == r.Body }) ||
			slices.ContainsFunc(query.Answers, func(known dns.Resource) bool {
				return known.Header.TTL >= ttl/2 && sameName(known.Header.Name, r.Header.Name) && known.Body.GoString() == r.Body.GoString()
			})
	})
}

// A sighting is where a response says that a device is.
type sighting struct {
	alias string
	addrs []string
}

// sightings reads a response. A gateway between networks may put several
// devices in one, and their addresses in any section.
func sightings(m *dns.Message) (found []sighting) {
	all := slices.DeleteFunc(slices.Concat(m.Answers, m.Additionals), func(r dns.Resource) bool { return r.Header.TTL == 0 })
	for _, r := range all {
		srv, isSRV := r.Body.(*dns.SRVResource)
		name, ours := strings.CutSuffix(strings.ToLower(r.Header.Name.String()), "."+service)
		if !isSRV || !ours || srv.Port == 0 || len(found) == maxSightings {
			continue
		}
		s, known := sighting{alias: name}, false
		for _, other := range all {
			var ip netip.Addr
			switch body := other.Body.(type) {
			case *dns.TXTResource:
				known = known || sameName(other.Header.Name, r.Header.Name) && slices.Contains(body.TXT, version)
			case *dns.AResource:
				ip = netip.AddrFrom4(body.A)
			case *dns.AAAAResource:
				ip = netip.AddrFrom16(body.AAAA)
			}
			if (ip.IsGlobalUnicast() || ip.IsLinkLocalUnicast()) && sameName(other.Header.Name, srv.Target) && len(s.addrs) < maxAddrs {
				s.addrs = append(s.addrs, netip.AddrPortFrom(ip, srv.Port).String())
			}
		}
		if known && len(s.addrs) > 0 {
			found = append(found, s)
		}
	}
	return found
}
