package mesh

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"lockbox/internal/shell/link"
	"lockbox/test/wan"
)

type withUDP struct{ *node }

func (d withUDP) ListenPacket(addr string) (net.PacketConn, error) {
	if d.w.lan != nil {
		return d.onBoth(), nil
	}
	return d.w.udp.Listen(netip.MustParseAddrPort(addr)), nil
}

func (d *node) network() link.Network {
	if d.w.udp == nil {
		return d
	}
	return withUDP{d}
}

// addUDP lets through the datagrams that allows picks, unless there is a cut.
func (w *world) addUDP(rtt time.Duration, allows func([]byte) bool) {
	at := func(addr netip.AddrPort) *node {
		return w.nodes[slices.IndexFunc(w.nodes, func(d *node) bool { return d.addr == addr.String() })]
	}
	w.udp = &wan.Memory{Passes: func(data []byte, from, to netip.AddrPort) bool { return allows(data) && w.passes(at(from), at(to)) }}
	w.udp.Reshape(wan.Shape{RTT: rtt})
}

func anything([]byte) bool { return true }

func TestQUICIsUsedWhereItPassesAndPays(t *testing.T) {
	for name, c := range map[string]struct {
		rtt         time.Duration
		allows      func([]byte) bool
		noTCP, quic bool
		limit       time.Duration
	}{
		"far":                 {2 * oneWay, anything, false, true, 200 * time.Millisecond},
		"close by":            {0, anything, false, false, 200 * time.Millisecond},
		"close by, no TCP":    {0, anything, true, true, 500 * time.Millisecond},
		"UDP is blocked":      {2 * oneWay, func([]byte) bool { return false }, false, false, 200 * time.Millisecond},
		"only pings pass":     {2 * oneWay, func(data []byte) bool { return len(data) < 100 }, false, false, 5 * time.Second},
		"far, TCP is blocked": {2 * oneWay, anything, true, true, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world, d []*node) {
				w.addUDP(c.rtt, c.allows)
				d[0].nat = c.noTCP
				d[1].remember(d[0])
				d[0].start(nil)
				d[1].start(nil)
				w.converse(c.limit, d[0], d[1])
				time.Sleep(time.Minute)
				if _, used := d[0].count(d[1]); d[0].mesh.Peers()[0].QUIC != c.quic || used != 1 {
					t.Errorf("after %d sessions: %+v", used, d[0].mesh.Peers())
				}
			})
		})
	}
}

func TestMemberThatOnlySeemedFarMovesToTCP(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		w.addUDP(2*closeBy, anything)
		startAll(w, d)
		if !d[0].mesh.Peers()[0].QUIC {
			t.Fatal("the session did not begin on QUIC")
		}
		w.udp.Reshape(wan.Shape{RTT: closeBy / 10})
		w.converse(time.Second, d[0], d[1])
		w.within(time.Minute, "the session runs on TCP", func() bool { p := d[0].mesh.Peers()[0]; return p.Online && !p.QUIC })
		w.converse(time.Second, d[0], d[1])
	})
}

func TestUDPThatStopsPassingGivesWayToTCP(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		blockAt := time.Now().Add(time.Minute)
		w.addUDP(2*oneWay, func([]byte) bool { return time.Now().Before(blockAt) })
		startAll(w, d)
		time.Sleep(time.Until(blockAt))
		w.converse(deadAfter, d[0], d[1])
	})
}

func TestNewLogCrossesWithinASecondOfAHeal(t *testing.T) {
	lengths := []time.Duration{3 * time.Minute, 9 * time.Minute}
	for length := time.Second; length < 30*time.Second; length += 1900 * time.Millisecond {
		lengths = append(lengths, length)
	}
	for _, rtt := range []time.Duration{0, 2 * oneWay} {
		for _, length := range lengths {
			t.Run(rtt.String()+"/"+length.String(), func(t *testing.T) {
				inWorld(t, 2, func(w *world, d []*node) {
					w.addUDP(rtt, anything)
					startAll(w, d)
					time.Sleep(time.Second)
					w.setCut(d[0], true)
					w.join()
					d[0].setLog(w.log)
					d[0].say("news")
					time.Sleep(length)
					w.setCut(d[0], false)
					w.converse(time.Second, d[0], d[1])
				})
			})
		}
	}
}

func TestFarMemberThatMissedARemovalIsFoundByPings(t *testing.T) {
	for extra := time.Duration(0); extra < eagerPace; extra += 700 * time.Millisecond {
		inWorld(t, 3, func(w *world, d []*node) {
			w.addUDP(2*oneWay, anything)
			startAll(w, d)
			d[2].stop()
			w.setCut(d[1], true)
			time.Sleep(time.Minute)
			w.evict(d[2])
			d[0].setLog(w.log)
			if dials := w.dialsDuring(time.Minute); dials > 2*23 {
				t.Errorf("%d dials in a minute", dials)
			}
			time.Sleep(extra)
			w.setCut(d[1], false)
			w.converse(pingPace+2*connectTime, d[0], d[1])
		})
	}
}

func TestFarMemberWhosePongWasMissedMovesToQUIC(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		passFrom := time.Now().Add(time.Second)
		w.addUDP(2*oneWay, func([]byte) bool { return time.Now().After(passFrom) })
		startAll(w, d)
		if d[0].mesh.Peers()[0].QUIC {
			t.Fatal("the session did not begin on TCP")
		}
		w.within(reviewAfter+tick, "the session runs on QUIC", func() bool { p := d[0].mesh.Peers()[0]; return p.Online && p.QUIC })
		w.converse(time.Second, d[0], d[1])
	})
}

func TestReviewOfATCPSessionOutlastsALostPing(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		passFrom := time.Now().Add(reviewAfter + 2*tick)
		w.addUDP(2*oneWay, func([]byte) bool { return time.Now().After(passFrom) })
		startAll(w, d)
		w.within(reviewAfter+4*tick, "the session runs on QUIC", func() bool { p := d[0].mesh.Peers()[0]; return p.Online && p.QUIC })
	})
}

func TestLatePongsAfterAHealDrawNoTCPSession(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		w.addUDP(2*oneWay, anything)
		startAll(w, d)
		w.setCut(d[0], true)
		time.Sleep(time.Minute)
		w.udp.Reshape(wan.Shape{RTT: pongLead * 3 / 4})
		w.setCut(d[0], false)
		d[0].mesh.Redial()
		w.within(10*time.Second, "they have a session", func() bool { return d[0].mesh.Peers()[0].Online })
		if !d[0].mesh.Peers()[0].QUIC {
			t.Error("it runs on TCP")
		}
	})
}

func TestAPairThatHealsShakesHandsOnce(t *testing.T) {
	inWorld(t, 2, func(w *world, d []*node) {
		var mu sync.Mutex
		hellos := map[string]bool{} // by the id that the dialler chose for itself
		w.addUDP(2*oneWay, func(data []byte) bool {
			mu.Lock()
			defer mu.Unlock()
			if initial := data[0]&0xf0 == 0xc0; initial && data[5] >= 8 {
				source := data[6+data[5]:]
				hellos[string(source[1:1+source[0]])] = true
			}
			return true
		})
		startAll(w, d)
		const heals = 20
		mu.Lock()
		clear(hellos)
		mu.Unlock()
		for i := range heals {
			w.setCut(d[0], true)
			time.Sleep(time.Minute + time.Duration(i)*pingPace/heals)
			w.setCut(d[0], false)
			w.converse(time.Second, d[0], d[1])
			time.Sleep(10 * time.Second)
		}
		mu.Lock()
		defer mu.Unlock()
		if len(hellos) < heals || len(hellos) > heals*5/4 {
			t.Errorf("%d handshakes in %d heals", len(hellos), heals)
		}
	})
}

func TestMemberThatReturnsKnowingNobodyIsFoundWhileItWaits(t *testing.T) {
	for extra := time.Duration(0); extra < idlePace; extra += 7 * time.Second {
		inWorld(t, 2, func(w *world, d []*node) {
			w.addUDP(2*oneWay, anything)
			d[0].remember(d[1])
			d[0].start(emptyHub{})
			time.Sleep(eagerFor + time.Minute + extra)
			d[1].start(nil)
			w.converse(3500*time.Millisecond, d[0], d[1])
		})
	}
}
