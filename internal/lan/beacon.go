// Package lan finds a circle's devices on the local network by multicast DNS,
// without telling anyone else whose they are.
package lan

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"

	"lockbox/internal/circle"
	"lockbox/internal/pace"
)

const (
	port      = 5353
	maxPacket = 1500
	// gap is the least time between two packets of ours, as mDNS requires.
	gap = time.Second
	// slowest is the longest time between two announcements.
	slowest = time.Minute
)

var (
	group4 = &net.UDPAddr{IP: net.IPv4(224, 0, 0, 251), Port: port}
	group6 = &net.UDPAddr{IP: net.ParseIP("ff02::fb"), Port: port}
)

// Found receives an announcement. is reports whether a given device made it.
type Found func(is func(circle.DeviceID) bool, addrs []string)

// A Beacon announces one device and listens for the others.
type Beacon struct {
	circle  circle.ID
	self    circle.DeviceID
	sockets []socket
	cancel  context.CancelFunc
	work    sync.WaitGroup
	poke    chan struct{}

	mu     sync.Mutex
	answer []byte
	ask    bool // a question goes out with the next answer
	moved  bool
}

// A socket is joined to the mDNS group of one address family.
type socket struct {
	*net.UDPConn
	group     *net.UDPAddr
	multicast interface {
		JoinGroup(*net.Interface, net.Addr) error
		SetMulticastInterface(*net.Interface) error
		SetMulticastLoopback(bool) error
	}
}

// Start announces self at addrs, and calls found from its own goroutines until
// Close. It fails only if neither IPv4 nor IPv6 can be used.
func Start(id circle.ID, self circle.DeviceID, addrs []string, found Found) (*Beacon, error) {
	b := &Beacon{circle: id, self: self, poke: make(chan struct{}, 1)}
	// Binding to a group's address makes Go share the port with other responders.
	c4, err4 := net.ListenUDP("udp4", group4)
	if err4 == nil {
		p := ipv4.NewPacketConn(c4)
		_ = p.SetMulticastTTL(255) // some responders ignore any other
		b.sockets = append(b.sockets, socket{c4, group4, p})
	}
	c6, err6 := net.ListenUDP("udp6", group6)
	if err6 == nil {
		p := ipv6.NewPacketConn(c6)
		_ = p.SetMulticastHopLimit(255)
		b.sockets = append(b.sockets, socket{c6, group6, p})
	}
	if len(b.sockets) == 0 {
		return nil, fmt.Errorf("listen for mDNS: %w", errors.Join(err4, err6))
	}
	ctx, cancel := context.WithCancel(context.Background())
	b.cancel = cancel
	b.Announce(addrs)
	b.work.Go(func() { b.speak(ctx) })
	for _, s := range b.sockets {
		b.work.Go(func() { b.listen(s, found) })
	}
	return b, nil
}

// Announce replaces the addresses. The device takes a new name with them, so
// that it cannot be followed from one network to the next.
func (b *Beacon) Announce(addrs []string) {
	var salt [saltLen]byte
	_, _ = rand.Read(salt[:]) // never fails
	b.mu.Lock()
	b.answer, b.moved = packAnswer(alias(b.circle, b.self, salt), addrs), true
	b.mu.Unlock()
	b.Ask()
}

// Ask makes the other devices announce themselves soon.
func (b *Beacon) Ask() {
	b.mu.Lock()
	b.ask = true
	b.mu.Unlock()
	b.wake()
}

func (b *Beacon) wake() {
	pace.Poke(b.poke)
}

// Close stops the Beacon and waits for its calls to Found.
func (b *Beacon) Close() {
	b.cancel()
	for _, s := range b.sockets {
		_ = s.Close() // nothing is buffered
	}
	b.work.Wait()
}

// speak repeats the announcement at doubling intervals, since multicast is
// often lost, and sends it when someone asks.
func (b *Beacon) speak(ctx context.Context) {
	interval := gap
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.poke:
		case <-time.After(interval):
			interval = min(2*interval, slowest)
		}
		b.mu.Lock()
		packets := [][]byte{b.answer}
		if b.ask {
			packets = append(packets, packQuestion())
		}
		if b.moved {
			interval = gap
		}
		b.ask, b.moved = false, false
		b.mu.Unlock()
		b.send(packets)
		pace.Sleep(ctx, gap)
	}
}

// send uses every interface that can multicast. Errors are expected (a group
// joined already, a family with no address there), and the next round retries.
func (b *Beacon) send(packets [][]byte) {
	interfaces, _ := net.Interfaces()
	for _, ifi := range interfaces {
		const want = net.FlagUp | net.FlagMulticast
		if ifi.Flags&(want|net.FlagLoopback|net.FlagPointToPoint) != want {
			continue
		}
		for _, s := range b.sockets {
			_ = s.multicast.JoinGroup(&ifi, s.group)
			_ = s.multicast.SetMulticastLoopback(true) // for another home on this machine
			if s.multicast.SetMulticastInterface(&ifi) == nil {
				for _, p := range packets {
					_, _ = s.WriteToUDP(p, s.group)
				}
			}
		}
	}
}

func (b *Beacon) listen(s socket, found Found) {
	buf := make([]byte, maxPacket)
	for {
		n, _, err := s.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		switch p := parsePacket(buf[:n]); {
		case p.question:
			b.wake()
		case len(p.addrs) > 0:
			found(func(id circle.DeviceID) bool { return isAlias(p.alias, b.circle, id) }, p.addrs)
		}
	}
}
