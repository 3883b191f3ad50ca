package client

import "time"

// AwaitBacklog returns once the records that have reached this machine from the device's hub, and from
// those that it watches, have been merged. The limit is as in link.AwaitBacklog. It sends nothing.
func (c *Client) AwaitBacklog(limit time.Duration) {
	for a := range c.reading.Range {
		a.(*attachment).conn.AwaitBacklog(limit)
	}
}

// follow has AwaitBacklog wait for a connection, until the result is called.
func (c *Client) follow(a *attachment) (stop func()) {
	c.reading.Store(a, nil)
	return func() { c.reading.Delete(a) }
}
