package device

import (
	"context"
	"errors"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/client"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/unlock"
)

// rescuePolicyFile is kept as the other policies' files are.
const rescuePolicyFile = "rescue-policy"

// keepTickets saves what hubs tell of standbys, and gives back what they have lost, until ctx ends.
// A hub goes on telling for as long as a piece is lacking, so a failure needs no retry of its own.
func (d *Device) keepTickets(ctx context.Context, hub *client.Client, told <-chan struct{}) {
	hubs := unlock.Hubs{Network: d.home.Network, Home: d.latch.Home(), List: hub.Hubs, Learn: hub.Learn}
	for {
		select {
		case <-told:
		case <-ctx.Done():
			return
		}
		m, member := hub.Standbys(), d.keys.Load().Sign
		if m == nil || member == nil { // It has since moved to an older hub, or has left.
			continue
		}
		err := hubs.KeepTickets(ctx, d.home.Disk, member, d.Log(), m)
		if lacked := d.home.keepNewer(rescuePolicyFile, m.Notice, hubs.List(), org.ParseRescuing); lacked != nil {
			err = errors.Join(err, hubs.Remind(ctx, &wire.Policy{Rescuing: lacked}))
		}
		if err != nil && ctx.Err() == nil {
			d.home.Logger.Info("cannot yet keep or give back a standby's ticket", "error", err)
		}
	}
}
