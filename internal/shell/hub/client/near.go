package client

import (
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

// Keepers returns the circle's keepers, in the order in which this device should use them.
func (c *Client) Keepers() []org.Hub { return keepers.Of(c.Hubs(), c.cfg.Circle) }
