package client

import (
	"context"

	"lockbox/internal/rules/org"
)

// A detour has streams relayed by the standby while the device's own hub is in doubt, so that
// they need not wait for both their ends to attach elsewhere.
type detour struct {
	hub    org.Hub
	ctx    context.Context // ends, with the streams, if the device comes to rest at any other hub
	cancel context.CancelFunc
}

// Doubt says that a relayed stream has stalled. A device with a standby then acts as if its hub had
// gone quiet. It does not block.
func (c *Client) Doubt() {
	if a := c.beginDetour(); a != nil {
		a.silence.Reset(0)
	}
}

// beginDetour returns the attachment that a new detour goes round, or nil.
func (c *Client) beginDetour() *attachment {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.detour != nil {
		return nil
	}
	hub := c.current.standby.Load()
	if hub == nil {
		return nil
	}
	c.detour = &detour{hub: *hub}
	c.detour.ctx, c.detour.cancel = context.WithCancel(context.Background())
	return c.current
}

// endDetour is called when a hub has welcomed the device, or spoken again.
func (c *Client) endDetour(at org.Hub) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.detour != nil && !c.detour.hub.Is(at) {
		c.detour.cancel()
	}
	c.detour = nil
}
