package cli

import (
	"context"
	"fmt"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

const replaceHubs = "If it may have been stolen, give each hub a new key, one at a time, with `lockbox admin hubs replace ADDR ADDR`."

type adminRootCmd struct {
	Show   rootShowCmd   `cmd:"" default:"1" help:"Show the root key, and what is left to do after a rotation."`
	Rotate rootRotateCmd `cmd:"" help:"Replace the root key, or finish a rotation that was cut short."`
}

type rootShowCmd struct{}

func (rootShowCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		roots, err := a.Fleet.Roots(ctx)
		return answered(err, func() error { return e.result(roots, func() { showRoots(e, roots) }) })
	})
}

func showRoots(e *env, roots *admin.Roots) {
	rows := [][]string{{"Root key", roots.Key}}
	for _, key := range roots.Earlier {
		rows = append(rows, []string{"Replaced", key})
	}
	e.table(nil, rows)
	age := "before the rotation"
	if len(roots.Earlier) > 1 {
		age = "between the last two rotations"
	}
	if roots.OldHubs != nil {
		e.printf("A copy of this home from %s has the keys of %s. %s", age, strings.Join(roots.OldHubs, ", "), replaceHubs)
	}
	if roots.OlderHubs != nil {
		e.printf("An older copy may have those of %s.", strings.Join(roots.OlderHubs, ", "))
	}
	if roots.OldShares > 0 {
		e.printf("An earlier root key may still open the unlock share of %s. That ends as each runs and reaches a hub.", text.Count(roots.OldShares, "device"))
	}
}

type rootRotateCmd struct {
	Yes bool `short:"y" help:"Do not ask for confirmation."`
}

func (c *rootRotateCmd) Run(ctx context.Context, e *env) error {
	cfg, err := e.adminConfig()
	if err != nil {
		return err
	}
	r, err := admin.RotateRoot(ctx, cfg, func(h admin.Handover) error {
		e.notef("These hubs stay: %s.", strings.Join(h.Hubs, ", "))
		if h.Admins != nil {
			e.notef("These admins stay: %q.", h.Admins)
		}
		if h.Strangers != nil {
			e.notef("These admins will be revoked, since this home has no record of appointing them: %q.", h.Strangers)
		}
		return e.confirm(c.Yes, "Replace the root key? Every backup of this home becomes useless.")
	})
	err = answered(err, func() error { return e.result(r, func() { showRotation(e, r) }) })
	if err == nil && r.Unclosed != nil {
		err = fmt.Errorf("the old keys' enrolments and reinstatements may not all be back, since %w", admin.ErrForgotten)
	}
	if admin.IsWaiting(err) {
		return waitError(err)
	}
	return err
}

func showRotation(e *env, r *admin.Rotation) {
	if r.Resumed {
		e.printf("This finished a rotation that was cut short. For yet another key, run it again.")
	}
	e.printf("The root key is now\n  %s\nBack this home up now, and restart any console or server that runs from it.", r.Root)
	if r.Unheard != nil {
		e.printf("Until they reach another hub, these still obey the old key: %s.", strings.Join(r.Unheard, ", "))
	}
	for _, name := range r.Unclosed {
		e.printf("The hubs still take what the old key of %[1]q has granted. Have the other admins run `lockbox admin refill`, and then end that with `lockbox admin revoke %[1]q`.", name)
	}
	e.printf("An earlier copy of this home also has the hubs' keys. %s", replaceHubs)
}
