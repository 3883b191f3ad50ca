package hub

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/shell/hub/wire"
)

// In a reconnect storm a bounded number of handshakes run at once, so that evictions
// and heartbeats do not queue for a core behind thousands of them. Whoever
// cannot have a turn soon is dropped before any work is done for it.
const (
	turnsPerCore = 64
	turnWait     = 2 * time.Second
	// turnLength ends the turn, though not the handshake, of a client that stalls.
	turnLength = 500 * time.Millisecond
	// A hub that starts into a crowd takes only firstDevices until headStart is
	// over. That is time for the other hubs and an open console to bring the
	// evictions, which would otherwise wait for a core behind every device.
	headStart    = 1500 * time.Millisecond
	firstDevices = 100

	tlsHeader = 5
	tlsRecord = 16 << 10
)

var errNoTurn = errors.New("too many handshakes are waiting")

// turns holds a token for each handshake under way. Hubs and admins, which bring
// evictions, have a queue of their own, and share it with the members that have
// missed one. Anyone can claim a place in it, and at worst makes it as slow as the other.
type turns struct {
	usual, express chan struct{}
	awaited        *awaited
	opens          time.Time
	arrivals       atomic.Int64 // in the usual queue
}

func newTurns(a *awaited) *turns {
	n := turnsPerCore * runtime.GOMAXPROCS(0)
	return &turns{usual: make(chan struct{}, n), express: make(chan struct{}, n), awaited: a, opens: time.Now().Add(headStart)}
}

// crowded reports whether a device might have to wait for its turn.
func (t *turns) crowded() bool { return len(t.usual) > cap(t.usual)/2 || time.Now().Before(t.opens) }

// A replayConn yields some bytes that have been read from it already.
type replayConn struct {
	net.Conn
	first []byte
}

// NetConn returns the connection underneath.
func (c *replayConn) NetConn() net.Conn { return c.Conn }

// take waits for the client's first TLS record, so that a silent client
// holds no turn, and then for a turn. The caller must end it.
func (t *turns) take(raw net.Conn) (c net.Conn, end func(), err error) {
	first := make([]byte, tlsHeader)
	if _, err := io.ReadFull(raw, first); err != nil {
		return nil, nil, err
	}
	size := int(binary.BigEndian.Uint16(first[tlsHeader-2:]))
	if size > tlsRecord {
		return nil, nil, errors.New("not TLS")
	}
	first = append(first, make([]byte, size)...)
	if _, err := io.ReadFull(raw, first[tlsHeader:]); err != nil {
		return nil, nil, err
	}
	queue := t.usual
	if bytes.Contains(first, []byte(wire.Express)) || t.crowded() && t.awaited.sent(first) {
		queue = t.express
	} else if t.arrivals.Add(1) > firstDevices {
		time.Sleep(time.Until(t.opens))
	}
	select {
	case queue <- struct{}{}:
		release := sync.OnceFunc(func() { <-queue })
		expiry := time.AfterFunc(turnLength, release)
		return &replayConn{raw, first}, func() { expiry.Stop(); release() }, nil
	case <-time.After(turnWait):
		return nil, nil, errNoTurn
	}
}

func (c *replayConn) Read(p []byte) (int, error) {
	if c.first == nil {
		return c.Conn.Read(p)
	}
	n := copy(p, c.first)
	if c.first = c.first[n:]; len(c.first) == 0 {
		c.first = nil
	}
	return n, nil
}
