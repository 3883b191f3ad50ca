package admin

import (
	"context"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// KnownRescuing returns the newest notice of that kind that this home has heard, or nil.
func (op *Operator) KnownRescuing() *org.Notice { return op.self.register.Rescuing() }

// SetRescuing lets circles have standbys, with a quota for their inventories, or stops rescues. The error may be a *Partial.
func (op *Operator) SetRescuing(ctx context.Context, on bool, quota int64) error {
	k, err := op.self.rootKeys()
	if err != nil {
		return err
	}
	partial, err := op.pool.consult(ctx)
	last := op.KnownRescuing()
	if err != nil || last != nil && last.AllowsRescue() == on && last.DepotSize == quota && partial.Err() == nil {
		return err
	}
	policy := org.Statement{Kind: org.Rescuing, Time: time.Now().Unix(), DepotSize: quota}
	if last != nil {
		policy.Time = max(policy.Time, last.Time+1)
	}
	if on {
		policy.Escrow = share.EscrowKey(k.current())
	}
	if err := op.self.register.Take(policy.SignAsRoot(op.lists.Hubs(), k.roots()...)); err != nil {
		return err
	}
	if partial, err = op.pool.consult(ctx); err != nil {
		return err
	}
	return partial.Err()
}

// HasShares reports whether the hubs may hold any, of devices or of standbys.
func (lk *Locking) HasShares() bool { return lk.HasPolicy() || lk.self.register.Rescuing() != nil }
