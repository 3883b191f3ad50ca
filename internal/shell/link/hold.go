package link

import (
	"bytes"
	"net"
	"time"
)

// Patient is offered among the protocols, and never chosen. It says that the client heeds Hold.
const Patient = "lockbox-patient"

const (
	// MaxHolds is the most times that one client may be put on Hold. crypto/tls ignores no more alerts.
	MaxHolds = 15
	// LongestHold is the most that a server lets pass after one, and HoldPatience how long the client waits.
	LongestHold  = 16 * time.Second
	HoldPatience = LongestHold + handshakeTimeout
)

// holdRecord is the warning "unrecognized name". Servers send that before their hello, so
// whatever inspects TLS on the way lets it pass, and a client ignores it.
var holdRecord = []byte{21, 3, 3, 0, 2, 1, 112}

const holdTimeout = time.Second

// Hold tells a client, whose handshake has yet to be answered, that the server is alive and will come to it.
func Hold(raw net.Conn) error {
	_ = raw.SetWriteDeadline(time.Now().Add(holdTimeout)) // A closed connection fails the write too.
	if _, err := raw.Write(holdRecord); err != nil {
		return err
	}
	return raw.SetWriteDeadline(time.Time{})
}

// HungUp reports whether the other end is known to have closed c. Only Linux tells.
func HungUp(c net.Conn) bool { return askKernel(c).over }

// A heldConn calls held whenever it reads a Hold.
type heldConn struct {
	net.Conn
	held func() // nil once anything else has come
}

// NetConn returns the connection underneath.
func (c *heldConn) NetConn() net.Conn { return c.Conn }

func (c *heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.held != nil && bytes.HasPrefix(p[:n], holdRecord) {
		c.held()
	} else {
		c.held = nil
	}
	return n, err
}
