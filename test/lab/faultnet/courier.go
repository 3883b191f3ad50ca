package faultnet

import (
	"container/heap"
	"encoding/binary"
	"iter"
	"math"
	"net"
	"net/netip"
	"sync"
	"time"

	"lockbox/test/wan"
)

const (
	// A real datagram holds several packets, each after its two ends, its size, and the microseconds since it was due.
	// That stops at two grains, or a busy sender's delay would pass for a queue on the receiver's link.
	headerLen = 16 + 2 + 2
	bundleLen = 16 << 10
	// grain is the least time between a courier's rounds. An idle process's timers are no finer.
	grain = time.Millisecond
)

// A courier holds the packets that are on their way to one process. It sends those that fall due
// together in one real datagram, since the kernel's work on each costs more than a device's.
type courier struct {
	socket *net.UDPConn
	to     netip.AddrPort

	mu      sync.Mutex
	waiting parcels
	serial  uint64
	timer   *time.Timer
	sending bool
	// next is when the timer fires, or zero. It never does before restUntil.
	next, restUntil time.Time
}

type parcel struct {
	due    time.Time
	serial uint64
	ends   preamble
	size   int
	data   [wan.MaxDatagram]byte
}

var (
	spareParcels = sync.Pool{New: func() any { return new(parcel) }}
	spareBundles = sync.Pool{New: func() any { return new([bundleLen]byte) }}
)

func newCourier(socket *net.UDPConn, to netip.AddrPort) *courier {
	c := &courier{socket: socket, to: to}
	c.timer = time.AfterFunc(math.MaxInt64, c.round)
	return c
}

// post copies a packet. Those with the same due time keep their order.
func (c *courier) post(ends preamble, data []byte, due time.Time) {
	p := spareParcels.Get().(*parcel)
	p.due, p.ends, p.size = due, ends, copy(p.data[:], data)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.serial++
	p.serial = c.serial
	heap.Push(&c.waiting, p)
	c.schedule()
}

func (c *courier) schedule() {
	if c.sending || len(c.waiting) == 0 {
		return
	}
	at := c.waiting[0].due
	if at.Before(c.restUntil) {
		at = c.restUntil
	}
	if c.next.IsZero() || at.Before(c.next) {
		c.next = at
		c.timer.Reset(time.Until(at))
	}
}

func (c *courier) round() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sending {
		return
	}
	c.sending, c.next, c.restUntil = true, time.Time{}, time.Now().Add(grain)
	buf := spareBundles.Get().(*[bundleLen]byte)
	defer spareBundles.Put(buf)
	for bundle := c.bundle(buf[:0]); len(bundle) > 0; bundle = c.bundle(buf[:0]) {
		c.mu.Unlock()
		_, _ = c.socket.WriteToUDPAddrPort(bundle, c.to) // a failure is a loss
		c.mu.Lock()
	}
	c.sending = false
	c.schedule()
}

// bundle fills b with packets that are due.
func (c *courier) bundle(b []byte) []byte {
	for now := time.Now(); len(c.waiting) > 0 && !c.waiting[0].due.After(now) && len(b)+headerLen+c.waiting[0].size <= cap(b); {
		p := heap.Pop(&c.waiting).(*parcel)
		for _, n := range [...]int32{p.ends.From.Circle, p.ends.From.Slot, p.ends.To.Circle, p.ends.To.Slot} {
			b = binary.BigEndian.AppendUint32(b, uint32(n))
		}
		b = binary.BigEndian.AppendUint16(b, uint16(p.size))
		b = binary.BigEndian.AppendUint16(b, uint16(min(now.Sub(p.due), 2*grain).Microseconds()))
		b = append(b, p.data[:p.size]...)
		spareParcels.Put(p)
	}
	return b
}

// An arrival is a packet out of a bundle.
type arrival struct {
	preamble
	late time.Duration
	data []byte
}

func unbundle(b []byte) iter.Seq[arrival] {
	return func(yield func(arrival) bool) {
		for len(b) >= headerLen {
			word := func(i int) int32 { return int32(binary.BigEndian.Uint32(b[4*i:])) }
			end, late := headerLen+int(binary.BigEndian.Uint16(b[16:])), time.Duration(binary.BigEndian.Uint16(b[18:]))*time.Microsecond
			if end > len(b) || !yield(arrival{preamble{Party{word(0), word(1)}, Party{word(2), word(3)}}, late, b[headerLen:end]}) {
				return
			}
			b = b[end:]
		}
	}
}

// parcels is a heap, with the first that is due on top.
type parcels []*parcel

func (h parcels) Len() int      { return len(h) }
func (h parcels) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *parcels) Push(p any)   { *h = append(*h, p.(*parcel)) }

func (h parcels) Less(i, j int) bool {
	order := h[i].due.Compare(h[j].due)
	return order < 0 || order == 0 && h[i].serial < h[j].serial
}

func (h *parcels) Pop() any {
	last := len(*h) - 1
	p := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return p
}
