package admin

import (
	"cmp"
	"context"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
)

// Roots are the root key, the earlier ones, and what those are still good for.
type Roots struct {
	Key     string   `json:"root"`
	Earlier []string `json:"earlier_roots"`
	// OldHubs are those whose keys an earlier root key's home holds. Only the root key's home can tell this and the rest.
	OldHubs []string `json:"hubs_with_old_keys,omitempty"`
	// OlderHubs are those among them whose keys a home from before the last rotation but one holds too.
	OlderHubs []string `json:"hubs_with_older_keys,omitempty"`
	// OldShares counts the members whose unlock share is sealed to an earlier root key, or whose ticket the hubs have lost.
	OldShares int `json:"shares_sealed_to_old_roots,omitempty"`
}

// Roots asks the hubs how far the last rotation has got. The error may be a *Partial.
func (fl *Fleet) Roots(ctx context.Context) (*Roots, error) {
	partial, err := fl.pool.consult(ctx)
	if err != nil {
		return nil, err
	}
	list := fl.lists.Hubs()
	roots := &Roots{Key: list.CurrentRoot().String(), Earlier: []string{}}
	for _, key := range list.Roots()[:len(list.Rotations)] {
		roots.Earlier = append(roots.Earlier, key.String())
	}
	if !list.Rotated() || !fl.self.hasRoot {
		return roots, partial.Err()
	}
	k, err := fl.self.rootKeys()
	if err != nil {
		return nil, err
	}
	for _, hub := range list.Hubs {
		if fl.self.derivedKey(hub, k.current()) == nil {
			roots.OldHubs = append(roots.OldHubs, hub.Addr)
		}
		if n := len(k.Later); n > 1 && fl.self.derivedKey(hub, k.Later[n-2:]...) == nil {
			roots.OlderHubs = append(roots.OlderHubs, hub.Addr)
		}
	}
	roots.OldShares, err = fl.oldShares(ctx)
	return roots, cmp.Or(err, partial.Err())
}

func (fl *Fleet) oldShares(ctx context.Context) (homes int, err error) {
	policy := fl.self.register.Policy()
	if !policy.NeedsHub() {
		return 0, nil
	}
	devices, err := fl.Devices(ctx, "")
	partial, err := SplitPartial(err)
	if err != nil {
		return 0, err
	}
	r, err := fl.locking.newRestorer(ctx)
	if err != nil {
		return 0, err
	}
	ticketed := map[string]bool{}
	r.restore(ctx, func(home share.Home, l *lodged) bool {
		if ticketed[home.Circle.String()+home.Device.String()] = true; !l.ticket.ForStandby() && policy.Outdates(l.ticket.Policy) {
			homes++
		}
		return false
	})
	for _, d := range devices {
		if d.State == circle.Member.String() && d.Seal != Unsealed && !ticketed[d.Circle+d.ID] {
			homes++
		}
	}
	return homes, cmp.Or(r.shortfall(ctx), partial.Err())
}
