package admin

import (
	"context"
	"errors"
	"slices"

	"lockbox/internal/shell/hub/wire"
)

// ErrPolicyLost means that some device follows an unlock policy which neither this home nor a hub has.
var ErrPolicyLost = errors.New("devices follow an unlock policy that the hubs and this home have lost, so the hubs admit no new device: " +
	"run `lockbox admin policy --unlock hub` in the root key's home")

// checkPolicy returns ErrPolicyLost or nil. The register has just been compared with the hubs that were in reach.
func (p *hubPool) checkPolicy(ctx context.Context, partial *Partial) error {
	if p.self.register.Policy() == nil && slices.ContainsFunc(p.recallWithout(ctx, partial).told, func(m *wire.Memory) bool { return m.PolicyLost }) {
		return ErrPolicyLost
	}
	return nil
}
