package wan

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A Cable joins two Ethernet interfaces by a Line each way, for a network that is built
// of bridges. It needs Linux and root.
type Cable struct {
	ends    [2]*os.File
	lines   [2]Line
	shape   atomic.Pointer[Shape]
	readers sync.WaitGroup
}

// NewCable makes two interfaces in the network namespace at a path. It passes everything
// at once, until it is reshaped.
func NewCable(namespace string, names [2]string) (*Cable, error) {
	c := &Cable{}
	c.Reshape(Shape{})
	if err := c.open(namespace, names); err != nil {
		c.Close()
		return nil, fmt.Errorf("make a cable (this needs root): %w", err)
	}
	for from := range c.ends {
		c.readers.Go(func() { c.carry(from) })
	}
	return c, nil
}

// Reshape changes the cable, for the frames sent from now on. The RTT is its own.
func (c *Cable) Reshape(shape Shape) { c.shape.Store(&shape) }

// Close removes both interfaces.
func (c *Cable) Close() {
	_ = errors.Join(c.ends[0].Close(), c.ends[1].Close()) // neither holds data
	c.readers.Wait()
}

func (c *Cable) carry(from int) {
	const headerLen = 14
	buf := make([]byte, headerLen+mtu)
	for {
		size, err := c.ends[from].Read(buf)
		if err != nil {
			return
		}
		frame := bytes.Clone(buf[:size])
		c.lines[from].Up(*c.shape.Load(), size-headerLen, func(time.Time) {
			_, _ = c.ends[1-from].Write(frame) // a failure is a lost frame
		})
	}
}
