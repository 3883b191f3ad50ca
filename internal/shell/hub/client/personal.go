package client

import (
	"context"
	"crypto/ed25519"

	"lockbox/internal/rules/adoption"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

// Claim has the personal hub that printed a code serve a circle. It may be repeated.
func Claim(ctx context.Context, network link.Network, key ed25519.PrivateKey, id circle.ID, code adoption.Code) error {
	conn, _, err := wire.Open[wire.Done](ctx, network, key, code.Hub, nil, &wire.Claim{Circle: id, Secret: code.Secret}, nil)
	if err == nil {
		conn.Close()
	}
	return err
}

// Settle is Flush, and also waits until the device is connected.
func (c *Client) Settle(ctx context.Context) error {
	_, err := c.flush(ctx, true)
	return err
}

// SwapAdoptions leaves the circle's choice with its personal hub, and returns the newest
// that the hub has. The hub judges them by its own log.
func SwapAdoptions(ctx context.Context, network link.Network, key ed25519.PrivateKey, hub org.Hub, ours *adoption.Adoption) ([]byte, error) {
	conn, theirs, err := wire.Open[wire.Adopted](ctx, network, key, hub, nil, &wire.Adopted{Adoption: ours.Marshal()}, nil)
	if err != nil {
		return nil, err
	}
	conn.Close()
	return theirs.Adoption, nil
}
