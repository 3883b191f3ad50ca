package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/share"
)

type adminReleaseCmd struct {
	User   string            `arg:"" help:"Whose device it is."`
	Device string            `arg:"" help:"The removed device's name or id."`
	Keys   *share.Generation `placeholder:"NUMBER" help:"Which copy of its home to release, if several have asked. The refusal lists them."`
	Yes    bool              `short:"y" help:"Do not ask for confirmation."`
}

func (c *adminReleaseCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		p, err := a.Evictor.Preview(ctx, c.User, c.Device)
		if err != nil {
			return err
		}
		question := fmt.Sprintf("Let %s's %s (%s) unlock? Whoever has it and its unlock secret can then read all that it holds.",
			p.Target.User, p.Target.Name, text.ShortID(p.Target.ID))
		if err := e.confirm(c.Yes, question); err != nil {
			return err
		}
		var keys []share.Generation
		if c.Keys != nil {
			keys = append(keys, *c.Keys)
		}
		device, err := a.Locking.Release(ctx, c.User, p.Target.ID, keys...)
		if _, failure := admin.SplitPartial(err); failure != nil {
			return failure
		}
		return cmp.Or(e.result(device, func() {
			e.printf("%s can unlock once in the next %.0f hours. Its owner runs `lockbox join` or `lockbox export` on it.", device.Name, share.ReleaseLasts.Hours())
		}), err)
	})
}

type adminRestoreSharesCmd struct {
	Without []string `placeholder:"ADMIN" sep:"none" help:"Do not wait for this admin to run 'admin refill'. A device that only they know to be evicted can then unlock."`
	Revive  []string `placeholder:"USER" sep:"none" help:"Bring this user's evicted standby back even if that may let a thief in. Ask them first."`
}

func (c *adminRestoreSharesCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		users, unrevived := a.Locking.ReviveStandbys(ctx, c.Revive...)
		for _, user := range users.Doubted {
			e.notef("%s has no device left, and their standby is NOT back: it may have been evicted to keep a thief out. "+
				"To bring back their oldest all the same, run this again with --revive and their name. A machine that was approved in the last day can then join.", user)
		}
		for _, user := range users.Back {
			e.notef("%s has no device left, and their standby had been evicted. It is back, so their owner phrase and an approval rescue their files.", user)
		}
		homes, err := a.Locking.RestoreShares(ctx, c.Without...)
		told := answered(err, func() error {
			return e.result(struct {
				Restored int      `json:"restored"`
				Revived  []string `json:"revived,omitempty"`
				Doubted  []string `json:"doubted,omitempty"`
			}{homes, users.Back, users.Doubted}, func() {
				e.printf("Restored the shares of %s.", text.Count(homes, "device"))
				e.printf("If every hub lost a device's share, it must first try to unlock. Run this again for those that wake later.")
				e.printf("The owner of such a device then runs `lockbox unlock`, and gives their phrase.")
			})
		})
		return cmp.Or(unrevived, told)
	})
}

type adminLocksCmd struct {
	User   string `arg:"" help:"Whose devices to show."`
	Device string `arg:"" optional:"" help:"Only this one, by name or id."`
	Since  string `placeholder:"TIME" help:"When the device was lost, such as 3h, 2d or '2027-01-05 14:30'. Answers whether it has been unlocked since."`
}

func (c *adminLocksCmd) Run(ctx context.Context, e *env) error {
	var lost time.Time
	if c.Since != "" {
		var err error
		if lost, err = parseTime(c.Since, time.Now()); err != nil {
			return usageError(err)
		}
	}
	return e.asAdmin(func(a *admin.Admin) error {
		locks, err := a.Locking.Locks(ctx, c.User, c.Device)
		if err == nil && len(locks) == 0 {
			return errors.New("the hubs keep no record of unlocking, since the policy has always been local: see `lockbox admin policy`")
		}
		for i := range locks {
			if !lost.IsZero() {
				var future error
				if locks[i], future = locks[i].Since(lost); future != nil {
					return usageError(future)
				}
			}
		}
		return answered(err, func() error {
			return e.result(locks, func() {
				for _, l := range locks {
					if e.printf("%s (%s)", l.Device, text.ShortID(l.DeviceID)); !lost.IsZero() {
						e.printf("  Unlocked since %s: %s. %s", text.Time(lost), l.UnlockedSince, l.Answer)
					}
					e.printf("  %s", l.Summary)
				}
				e.printf("\n%s", admin.NotCovered)
				if len(locks) > 0 {
					e.printf("%s", locks[0].Sources())
				}
			})
		})
	})
}
