package device

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
	"lockbox/test/bubble"
	"lockbox/test/wan"
)

// A farCircle is whole devices that sync over links that act on packets, on a
// bubble's clock. Work takes no time there, so a wait is the protocols' alone.
type farCircle struct {
	wan.Memory
	nodes     []*node
	listeners sync.Map // address to *farListener
	gone      sync.Map // the addresses that no packet reaches or leaves
}

func farAddr(i int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("192.0.2.%d:7000", i+1))
}

// farApart runs test on a circle whose paths have carried nothing but greetings.
func farApart(t *testing.T, devices int, shape wan.Shape, test func(*farCircle)) {
	bubble.Test(t, func(t *testing.T) {
		c := &farCircle{}
		c.Reshape(shape)
		c.Passes = func(_ []byte, from, to netip.AddrPort) bool {
			_, a := c.gone.Load(from)
			_, b := c.gone.Load(to)
			return !a && !b
		}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // packets in flight
		for range devices {
			c.add(t)
		}
		settle(c.nodes...)
		time.Sleep(time.Second)
		test(c)
	})
}

// add starts another device. The first founds the circle, and admits the others.
func (c *farCircle) add(t *testing.T) {
	n, i := newNode(t), len(c.nodes)
	n.cfg.Listen, n.cfg.Network = farAddr(i).String(), c
	if c.nodes = append(c.nodes, n); i == 0 {
		n.init("d0", nil)
		return
	}
	joining := n.cfg
	joining.Network = withTCP{c}
	_, err := Join(n.ctx(), joining, c.nodes[0].invite(), fmt.Sprint("d", i), false)
	n.check(err)
	n.up()
}

// save times a new file of random bytes on the first device, until it is synced.
func (c *farCircle) save(size int) time.Duration {
	n, data, began := c.nodes[0], make([]byte, size), time.Now()
	_, _ = rand.Read(data)
	res, err := n.Files().Put(n.ctx(), rand.Text(), bytes.NewReader(data), files.PutOptions{})
	if err == nil {
		_, err = n.Files().Wait(n.ctx(), res, replica.Synced, 0)
	}
	if err != nil {
		n.t.Error(err)
	}
	return time.Since(began)
}

func (c *farCircle) ListenPacket(addr string) (net.PacketConn, error) {
	return c.Memory.Listen(netip.MustParseAddrPort(addr)), nil
}

func (*farCircle) Dial(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }

// withTCP is a newcomer's way to its sponsor.
type withTCP struct{ *farCircle }

func (c withTCP) Dial(_ context.Context, addr string) (net.Conn, error) {
	l, _ := c.listeners.Load(addr)
	near, far := net.Pipe()
	l.(*farListener).conns <- far
	return near, nil
}

func (c *farCircle) Listen(addr string) (net.Listener, error) {
	l := &farListener{netip.MustParseAddrPort(addr), make(chan net.Conn)}
	c.listeners.Store(addr, l)
	return l, nil
}

type farListener struct {
	addr  netip.AddrPort
	conns chan net.Conn
}

func (l *farListener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }
func (l *farListener) Close() error   { close(l.conns); return nil }

func (l *farListener) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

var office = wan.Shape{RTT: 20 * time.Millisecond, Mbit: 100}

func median(waits []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(waits))[len(waits)/2]
}

func TestSavePassesTheCopiesOfAnEarlierOne(t *testing.T) {
	// A peer that is passing a large file on has a queue of its own, which the receipt meets.
	for _, test := range []struct {
		devices, earlier, tries int
		over                    time.Duration
	}{{4, 450_000, 5, office.RTT * 3 / 4}, {2, 2_500_000, 5, office.RTT * 3 / 4}, {4, 2_500_000, 15, office.RTT}} {
		earlier := test.earlier
		farApart(t, test.devices, office, func(c *farCircle) {
			const size = 50_000
			var waits []time.Duration
			for range test.tries {
				go c.save(earlier)
				time.Sleep(80 * time.Millisecond)
				waits = append(waits, c.save(size))
				time.Sleep(2 * time.Second)
			}
			if median(waits) > office.Floor(size)+test.over {
				t.Errorf("after %d bytes, the floor is %v and saves took %v", earlier, office.Floor(size), waits)
			}
		})
	}
}

func TestSaveGoesToOneOtherPeerWhenTheQuickestHasVanished(t *testing.T) {
	farApart(t, 4, office, func(c *farCircle) {
		const size = 300_000
		var waits []time.Duration
		for range 3 {
			var worst time.Duration
			for peer := 1; peer < len(c.nodes); peer++ {
				c.save(size)
				time.Sleep(time.Second)
				c.gone.Store(farAddr(peer), true)
				worst = max(worst, c.save(size))
				c.gone.Clear()
				time.Sleep(2 * time.Second)
			}
			waits = append(waits, worst)
		}
		if median(waits) > office.Floor(size)+2*office.RTT {
			t.Errorf("the floor is %v, and saves took %v", office.Floor(size), waits)
		}
	})
}

// At 5 Mbit/s a chunk is long for the urgent lane, but a loss on the bulk lane costs more.
func TestSavesOnASlowLongPathAreRepaired(t *testing.T) {
	farApart(t, 2, wan.Shape{RTT: 150 * time.Millisecond, Mbit: 5, Loss: 0.01}, func(c *farCircle) {
		var waits []time.Duration
		for range 5 + 160 { // With 40, chance alone failed one run in 60.
			time.Sleep(time.Second)
			waits = append(waits, c.save(200_000))
		}
		if slices.Sort(waits[5:]); waits[5+139] > 560*time.Millisecond {
			t.Errorf("more than one save in eight waited for a lost packet: %v", waits[5:])
		}
	})
}
