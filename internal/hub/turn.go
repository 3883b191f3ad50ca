package hub

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

// In a reconnect storm only a few handshakes compute at once, so that evictions
// and heartbeats do not queue for a core behind thousands of them. Whoever
// cannot have a turn soon is dropped before any work is done for it.
const (
	turnsPerCore = 2
	turnWait     = 2 * time.Second

	tlsHeader = 5
	tlsRecord = 16 << 10
)

var errNoTurn = errors.New("too many handshakes are waiting")

// A pacedConn holds a turn from when the client's first TLS record is here until
// it next touches the network, so a slow or silent client never holds one.
type pacedConn struct {
	net.Conn
	first []byte // read already, and not yet passed on
	turns chan struct{}
	once  sync.Once
}

func takeTurn(raw net.Conn, turns chan struct{}) (*pacedConn, error) {
	first := make([]byte, tlsHeader)
	if _, err := io.ReadFull(raw, first); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(first[tlsHeader-2:]))
	if size > tlsRecord {
		return nil, errors.New("not TLS")
	}
	first = append(first, make([]byte, size)...)
	if _, err := io.ReadFull(raw, first[tlsHeader:]); err != nil {
		return nil, err
	}
	select {
	case turns <- struct{}{}:
		return &pacedConn{Conn: raw, first: first, turns: turns}, nil
	case <-time.After(turnWait):
		return nil, errNoTurn
	}
}

func (c *pacedConn) release() { c.once.Do(func() { <-c.turns }) }

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.first == nil {
		c.release()
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	if c.first = c.first[n:]; len(c.first) == 0 {
		c.first = nil
	}
	return n, nil
}

func (c *pacedConn) Write(p []byte) (int, error) {
	c.release()
	return c.Conn.Write(p)
}
