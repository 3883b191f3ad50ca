package link

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/test/bubble"
	"lockbox/test/wan"
)

var (
	here, there = netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.2:1")
	office      = wan.Shape{RTT: 30 * time.Millisecond, Mbit: 100}
)

// A farPair is two ends of a QUIC connection, on a bubble's clock.
type farPair struct {
	wan.Memory
	a, b     *end
	pongs    chan Pong
	accepted chan *Conn
	dialler  [32]byte
	nat      *rebinder // a's
	cut      atomic.Bool
	sent     atomic.Int64 // bytes from a
}

func (p *farPair) endpoint(t *testing.T, at netip.AddrPort, key byte, up, down *Limit) *Endpoint {
	var socket net.PacketConn = p.Listen(at)
	if at == here {
		p.nat = &rebinder{Socket: wan.NewSocket(at, nil)}
		p.nat.rebind(t, socket.(*wan.Socket))
		socket = p.nat
	}
	e := NewEndpoint(socket, testKey(key), up, down)
	go e.Serve(t.Context(), func(pong Pong) { p.pongs <- pong }, func(c *Conn, peer [32]byte) { p.dialler = peer; p.accepted <- c })
	synctest.Wait()
	t.Cleanup(func() { _ = e.Close(); time.Sleep(time.Minute) }) // packets in flight
	return e
}

// overQUIC runs test in a bubble. The limits apply to what a sends to b.
func overQUIC(t *testing.T, shape wan.Shape, up, down int64, test func(*testing.T, *farPair)) {
	bubble.Test(t, func(t *testing.T) {
		p := &farPair{pongs: make(chan Pong, 9), accepted: make(chan *Conn)}
		p.Reshape(shape)
		p.Passes = func(data []byte, from, _ netip.AddrPort) bool {
			if from == here {
				p.sent.Add(int64(len(data)))
			}
			return !p.cut.Load()
		}
		x := p.endpoint(t, here, 1, newLimit(up), nil)
		p.endpoint(t, there, 2, nil, newLimit(down))
		for len(p.pongs) == 0 {
			x.Ping(there)
			time.Sleep(time.Second)
		}
		if pong := <-p.pongs; pong.From != there || pong.Seen != here || pong.RTT.Round(time.Millisecond) != shape.RTT {
			t.Fatalf("the pong is %+v", pong)
		}
		a, answerer, err := x.Dial(t.Context(), there)
		if err != nil {
			t.Fatal(err)
		}
		b, dialler := <-p.accepted, &p.dialler
		if !bytes.Equal(answerer[:], testKey(2)[32:]) || !bytes.Equal(dialler[:], testKey(1)[32:]) {
			t.Fatalf("the ends saw %x and %x", answerer, dialler)
		}
		a.Note([]byte("greeting"))
		b.Note([]byte("greeting"))
		p.a, p.b = serveEnd(t, a), serveEnd(t, b)
		time.Sleep(time.Second)
		test(t, p)
	})
}

// save times a frame and its answer.
func (p *farPair) save(size int) time.Duration {
	began := time.Now()
	p.a.push(lane.Urgent, make([]byte, size))
	<-p.b.got[lane.Urgent]
	p.b.push(lane.Urgent, []byte("stored"))
	<-p.a.got[lane.Urgent]
	return time.Since(began)
}

func TestLanesKeepTheirOrderUnderLoss(t *testing.T) {
	for _, loss := range []float64{0, 0.01, 0.1} {
		overQUIC(t, wan.Shape{RTT: office.RTT, Mbit: 100, Loss: loss}, 0, 0, func(t *testing.T, p *farPair) { exchange(t, p.a, p.b, 20) })
	}
}

func TestSaveAfterQuietPaysNeitherForSlowStartNorForLoss(t *testing.T) {
	for _, shape := range []wan.Shape{office, {RTT: 150 * time.Millisecond, Mbit: 50, Loss: 0.01}, {RTT: 10 * time.Millisecond, Mbit: 5, Loss: 0.01}} {
		overQUIC(t, shape, 0, 0, func(t *testing.T, p *farPair) {
			const size = 300_000
			var waits []time.Duration
			for range 15 {
				waits = append(waits, p.save(size))
				time.Sleep(20 * time.Second)
				p.a.Beat(time.Now())
			}
			if slices.Sort(waits); waits[9] > shape.Floor(size)*13/10 {
				t.Errorf("%+v: the floor is %v, and saves took %v", shape, shape.Floor(size), waits)
			}
		})
	}
}

func TestSavePassesATransferThatTheReceiverCannotTake(t *testing.T) {
	overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
		const count, size = 40, 512 << 10
		p.a.push(lane.Bulk, frames(count, size)...)
		for range 10 {
			if time.Sleep(200 * time.Millisecond); p.save(100) > 3*office.RTT {
				t.Error("a save waited for the transfer")
			}
		}
		if taken := count - p.a.waiting(lane.Bulk); taken*size > credit+2*size {
			t.Errorf("%d frames left a sender whose peer took none", taken)
		}
	})
}

func TestNothingIsResentAfterReset(t *testing.T) {
	overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
		p.cut.Store(true)
		p.a.push(lane.Urgent, frames(3, 5000)...)
		p.a.push(lane.Bulk, frames(3, 500_000)...)
		time.Sleep(time.Second)
		p.a.Reset()
		before := p.sent.Load()
		p.cut.Store(false)
		p.b.push(lane.Urgent, []byte("anyone there?"))
		select {
		case <-p.b.got[lane.Urgent]:
			t.Error("an urgent frame arrived")
		case <-p.b.got[lane.Bulk]:
			t.Error("a bulk frame arrived")
		case err := <-p.b.ended:
			t.Log("the peer was told:", err)
		}
		if time.Sleep(time.Minute); p.sent.Load()-before > 500 {
			t.Errorf("%d bytes left, which is more than the news of the reset", p.sent.Load()-before)
		}
	})
}

func TestFramesResumeSoonAfterASilence(t *testing.T) {
	for _, size := range []int{100, MaxFrame} {
		overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
			p.cut.Store(true)
			time.AfterFunc(17*time.Second, func() { p.cut.Store(false) })
			if took := p.save(size) - 17*time.Second; took > 900*time.Millisecond {
				t.Errorf("%d bytes took %v after the silence", size, took)
			}
		})
	}
}

func TestSaveIsResentUnaskedAfterAnOutage(t *testing.T) {
	overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
		const size, outage = 20_000, 400 * time.Millisecond
		p.cut.Store(true)
		time.AfterFunc(outage, func() { p.cut.Store(false) })
		// A probe is due within a round trip, and its answer takes another.
		if took := p.save(size) - outage; took > office.Floor(size)+2*office.RTT {
			t.Errorf("the save took %v after the outage", took)
		}
	})
}

func TestRestartedPeerEndsTheOldConnection(t *testing.T) {
	overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
		p.endpoint(t, there, 2, nil, nil)
		p.a.push(lane.Urgent, make([]byte, 1000))
		select {
		case err := <-p.a.ended:
			t.Log("it ended with:", err)
		case <-time.After(time.Second):
			t.Error("the connection lives on")
		}
	})
}

func TestRefusedPeerGetsTheLastFramesOverQUIC(t *testing.T) {
	overQUIC(t, wan.Shape{RTT: office.RTT, Mbit: 100, Loss: 0.02}, 0, 0, func(t *testing.T, p *farPair) {
		p.a.refuse = errors.New("not a member")
		p.a.enqueue(lane.Urgent, frames(10, 100_000)...)
		p.b.push(lane.Urgent, frames(200, 1000)...)
		<-p.a.got[lane.Urgent]
		for range 10 {
			<-p.b.got[lane.Urgent]
		}
		if removed, member := <-p.b.ended, <-p.a.ended; !errors.Is(removed, io.EOF) || !errors.Is(member, p.a.refuse) {
			t.Errorf("the ends said %v and %v", removed, member)
		}
	})
}

func TestLimitsOverQUIC(t *testing.T) {
	const rate, size, count = 200_000, 100_000, 40
	for l := range lane.Count {
		for _, limits := range [][2]int64{{rate, 0}, {0, rate}} {
			overQUIC(t, office, limits[0], limits[1], func(t *testing.T, p *farPair) {
				p.a.push(l, frames(count, size)...)
				go func() {
					for range count {
						<-p.b.got[l]
					}
				}()
				time.Sleep(10 * time.Second)
				if sent := p.sent.Load(); sent < 9*rate || sent > 13*rate {
					t.Errorf("lane %d, limits %v: %d bytes were sent in 10 s", l, limits, sent)
				}
				time.Sleep(time.Minute)
			})
		}
	}
}

// A rebinder is a socket behind a NAT, which can give it a new outside port.
type rebinder struct {
	*wan.Socket
	outside atomic.Pointer[wan.Socket]
}

func (r *rebinder) WriteTo(p []byte, to net.Addr) (int, error) {
	return r.outside.Load().WriteTo(p, to)
}

func (r *rebinder) rebind(t *testing.T, outside *wan.Socket) {
	r.outside.Store(outside)
	t.Cleanup(func() { _ = outside.Close() })
	go func() {
		for buf := make([]byte, wan.MaxDatagram); ; {
			n, from, err := outside.ReadFrom(buf)
			if err != nil {
				return
			} else if r.outside.Load() == outside {
				r.Deliver(bytes.Clone(buf[:n]), from.(*net.UDPAddr).AddrPort())
			}
		}
	}()
}

func TestControlOutlastsAPeersNewAddress(t *testing.T) {
	lossy := wan.Shape{RTT: office.RTT, Mbit: 100, Loss: 0.01}
	for _, addr := range []string{"192.0.2.1:2", "192.0.2.3:1"} {
		overQUIC(t, lossy, 0, 0, func(t *testing.T, p *farPair) {
			p.nat.rebind(t, p.Listen(netip.MustParseAddrPort(addr)))
			p.save(100)
			p.a, p.b = p.b, p.a // only the end that accepted the connection follows a new address
			const size = 450_000
			var waits []time.Duration
			for range 9 {
				time.Sleep(time.Second)
				waits = append(waits, p.save(size))
			}
			if slices.Sort(waits); p.a.RemoteAddr().String() != addr || waits[4] > lossy.Floor(size)*3/2 {
				t.Errorf("saves to %v took %v", p.a.RemoteAddr(), waits)
			}
		})
	}
}

func TestSavesOnWiFi(t *testing.T) {
	wifi := wan.Shape{RTT: office.RTT, Mbit: 40, Jitter: 25 * time.Millisecond, Loss: 0.005, Reorder: 0.01}
	overQUIC(t, office, 0, 0, func(t *testing.T, p *farPair) {
		p.save(MaxFrame)
		p.Reshape(wifi)
		for _, size := range []int{4000, 66_000, 900_000} {
			var waits []time.Duration
			for range 90 { // With 15, chance alone failed one run in 20.
				time.Sleep(time.Second)
				waits = append(waits, p.save(size))
			}
			if slices.Sort(waits); waits[71] > wifi.Floor(size)*13/10 {
				t.Errorf("the floor is %v, and saves took %v", wifi.Floor(size), waits)
			}
		}
	})
}
