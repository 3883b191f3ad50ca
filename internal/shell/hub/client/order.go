package client

import (
	"errors"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// heed passes on the offboarding in a refusal, if an admin has signed one against this circle.
func (c *Client) heed(err error) {
	refusal, ok := errors.AsType[*wire.Refusal](err)
	if !ok || c.cfg.Offboarded == nil {
		return
	}
	if order, err := org.ParseNotice(refusal.Order); err == nil && c.Hubs().Honours(order) && dossier.Closes(order, c.cfg.Log()) {
		c.cfg.Offboarded(order.Admin.Name)
	}
}
