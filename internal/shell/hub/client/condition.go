package client

import (
	"context"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	lookEvery = 3 * time.Second
	// restlessEvery is how often a condition that keeps changing is reported.
	restlessEvery = time.Minute
)

// reportCondition keeps the hub up to date on the device's condition until ctx
// ends. A change must last for two looks, so a save that syncs at once costs the
// hubs nothing.
func (c *Client) reportCondition(ctx context.Context, a *attachment) {
	var sent, seen *dossier.Condition
	for at := (time.Time{}); ; {
		now := new(c.cfg.Condition())
		if now.Same(sent) {
			at = time.Now()
		} else if now.Same(seen) || time.Since(at) > restlessEvery {
			a.conn.Send(&wire.Report{Condition: *now})
			sent, at = now, time.Now()
		}
		if seen = now; !pace.Sleep(ctx, lookEvery) {
			return
		}
	}
}

// Requests returns the members that are asking an admin for a new owner phrase,
// as the last hub told it.
func (c *Client) Requests() []wire.Asking {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asking
}
