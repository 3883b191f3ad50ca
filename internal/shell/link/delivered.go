package link

import (
	"io"
	"sync/atomic"

	"lockbox/internal/base/lane"
)

// longFrame is the size from which a frame may take so long that its parts count as progress.
const longFrame = 16 << 10

// Delivered returns about how many bytes of the bulk lane the peer has confirmed.
func (c *Conn) Delivered() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return uint64(c.window.arrived)
}

// Given is a count that grows by about the bytes that get through to the peer, or to a relay.
// Over TCP only Linux tells of the urgent lane's.
func (c *Conn) Given() uint64 {
	if q, ok := c.carrier.(*quicCarrier); ok {
		return q.control.acked.Load() + c.Delivered()
	}
	return askKernel(c.carrier.(*stream).Conn).acked + c.Delivered()
}

// Taken is a count that grows while a long frame is arriving on a lane, or waits for the download limit.
func (c *Conn) Taken(l lane.Lane) uint64 { return c.taken[l].Load() }

// counted adds what is read to a total.
type counted struct {
	io.Reader
	total *atomic.Uint64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.total.Add(uint64(n))
	return n, err
}
