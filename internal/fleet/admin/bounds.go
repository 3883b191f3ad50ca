package admin

import (
	"context"
	"time"

	"lockbox/internal/rules/org"
)

// KnownBounds returns the fleet's bounds as this home last heard them.
func (op *Operator) KnownBounds() org.Bounds { return op.self.register.Bounded().FleetBounds() }

// SetBounds signs a change to the fleet's bounds and gives it to the hubs. The error may be a *Partial.
func (op *Operator) SetBounds(ctx context.Context, change func(org.Bounds) org.Bounds) error {
	k, err := op.self.rootKeys()
	if err != nil {
		return err
	}
	replies, err := each(ctx, op.pool, everyHub, op.lists.tell)
	if err != nil {
		return err
	}
	partial, last := absent(op.lists.Hubs(), replies), op.self.register.Bounded()
	bounds := change(last.FleetBounds())
	if err := bounds.Check(); err != nil || bounds == last.FleetBounds() && partial.Err() == nil {
		return err
	}
	bounded := org.Statement{Kind: org.Bounded, Time: time.Now().Unix(), Bounds: &bounds}
	if last != nil {
		bounded.Time = max(bounded.Time, last.Time+1)
	}
	if err := op.self.register.Take(bounded.SignAsRoot(op.lists.Hubs(), k.roots()...)); err != nil {
		return err
	}
	if partial, err = op.pool.consult(ctx); err != nil {
		return err
	}
	return partial.Err()
}
