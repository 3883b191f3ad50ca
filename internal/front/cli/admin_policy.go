package cli

import (
	"cmp"
	"context"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

type adminPolicyCmd struct {
	Unlock    *string   `enum:"local,hub" placeholder:"local|hub" help:"What a device needs in order to unlock: its own secret, or that and its share from the hubs."`
	DepotSize *byteSize `placeholder:"SIZE" help:"How much each circle may leave at the hubs for members that are asleep. 0 turns that off. At first it is 10GB."`
}

type policy struct {
	Unlock    string `json:"unlock"`
	DepotSize int64  `json:"depot_size"`
}

func (c *adminPolicyCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		err := c.apply(ctx, a)
		return answered(err, func() error {
			var p policy
			p.Unlock, p.DepotSize = a.Operator.KnownPolicy()
			return e.result(p, func() { c.show(e, p) })
		})
	})
}

// apply sets what is to be set, and in any case hears the hubs. The error may be a *admin.Partial.
func (c *adminPolicyCmd) apply(ctx context.Context, a *admin.Admin) (err error) {
	if c.Unlock != nil {
		err = a.Locking.SetPolicy(ctx, *c.Unlock)
	} else if c.DepotSize == nil {
		_, err = a.Locking.Policy(ctx)
	}
	if _, failure := admin.SplitPartial(err); failure == nil && c.DepotSize != nil {
		err = cmp.Or(a.Operator.SetDepotSize(ctx, int64(*c.DepotSize)), err)
	}
	return err
}

func (c *adminPolicyCmd) show(e *env, p policy) {
	if p.Unlock == org.UnlockHub {
		e.printf("The unlock policy is hub: a device needs its share from the hubs, as well as its own secret.")
	} else {
		e.printf("The unlock policy is local: a device needs only its own secret.")
	}
	if c.Unlock != nil {
		e.printf("Each device changes over when it is next unlocked and connected.")
	}
	if p.Unlock == org.UnlockHub {
		e.printf("`lockbox admin devices --unsealed` lists the members that an eviction would not seal.")
	}
	if p.DepotSize == 0 {
		e.printf("The depots take no deposits. What they hold can still be collected.")
	} else {
		e.printf("Each circle may hold %s in the depots.", text.Bytes(p.DepotSize))
	}
}
