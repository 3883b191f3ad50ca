package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// usualStandbySize is what each circle's inventories may hold, unless the policy says otherwise.
const usualStandbySize = 1_000_000_000

// A RescuePolicy says whether circles may have standbys, and how much the depots keep for each.
type RescuePolicy struct {
	On   bool  `json:"standby"`
	Size int64 `json:"standby_size"`
}

// Stored says what the policy has the hubs keep, and what that lets them do.
func (p RescuePolicy) Stored() []string {
	return []string{
		fmt.Sprintf("Each of a circle's three keepers holds a piece of its standby's secret, and up to %s of its encrypted names and recent files.", text.Bytes(p.Size)),
		"Neither a hub nor an admin can read those. Whoever has the user's owner phrase can, together with a helpdesk's approval, two keepers or the root key.",
		"A new circle gets its standby at once. In an older one the user runs `lockbox standby on`, and `lockbox admin devices --no-standby` lists who has yet to.",
	}
}

// KnownRescuing returns the newest notice of that kind that this home has heard, or nil.
func (op *Operator) KnownRescuing() *org.Notice { return op.self.register.Rescuing() }

// KnownRescuePolicy returns what that says.
func (op *Operator) KnownRescuePolicy() RescuePolicy {
	n := op.KnownRescuing()
	if n == nil {
		return RescuePolicy{Size: usualStandbySize}
	}
	return RescuePolicy{n.AllowsRescue(), n.DepotSize}
}

// SetRescuePolicy signs a change to the policy and gives it to the hubs. The error may be a *Partial.
func (op *Operator) SetRescuePolicy(ctx context.Context, change func(RescuePolicy) RescuePolicy) error {
	k, err := op.self.rootKeys()
	if err != nil {
		return err
	}
	replies, err := each(ctx, op.pool, everyHub, op.lists.tell)
	if err != nil {
		return err
	}
	last := op.KnownRescuePolicy()
	policy := change(last)
	if i := slices.IndexFunc(replies, func(r reply[wire.Done]) bool { return r.caller.Before5() }); i >= 0 && policy.On && !last.On {
		return fmt.Errorf("nothing was changed, since the hub %s runs Lockbox 0.3.1 or earlier, which has no rescues: upgrade every hub first", replies[i].addr)
	} else if policy == last && absent(op.lists.Hubs(), replies) == nil {
		return nil
	} else if err := op.signRescuePolicy(k, policy); err != nil {
		return err
	}
	partial, err := op.pool.consult(ctx)
	if err != nil {
		return err
	}
	return partial.Err()
}

// SetRescuing is SetRescuePolicy for the whole policy.
func (op *Operator) SetRescuing(ctx context.Context, on bool, size int64) error {
	return op.SetRescuePolicy(ctx, func(RescuePolicy) RescuePolicy { return RescuePolicy{on, size} })
}

func (b base) signRescuePolicy(k *keys, p RescuePolicy) error {
	notice := org.Statement{Kind: org.Rescuing, Time: time.Now().Unix(), DepotSize: p.Size}
	if last := b.self.register.Rescuing(); last != nil {
		notice.Time = max(notice.Time, last.Time+1)
	}
	if p.On {
		notice.Escrow = share.EscrowKey(k.current())
	}
	return b.self.register.Take(notice.SignAsRoot(b.lists.Hubs(), k.roots()...))
}

// HasShares reports whether the hubs may hold pieces, of devices' unlock shares or of standbys'.
func (lk *Locking) HasShares() bool { return lk.HasPolicy() || lk.self.register.Rescuing() != nil }
