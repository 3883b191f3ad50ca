package lan

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"

	"lockbox/internal/base/pace"
)

const (
	maxPacket = 9000 // section 17
	// gap is the least time between two multicasts of one record (section 6), and
	// the first interval of announcements and of questions. Each then doubles.
	gap           = time.Second
	announcements = 4         // section 8.3 allows two to eight
	slowest       = time.Hour // between questions (section 5.2)
)

// A link carries packets on one interface.
type link interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	Close() error
	// prefixes returns the interface's addresses as they are now.
	prefixes() []netip.Prefix
}

// A station answers for one name on one link, and asks for the others there. It
// sends no probes, as section 8.1 allows for a name that is known to be unique.
type station struct {
	link    link
	group   netip.AddrPort
	alias   string
	addrs   []netip.AddrPort
	sighted func(sighting)

	ask, asked, listed chan struct{}
}

func newStation(l link, group netip.AddrPort, alias string, addrs []netip.AddrPort, sighted func(sighting)) *station {
	return &station{l, group, alias, addrs, sighted, make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)}
}

// run works until ctx ends, and then says goodbye and closes the link.
func (s *station) run(ctx context.Context) {
	var speakers, listener sync.WaitGroup
	listener.Go(s.listen)
	speakers.Go(func() { s.repeat(ctx, packQuestion(), s.ask, -1, true) })
	speakers.Go(func() { s.repeat(ctx, pack(response(records(s.alias, s.addrs))), s.asked, announcements, false) })
	speakers.Go(func() { s.repeat(ctx, pack(response(serviceList())), s.listed, 0, false) })
	speakers.Wait()
	// On another network, a goodbye would tie the old name to the new one.
	if now := s.link.prefixes(); slices.ContainsFunc(s.addrs, func(a netip.AddrPort) bool { return has(now, a) }) {
		s.send(pack(response(withTTL(0, records(s.alias, s.addrs)))), s.group)
	}
	_ = s.link.Close() // nothing is buffered
	listener.Wait()
}

// repeat multicasts a packet unasked at doubling intervals, so many times or, if
// that is negative, without end. It also sends it when poked, and may then start
// the intervals again.
func (s *station) repeat(ctx context.Context, packet []byte, poked <-chan struct{}, unasked int, restart bool) {
	due, interval := time.Now(), gap
	for {
		var timer <-chan time.Time
		if unasked != 0 {
			timer = time.After(time.Until(due))
		}
		scheduled := false
		select {
		case <-ctx.Done():
			return
		case <-timer:
			scheduled = true
		case <-poked:
			if restart {
				scheduled, interval = true, gap
			}
		}
		// Every device hears a question at once, and many start at once (sections 5.2 and 6).
		if !pace.Sleep(ctx, 20*time.Millisecond+rand.N(100*time.Millisecond)) {
			return
		}
		select {
		case <-poked: // This packet serves that too.
		default:
		}
		if s.send(packet, s.group); scheduled {
			due, interval, unasked = time.Now().Add(interval), min(2*interval+240*time.Millisecond, slowest), max(unasked-1, -1)
		}
		pace.Sleep(ctx, gap)
	}
}

// send ignores errors, such as a family with no address yet. Any packet may be lost.
func (s *station) send(packet []byte, to netip.AddrPort) {
	_, _ = s.link.WriteToUDPAddrPort(packet, to)
}

func (s *station) listen() {
	buf := make([]byte, maxPacket)
	for {
		n, from, err := s.link.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var m dns.Message
		switch {
		case err != nil || m.Unpack(buf[:n]) != nil || m.OpCode != 0 || m.RCode != 0: // section 18
		case !m.Response:
			s.answer(&m, from)
		case from.Port() == port:
			for _, found := range sightings(&m) {
				s.sighted(found)
			}
		}
	}
}

func (s *station) answer(query *dns.Message, from netip.AddrPort) {
	own, list := wanted(query, records(s.alias, s.addrs)), wanted(query, serviceList())
	if from.Port() == port {
		if len(own) > 0 {
			pace.Poke(s.asked)
		}
		if len(list) > 0 {
			pace.Poke(s.listed)
		}
		return
	}
	// A plain resolver gets a plain reply (section 6.7), if it is on the link (section 11).
	near := func(p netip.Prefix) bool { return p.Contains(from.Addr().WithZone("").Unmap()) }
	if answers := slices.Concat(own, list); len(answers) > 0 && slices.ContainsFunc(s.link.prefixes(), near) {
		reply := response(withTTL(10, answers))
		reply.ID, reply.Questions = query.ID, query.Questions
		if packet, err := reply.Pack(); err == nil {
			s.send(packet, from)
		}
	}
}
