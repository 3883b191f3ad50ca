package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// ErrUncopied means that an admin is revoked, but that some evictions may be in their ledger alone.
var ErrUncopied = errors.New("this home may lack some of their evictions")

// unsettled reports whether an admin is revoked, and this ledger is not known to have their evictions.
func (lib *library) unsettled(c *org.Cert) bool {
	return !lib.self.register.IsAdmin(c) && !lib.self.ledger.inherited(c.Key)
}

// inherit enters in the root home's ledger every eviction that the hubs have, unless it has those of
// all revoked admins already. They are settled if every hub answers, and the hubs have lost nothing
// that could reopen a device. If before is not nil, it is what the hubs said just before a revocation.
func (lib *library) inherit(ctx context.Context, before *memory) error {
	revoked := slices.DeleteFunc(lib.self.register.Admins(), func(c *org.Cert) bool { return !lib.unsettled(c) })
	if !lib.self.hasRoot || len(revoked) == 0 {
		return nil
	}
	hubs, err := ask[wire.Index](ctx, lib.pool, &wire.Find{}, everyHub)
	if err == nil {
		hubs, err = lib.copyFrom(ctx, hubs, func(wire.Entry) bool { return true }) // Those that it has are stamped anew.
	}
	if err != nil {
		return fmt.Errorf("run `lockbox admin refill` when every hub answers: %w", err)
	}
	if absent(lib.lists.Hubs(), hubs) != nil { // They can still act through those. The next call settles it.
		return nil
	}
	m, err := lib.pool.recall(ctx)
	if err != nil {
		return err
	}
	lost := lib.self.register.Policy() != nil && m.since() > lib.self.register.RuledSince()
	for _, c := range revoked {
		if lost && (before == nil || len(before.told) == 0 || !before.refilledBy(c.Key)) {
			err = fmt.Errorf("%w of before %s, so check `lockbox admin evictions`, and evict again any device that is missing", ErrForgotten, spell(when(m.since())))
		} else if err := lib.self.ledger.markInherited(c.Key); err != nil {
			return err
		}
	}
	return err
}
