package client

// Remote returns the IP address and port of the connected hub, or "".
func (c *Client) Remote() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil {
		return ""
	}
	return c.current.conn.RemoteAddr().String()
}
