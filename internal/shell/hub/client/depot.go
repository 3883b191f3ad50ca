package client

import (
	"context"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// DialDepot opens one lane to the depot of one of the Keepers. ctx bounds only the dialling.
// For a hub that is too old to have a depot, the error is a *parcel.Refusal.
func (c *Client) DialDepot(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	ctx, renew, cancel := pace.WithPatience(ctx, wire.Silence)
	defer cancel()
	return c.regular.DialPipe(ctx, keeper, func() { renew(link.HoldPatience) }, &wire.Depot{Circle: c.cfg.Circle})
}
