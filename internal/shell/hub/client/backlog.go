package client

import (
	"time"

	"lockbox/internal/shell/hub/wire"
)

// AwaitBacklog returns once the records that have reached this machine from the device's hub, and from
// those that it watches, have been merged. The limit is as in link.AwaitBacklog. It sends nothing.
func (c *Client) AwaitBacklog(limit time.Duration) {
	for conn := range c.reading.Range {
		conn.(*wire.Conn).AwaitBacklog(limit)
	}
}

// follow has AwaitBacklog wait for a connection, until the result is called.
func (c *Client) follow(conn *wire.Conn) (stop func()) {
	c.reading.Store(conn, nil)
	return func() { c.reading.Delete(conn) }
}
