package lan

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/test/bubble"

	dns "golang.org/x/net/dns/dnsmessage"
)

type datagram struct {
	dns.Message
	peer netip.AddrPort
	at   time.Time
}

// A wire is a link with the test at its other end.
type wire struct {
	in     chan datagram
	closed chan struct{}

	mu      sync.Mutex
	out     []datagram
	network string
}

func (w *wire) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	select {
	case d := <-w.in:
		return copy(b, pack(d.Message)), d.peer, nil
	case <-w.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (w *wire) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out = append(w.out, datagram{peer: to, at: time.Now()})
	return len(b), w.out[len(w.out)-1].Unpack(b)
}

func (w *wire) Close() error { close(w.closed); return nil }

func (w *wire) prefixes() []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix(w.network)} }

// sentWithin lets time pass, and returns what was sent since the last call.
func (w *wire) sentWithin(d time.Duration) (responses, questions []datagram) {
	time.Sleep(d)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, d := range w.out {
		if d.Response {
			responses = append(responses, d)
		} else {
			questions = append(questions, d)
		}
	}
	w.out = nil
	return responses, questions
}

func startStation(t *testing.T, sighted func(sighting)) (w *wire, stop func()) {
	w = &wire{in: make(chan datagram), closed: make(chan struct{}), network: "192.168.1.7/24"}
	ctx, stop := context.WithCancel(t.Context())
	go newStation(w, groups[0], "ab", parsedAddrs()[:1], sighted).run(ctx)
	return w, stop
}

func TestStationFallsSilentAndSaysGoodbye(t *testing.T) {
	for network, goodbyes := range map[string]int{"192.168.1.7/24": 1, "10.0.0.9/8": 0} {
		bubble.Test(t, func(t *testing.T) {
			w, stop := startStation(t, nil)
			responses, questions := w.sentWithin(time.Hour)
			if len(responses) < 2 || len(responses) > 8 || len(questions) < 2 {
				t.Errorf("%d announcements and %d questions", len(responses), len(questions))
			}
			for _, sent := range [][]datagram{responses, questions} {
				for i, least := 1, time.Second; i < len(sent); i++ {
					interval := sent[i].at.Sub(sent[i-1].at)
					if interval < least {
						t.Errorf("interval %d is %v, and must be %v or more", i, interval, least)
					}
					least = 2 * interval
				}
			}
			if responses, questions = w.sentWithin(24 * time.Hour); len(responses) > 0 || len(questions) > 25 {
				t.Errorf("an idle day has %d announcements and %d questions", len(responses), len(questions))
			}
			w.network = network
			stop()
			if responses, _ = w.sentWithin(time.Second); len(responses) != goodbyes || goodbyes > 0 && responses[0].Answers[0].Header.TTL != 0 {
				t.Errorf("on %s it leaves with %v", network, responses)
			}
		})
	}
}

func TestStationAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var seen []sighting
		w, _ := startStation(t, func(s sighting) { seen = append(seen, s) })
		w.sentWithin(time.Hour)
		query := func(name string, kind dns.Type, known ...dns.Resource) dns.Message {
			return dns.Message{Header: dns.Header{ID: 7}, Answers: known, Questions: []dns.Question{{Name: dns.MustNewName(name), Type: kind, Class: dns.ClassINET}}}
		}
		const responder, resolver = "192.168.1.8:5353", "192.168.1.8:4000"
		own := records("ab", parsedAddrs()[:1])
		for name, c := range map[string]struct {
			query dns.Message
			from  string
			want  dns.Type // 0 for silence
		}{
			"a browse":             {query(strings.ToUpper(service), dns.TypePTR), responder, dns.TypeSRV},
			"the host":             {query("ab.local.", dns.TypeA), responder, dns.TypeA},
			"the list of services": {query("_services._dns-sd._udp.local.", dns.TypePTR), responder, dns.TypePTR},
			"a known answer":       {query(service, dns.TypePTR, own[0]), responder, 0},
			"one about to expire":  {query(service, dns.TypePTR, withTTL(5, slices.Clone(own))[0]), responder, dns.TypePTR},
			"another service":      {query("_ipp._tcp.local.", dns.TypePTR), responder, 0},
			"a plain resolver":     {query("ab.local.", dns.TypeA), resolver, dns.TypeA},
			"a type that it lacks": {query("ab.local.", dns.TypeAAAA), resolver, typeNSEC},
			"a resolver from afar": {query("ab.local.", dns.TypeA), "192.0.2.1:4000", 0},
		} {
			from := netip.MustParseAddrPort(c.from)
			w.in <- datagram{Message: c.query, peer: from}
			got, _ := w.sentWithin(5 * time.Second)
			if len(got) != min(int(c.want), 1) || len(got) > 0 && !slices.ContainsFunc(got[0].Answers, func(r dns.Resource) bool { return r.Header.Type == c.want }) {
				t.Errorf("%s gets %v", name, got)
			} else if len(got) > 0 && c.from == resolver && (got[0].peer != from || got[0].ID != 7 || got[0].Answers[0].Header.TTL > 10) {
				t.Errorf("%s gets a reply that it cannot use: %v", name, got)
			}
		}

		for range 300 {
			w.in <- datagram{Message: query(service, dns.TypePTR), peer: netip.MustParseAddrPort(responder)}
			time.Sleep(10 * time.Millisecond)
		}
		if got, _ := w.sentWithin(0); len(got) > 3 {
			t.Errorf("%d answers in three seconds", len(got))
		}

		w.in <- datagram{Message: response(withTTL(0, records("gone", parsedAddrs()))), peer: netip.MustParseAddrPort(responder)}
		w.in <- datagram{Message: response(records("stray", parsedAddrs())), peer: netip.MustParseAddrPort(resolver)}
		w.in <- datagram{Message: response(slices.Concat(records("one", parsedAddrs()[:1]), records("two", parsedAddrs()[1:]))), peer: netip.MustParseAddrPort(responder)}
		if synctest.Wait(); len(seen) != 2 || seen[0].alias != "one" || !slices.Equal(seen[1].addrs, addrs[1:]) {
			t.Errorf("it saw %v", seen)
		}
	})
}
