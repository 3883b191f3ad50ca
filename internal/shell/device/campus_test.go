package device

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub"
	"lockbox/internal/replica"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/files"
	"lockbox/internal/storage/identity"
	"lockbox/test/bubble"
	"lockbox/test/wan"
)

// A campus is an admin, three hubs and one circle of whole devices, a round trip apart,
// on a bubble's clock. Work takes no time there, so a wait is the protocols' alone.
type campus struct {
	t   *testing.T
	udp wan.Memory
	tcp atomic.Pointer[wan.Shape] // for its rate; nil for no limit
	// tap, if set, sees each datagram, and says whether it may pass.
	tap      atomic.Pointer[func(packet []byte, from, to netip.AddrPort) bool]
	helpdesk *admin.Admin
	nodes    []*node

	// fsync is how long one takes on a hub, or on a device that has been given a slowDisk.
	fsync atomic.Int64
	// cramped has the hubs whose disks are nearly full. With packsAway, none can read a sealed pack.
	cramped     atomic.Pointer[[]string]
	crampedLess atomic.Int64 // more bytes that those have free
	packsAway   atomic.Bool
	// swamped, if set, is a hub that waits long for a processor.
	swamped atomic.Pointer[string]

	mu     sync.Mutex
	hosts  int
	listen map[string]*farListener
	drops  func(from, to netip.AddrPort, udp bool) bool
	frozen string // a hub whose kernel still accepts connections
}

var campusLink = wan.Shape{RTT: 44 * time.Millisecond, Mbit: 60}

// Such tests do not run in parallel: under the race detector a bubble leaves the process one
// processor, which starves the tests that go by the real clock.
func onCampus(t *testing.T, devices int, test func(*campus)) {
	bubble.Test(t, func(t *testing.T) {
		c := &campus{t: t, listen: map[string]*farListener{}}
		c.udp.Reshape(campusLink)
		c.udp.Passes = func(packet []byte, from, to netip.AddrPort) bool {
			tap := c.tap.Load()
			return (tap == nil || (*tap)(packet, from, to)) && c.passes(from, to, true, true)
		}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // packets in flight
		hubs, addrs := []campusHost{c.host(), c.host(), c.host()}, []string{}
		for _, h := range hubs {
			addrs = append(addrs, h.addr.String())
		}
		c.helpdesk = must.Get(admin.Init(admin.Config{Home: t.TempDir(), Secret: identity.RawKey([32]byte{}), Network: c.host()}, "org", addrs))
		t.Cleanup(func() { _ = c.helpdesk.Close() })
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		for i, h := range hubs {
			cfg := hub.Config{File: must.Get(c.helpdesk.Operator.HubConfig(addrs[i])), Disk: slowDisk{hubDisk{disk.Dir(t.TempDir()), c, addrs[i]}, &c.fsync}, Listen: addrs[i], Network: h}
			cfg.Yield = func() {
				runtime.Gosched()
				if swamped := c.swamped.Load(); swamped != nil && *swamped == addrs[i] {
					time.Sleep(time.Second)
				}
			}
			running.Go(func() {
				if err := hub.Run(t.Context(), cfg); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(5 * time.Second)
		c.add().init("d0", must.Get(c.helpdesk.Staff.Enrol("user")))
		for i := 1; i < devices; i++ {
			c.add().join(c.nodes[0], fmt.Sprint("d", i), false)
		}
		settle(c.nodes...)
		for i := 0; i < 3 && devices > 1; i++ {
			c.save(c.nodes[0], 600_000)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		test(c)
	})
}

func (c *campus) host() campusHost {
	c.hosts++
	return campusHost{c, farAddr(c.hosts)}
}

func (c *campus) add() *node {
	n, h := newNode(c.t), c.host()
	n.cfg.Listen, n.cfg.Network = h.addr.String(), h
	c.nodes = append(c.nodes, n)
	return n
}

func (c *campus) keepers() []org.Hub { return keepers.Of(c.helpdesk.Hubs(), c.nodes[0].Log().ID()) }

func (c *campus) isHub(addr netip.AddrPort) bool { return addr.Compare(farAddr(3)) <= 0 }

func (c *campus) drop(rule func(from, to netip.AddrPort, udp bool) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drops = rule
}

// cut lets some devices reach only each other, until drop is called.
func (c *campus) cut(side ...*node) {
	var addrs []string
	for _, n := range side {
		addrs = append(addrs, n.cfg.Listen)
	}
	c.drop(func(from, to netip.AddrPort, _ bool) bool {
		return slices.Contains(addrs, from.String()) != slices.Contains(addrs, to.String())
	})
}

func (c *campus) freeze(hub string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozen = hub
}

// passes reports whether a packet gets from one kernel to another, or with program set, between the programs.
func (c *campus) passes(from, to netip.AddrPort, udp, program bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return (c.drops == nil || !c.drops(from, to, udp)) && (!program || c.frozen != from.String() && c.frozen != to.String())
}

// save times a new file of random bytes until it is synced.
func (c *campus) save(n *node, size int) time.Duration {
	data, began := make([]byte, size), time.Now()
	_, _ = rand.Read(data)
	res, err := n.Files().Put(n.ctx(), rand.Text(), bytes.NewReader(data), files.PutOptions{})
	if err == nil {
		_, err = n.Files().Wait(n.ctx(), res, replica.Synced, 0)
	}
	if err != nil {
		c.t.Error(err)
	}
	return time.Since(began)
}

// within fails if a save took more than some round trips beyond its floor.
func (c *campus) within(trips float64, what string, size int, took time.Duration) {
	c.t.Helper()
	extra := float64(took-campusLink.Floor(size)) / float64(campusLink.RTT)
	if c.t.Logf("%s: %.2f round trips beyond the floor", what, extra); extra > trips {
		c.t.Errorf("%s: that is more than %.1f", what, trips)
	}
}

// A campusHost is one machine's network.
type campusHost struct {
	*campus
	addr netip.AddrPort
}

func (h campusHost) ListenPacket(string) (net.PacketConn, error) { return h.udp.Listen(h.addr), nil }

func (h campusHost) Listen(string) (net.Listener, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := &farListener{h.addr, make(chan net.Conn, 1024)}
	h.listen[h.addr.String()] = l
	return campusListener{l, h.campus}, nil
}

type campusListener struct {
	*farListener
	*campus
}

func (l campusListener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.listen[l.addr.String()] != l.farListener {
		return net.ErrClosed
	}
	delete(l.listen, l.addr.String())
	return l.farListener.Close()
}

func (h campusHost) Dial(ctx context.Context, addr string) (net.Conn, error) {
	to := netip.MustParseAddrPort(addr)
	for wait := time.Second; !h.passes(h.addr, to, false, false); wait *= 2 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	time.Sleep(campusLink.RTT)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.listen[addr] == nil {
		return nil, syscall.ECONNREFUSED
	}
	here, fromThere := net.Pipe()
	there, fromHere := net.Pipe()
	h.listen[addr].conns <- h.stream(to, h.addr, there, fromThere)
	return h.stream(h.addr, to, here, fromHere), nil
}

// A stream is one end of a TCP connection. It has the delay and the back-off, and no slow start.
type stream struct {
	net.Conn
	from, to netip.AddrPort
	out      chan segment
	closed   chan struct{}
	close    func()
}

type segment struct {
	data []byte // nil ends the stream
	due  time.Time
}

func (c *campus) stream(from, to netip.AddrPort, in, deliver net.Conn) *stream {
	s := &stream{Conn: in, from: from, to: to, out: make(chan segment, 4096), closed: make(chan struct{})}
	s.close = sync.OnceFunc(func() { _ = in.Close(); close(s.closed); s.send(nil) })
	go func() {
		for p := range s.out {
			if time.Sleep(time.Until(p.due)); c.tcp.Load() != nil {
				time.Sleep(c.tcp.Load().Transfer(len(p.data)))
			}
			for wait := 200 * time.Millisecond; !c.passes(from, to, false, true); wait *= 2 {
				select {
				case <-time.After(wait):
				case <-s.closed:
					return // the other end is never told
				}
			}
			if p.data == nil {
				_ = deliver.Close()
				return
			}
			_, _ = deliver.Write(p.data)
		}
	}()
	return s
}

func (s *stream) send(data []byte)            { s.out <- segment{data, time.Now().Add(campusLink.RTT / 2)} }
func (s *stream) Write(p []byte) (int, error) { s.send(append([]byte{}, p...)); return len(p), nil }
func (s *stream) Close() error                { s.close(); return nil }
func (s *stream) LocalAddr() net.Addr         { return net.TCPAddrFromAddrPort(s.from) }
func (s *stream) RemoteAddr() net.Addr        { return net.TCPAddrFromAddrPort(s.to) }
