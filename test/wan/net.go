package wan

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const mtu = 1500

// subnet is reserved for documentation, so nothing in it leads anywhere real.
var subnet = netip.MustParsePrefix("192.0.2.0/24")

// A Net is hosts that reach each other, and nothing else, over links of one
// Shape. It needs Linux, iproute2, and root or `unshare -r`.
type Net struct {
	Hosts []*Host

	shape   atomic.Pointer[Shape]
	blocks  atomic.Pointer[Rule]
	readers sync.WaitGroup
}

// A Host is a network namespace. Its TCP runs CUBIC, as stock systems do,
// whatever this machine's default is.
type Host struct {
	IP string
	// Wrapper, put before a command, runs it on the host.
	Wrapper []string
	// Received counts the bytes of the packets delivered to the host.
	Received atomic.Int64

	namespace, tunnel *os.File
	up, down          Line
	own               atomic.Pointer[Shape]
}

// Reshape gives the host a link of its own, in place of the Net's. The round trip
// between two hosts is the mean of theirs.
func (h *Host) Reshape(shape Shape) { h.own.Store(&shape) }

// New makes a Net of up to 254 hosts.
func New(hosts int, shape Shape) (*Net, error) {
	n := &Net{}
	n.Reshape(shape)
	n.Block(nil)
	for ip := subnet.Addr().Next(); len(n.Hosts) < hosts; ip = ip.Next() {
		h := &Host{IP: ip.String()}
		n.Hosts = append(n.Hosts, h)
		if err := h.open(); err != nil {
			n.Close()
			return nil, fmt.Errorf("make a network namespace (this needs root, or `unshare -r`): %w", err)
		}
	}
	for _, h := range n.Hosts {
		n.readers.Go(func() { n.forward(h) })
	}
	return n, nil
}

// Reshape changes the links, for the packets sent from now on.
func (n *Net) Reshape(shape Shape) { n.shape.Store(&shape) }

// A Rule picks packets.
type Rule func(from, to *Host, udp bool) bool

// Block silently drops the packets that a rule picks, in place of the last. nil picks none.
func (n *Net) Block(rule Rule) { n.blocks.Store(&rule) }

// Close cuts the hosts off. A namespace lasts until its last process has ended.
func (n *Net) Close() {
	for _, h := range n.Hosts {
		_ = errors.Join(h.tunnel.Close(), h.namespace.Close()) // neither holds data
	}
	n.readers.Wait()
}

// forward carries the IPv4 packets that a host sends, until Close.
func (n *Net) forward(from *Host) {
	const headerLen, protocolAt, hostAt, udp = 20, 9, 19, 17
	buf := make([]byte, mtu)
	for {
		size, err := from.tunnel.Read(buf)
		if err != nil {
			return
		}
		index := int(buf[hostAt]) - 1
		if size < headerLen || buf[0]>>4 != 4 || index < 0 || index >= len(n.Hosts) {
			continue
		}
		to := n.Hosts[index]
		up, down := *cmp.Or(from.own.Load(), n.shape.Load()), *cmp.Or(to.own.Load(), n.shape.Load())
		if rule := *n.blocks.Load(); rule != nil && rule(from, to, buf[protocolAt] == udp) {
			continue
		}
		data := bytes.Clone(buf[:size])
		from.up.Up(up, size, func(arrived time.Time) {
			to.down.Down(down, size, arrived, func(time.Time) {
				written, _ := to.tunnel.Write(data) // a failure is a lost packet
				to.Received.Add(int64(written))
			})
		})
	}
}
