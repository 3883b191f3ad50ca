package cli

import (
	"context"
	"errors"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

type adminQuotaCmd struct {
	User *string   `arg:"" optional:"" help:"With none, list those who have been given one."`
	Size *byteSize `arg:"" optional:"" help:"How much each of their circles may leave at the hubs, such as 50GB. 0 takes it back."`
}

func (c *adminQuotaCmd) Run(ctx context.Context, e *env) error {
	if c.User != nil && *c.User == "" { // As from a script's unset variable.
		return usageError(errors.New("the user's name is empty"))
	}
	return e.asAdmin(func(a *admin.Admin) error {
		if c.User == nil {
			return listQuotas(ctx, e, a)
		}
		q, err := c.apply(ctx, a)
		return answered(err, func() error { return e.result(q, func() { e.printf("%s", q) }) })
	})
}

func (c *adminQuotaCmd) apply(ctx context.Context, a *admin.Admin) (admin.Quota, error) {
	if c.Size != nil {
		return a.Staff.SetQuota(ctx, *c.User, int64(*c.Size))
	}
	quotas, err := a.Staff.Quotas(ctx, *c.User)
	if len(quotas) == 0 {
		return admin.Quota{}, err
	}
	return quotas[0], err
}

func listQuotas(ctx context.Context, e *env, a *admin.Admin) error {
	quotas, err := a.Staff.Quotas(ctx, "")
	return e.listing(quotas, err, []string{"USER", "QUOTA", "GIVEN", "BY"}, func() (rows [][]string) {
		for _, q := range quotas {
			rows = append(rows, []string{q.User, text.Bytes(q.Bytes), text.Bytes(q.Given), q.By})
		}
		return rows
	})
}
