package link

// Delivered returns about how many bytes of the bulk lane the peer has confirmed.
func (c *Conn) Delivered() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return uint64(c.window.arrived)
}
