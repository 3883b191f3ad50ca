package link

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/test/bubble"
	"lockbox/test/wan"
)

var ocean = wan.Shape{RTT: 150 * time.Millisecond, Mbit: 100}

// A hubPort is a LaneServer and a device's Endpoint, on a bubble's clock.
type hubPort struct {
	TCP
	wan.Memory
	t         *testing.T
	device    *Endpoint
	accepted  chan *Lanes
	busy, cut atomic.Bool
	strangers atomic.Bool // the server knows nobody
	stop      func()
}

func (h *hubPort) ListenPacket(addr string) (net.PacketConn, error) {
	return h.Memory.Listen(netip.MustParseAddrPort(addr)), nil
}

func (h *hubPort) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func atHubPort(t *testing.T, test func(*testing.T, *hubPort)) {
	bubble.Test(t, func(t *testing.T) {
		h := &hubPort{t: t, accepted: make(chan *Lanes, 2*maxStrangers)}
		h.Reshape(ocean)
		h.Passes = func([]byte, netip.AddrPort, netip.AddrPort) bool { return !h.cut.Load() }
		h.device = NewEndpoint(h.Memory.Listen(here), testKey(1), nil, nil)
		h.start(testKey(2))
		t.Cleanup(func() { h.stop(); _ = h.device.Close(); time.Sleep(2 * time.Minute) })
		test(t, h)
	})
}

func (h *hubPort) start(key ed25519.PrivateKey) {
	server := &LaneServer{Key: key, Admit: func() bool { return !h.busy.Load() }, Accept: func(l *Lanes, known func()) {
		if !h.strangers.Load() {
			known()
		}
		h.accepted <- l
		<-l.carrier.Context().Done()
	}}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(ctx, h, there.String()); err != nil {
			h.t.Error(err)
		}
	})
	h.stop = func() { cancel(); serving.Wait() }
	synctest.Wait()
}

func (h *hubPort) dial() (*Lanes, error) {
	return h.device.DialLanes(h.t.Context(), there, "hub", [32]byte(testKey(2).Public().(ed25519.PublicKey)))
}

func (h *hubPort) connect() (device, hub *Lanes) { return must.Get(h.dial()), <-h.accepted }

// carry returns how long random bytes take to arrive.
func carry(t *testing.T, from, to *Lanes, on lane.Lane, size int) time.Duration {
	sent, got, began := make([]byte, size), make([]byte, size), time.Now()
	_, _ = rand.Read(sent)
	go func() { _, _ = from.Lane(on).Write(sent) }()
	if _, err := io.ReadFull(to.Lane(on), got); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("other bytes came than were sent: %v", err)
	}
	return time.Since(began)
}

func TestLanesCarryBothWaysThroughLoss(t *testing.T) {
	atHubPort(t, func(t *testing.T, h *hubPort) {
		device, hub := h.connect()
		if [32]byte(testKey(1).Public().(ed25519.PublicKey)) != hub.Peer || device.Peer == hub.Peer {
			t.Error("an end has the wrong key for the other")
		}
		h.Reshape(wan.Shape{RTT: ocean.RTT, Mbit: ocean.Mbit, Loss: 0.02})
		var all sync.WaitGroup
		for on := range lane.Count {
			all.Go(func() { carry(t, device, hub, on, 500_000) })
			all.Go(func() { carry(t, hub, device, on, 500_000) })
		}
		all.Wait()
	})
}

func TestTheNextLanesStartAtThePathsRate(t *testing.T) {
	atHubPort(t, func(t *testing.T, h *hubPort) {
		const size = 4_000_000
		sitting := func() (up, down time.Duration) {
			device, hub := h.connect()
			up, down = carry(t, device, hub, lane.Bulk, size), carry(t, hub, device, lane.Bulk, size)
			h.cut.Store(true) // The lid is shut, and the hub is not told.
			device.Reset()
			time.Sleep(10 * time.Second)
			h.cut.Store(false)
			return up, down
		}
		coldUp, coldDown := sitting()
		if up, down := sitting(); up > coldUp-2*ocean.RTT || down > coldDown-2*ocean.RTT {
			t.Errorf("%v up and %v down, after %v and %v the first time", up, down, coldUp, coldDown)
		}
		h.device.Moved()
		if up, _ := sitting(); up < coldUp-ocean.RTT {
			t.Errorf("%v up on another network, after %v on the first", up, coldUp)
		}
	})
}

func TestLanesResumeUntilTheHubHasAnotherKey(t *testing.T) {
	atHubPort(t, func(t *testing.T, h *hubPort) {
		for i, key := range []byte{2, 2, 3} {
			h.stop()
			h.start(testKey(key))
			device, hub := h.connect()
			carry(t, hub, device, lane.Urgent, 1) // The ticket has come too.
			if resumed := device.carrier.ConnectionState().TLS.DidResume; resumed != (i == 1) || device.Peer != [32]byte(testKey(key).Public().(ed25519.PublicKey)) {
				t.Errorf("connection %d: resumed is %t, with the key %x", i, resumed, device.Peer)
			}
		}
	})
}

func TestAKnockFindsOutThatTheHubHasRestarted(t *testing.T) {
	atHubPort(t, func(t *testing.T, h *hubPort) {
		device, hub := h.connect()
		carry(t, hub, device, lane.Urgent, 1)
		time.Sleep(time.Second)
		h.cut.Store(true)
		h.stop()
		h.start(testKey(2))
		h.cut.Store(false)
		device.Knock()
		began := time.Now()
		if _, err := device.Lane(lane.Urgent).Read(make([]byte, 1)); err == nil || time.Since(began) > 2*ocean.RTT {
			t.Errorf("after %v the read gave %v", time.Since(began), err)
		}
	})
}

func TestAHubRefusesLanesWhileBusyOrBesetByStrangers(t *testing.T) {
	atHubPort(t, func(t *testing.T, h *hubPort) {
		refused := func(when string) {
			began := time.Now()
			if _, err := h.dial(); err == nil || time.Since(began) > 3*ocean.RTT {
				t.Errorf("%s, a dial gave %v after %v", when, err, time.Since(began))
			}
		}
		h.busy.Store(true)
		refused("while it is busy")
		h.busy.Store(false)
		h.connect() // A member takes no stranger's place.
		h.strangers.Store(true)
		var last *Lanes
		for range maxStrangers {
			last, _ = h.connect()
		}
		refused("with every place taken")
		last.Reset()
		time.Sleep(ocean.RTT)
		h.connect()
	})
}
