package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

type adminPolicyCmd struct {
	Unlock     *string    `enum:"local,hub" placeholder:"local|hub" help:"What a device needs in order to unlock: its own secret, or that and its share from the hubs."`
	DepotSize  *byteSize  `placeholder:"SIZE" help:"How much each circle may leave at the hubs for members that are asleep. 0 turns that off. At first it is 10GB."`
	MinVersion *string    `placeholder:"VERSION" help:"The least version of Lockbox that may enter a circle or be unlocked by the hubs, or none."`
	MaxOffline *allowance `placeholder:"DURATION" help:"The longest offline allowance, such as 36h or 14d. 0 allows none. At first it is 90d."`

	Standby     *string   `enum:"on,off" placeholder:"on|off" help:"Whether a user with no device at hand can be rescued. A new organisation has it on."`
	StandbySize *byteSize `placeholder:"SIZE" help:"How much of each circle's names and recent files the hubs keep for that. At first it is 1GB."`
}

type policy struct {
	Unlock     string  `json:"unlock"`
	DepotSize  int64   `json:"depot_size"`
	MinVersion string  `json:"min_version,omitempty"`
	MaxOffline float64 `json:"max_offline_seconds"`
	admin.RescuePolicy
}

func (c *adminPolicyCmd) Run(ctx context.Context, e *env) error {
	if c.MinVersion != nil && *c.MinVersion == "" { // As from a script's unset variable.
		return usageError(errors.New("--min-version needs a version, or none"))
	} else if asked := c.change(org.Bounds{}); asked.Check() != nil {
		return usageError(asked.Check())
	} else if asked.Outdates(version()) { // A slip of the finger would lock the whole fleet.
		return usageError(fmt.Errorf("this program is Lockbox %s, so it cannot require %s: upgrade it first", version(), asked.MinVersion))
	}
	return e.asAdmin(func(a *admin.Admin) error {
		err := c.apply(ctx, a)
		return answered(err, func() error {
			bounds := a.Operator.KnownBounds()
			p := policy{MinVersion: bounds.MinVersion, MaxOffline: bounds.MaxOffline.Seconds(), RescuePolicy: a.Operator.KnownRescuePolicy()}
			p.Unlock, p.DepotSize = a.Operator.KnownPolicy()
			return e.result(p, func() {
				c.show(e, p)
				e.printf("The organisation %s.", bounds)
			})
		})
	})
}

func (c *adminPolicyCmd) change(b org.Bounds) org.Bounds {
	if c.MinVersion != nil && strings.EqualFold(*c.MinVersion, "none") {
		b.MinVersion = ""
	} else if c.MinVersion != nil {
		b.MinVersion = *c.MinVersion
	}
	if c.MaxOffline != nil {
		b.MaxOffline = time.Duration(*c.MaxOffline)
	}
	return b
}

func (c *adminPolicyCmd) changeRescues(p admin.RescuePolicy) admin.RescuePolicy {
	if c.Standby != nil {
		p.On = *c.Standby == "on"
	}
	if c.StandbySize != nil {
		p.Size = int64(*c.StandbySize)
	}
	return p
}

// apply sets what is to be set, and in any case hears the hubs. The error may be a *admin.Partial.
func (c *adminPolicyCmd) apply(ctx context.Context, a *admin.Admin) (err error) {
	if c.MinVersion != nil || c.MaxOffline != nil { // First, since older hubs get it refused.
		err = a.Operator.SetBounds(ctx, c.change)
	} else if c.Unlock == nil && c.DepotSize == nil {
		_, err = a.Locking.Policy(ctx)
	}
	if _, failure := admin.SplitPartial(err); failure == nil && (c.Standby != nil || c.StandbySize != nil) {
		err = cmp.Or(a.Operator.SetRescuePolicy(ctx, c.changeRescues), err)
	}
	if _, failure := admin.SplitPartial(err); failure == nil && c.Unlock != nil {
		err = cmp.Or(a.Locking.SetPolicy(ctx, *c.Unlock), err)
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
	if !p.On {
		e.printf("Standbys are off, so nobody can be rescued.")
		return
	}
	e.printf("Standbys are on, with %s each: a user with no device at hand can be rescued.", text.Bytes(p.Size))
	if c.Standby != nil {
		bullets(e.printf, p.Stored())
	}
}
