package admin

import (
	"cmp"
	"context"

	"lockbox/internal/rules/share"
)

// Roots are the root key, the earlier ones, and what those are still good for.
type Roots struct {
	Key     string   `json:"root"`
	Earlier []string `json:"earlier_roots"`
	// OldHubs are those whose keys an earlier root key's home holds. Only the root key's home can tell this and the next.
	OldHubs []string `json:"hubs_with_old_keys,omitempty"`
	// OldShares counts the members whose unlock share is sealed to an earlier root key.
	OldShares int `json:"shares_sealed_to_old_roots,omitempty"`
}

// Roots asks the hubs how far the last rotation has got. The error may be a *Partial.
func (op *Operator) Roots(ctx context.Context) (*Roots, error) {
	partial, err := op.pool.consult(ctx)
	if err != nil {
		return nil, err
	}
	list := op.lists.Hubs()
	roots := &Roots{Key: list.CurrentRoot().String(), Earlier: []string{}}
	for _, key := range list.Roots()[:len(list.Rotations)] {
		roots.Earlier = append(roots.Earlier, key.String())
	}
	if !list.Rotated() || !op.self.hasRoot {
		return roots, partial.Err()
	}
	k, err := op.self.rootKeys()
	if err != nil {
		return nil, err
	}
	for _, hub := range list.Hubs {
		if op.self.derivedKey(hub, k.current()) == nil {
			roots.OldHubs = append(roots.OldHubs, hub.Addr)
		}
	}
	roots.OldShares, err = op.locking.oldShares(ctx)
	return roots, cmp.Or(err, partial.Err())
}

func (lk *Locking) oldShares(ctx context.Context) (homes int, err error) {
	policy := lk.self.register.Policy()
	if !policy.NeedsHub() {
		return 0, nil
	}
	r, err := lk.newRestorer(ctx)
	if err != nil {
		return 0, err
	}
	r.restore(ctx, func(_ share.Home, l *lodged) bool {
		if policy.Outdates(l.ticket.Policy) {
			homes++
		}
		return false
	})
	return homes, r.shortfall(ctx)
}
