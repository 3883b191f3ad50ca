package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
)

type lockCmd struct{}

func (lockCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	// A screen locker must not be refused because the program was upgraded meanwhile.
	s, err := client.ForRelease("").Lock(ctx)
	if err != nil {
		return err
	}
	if len(s.Problems) > 0 {
		return errors.New(s.Verdict + " " + strings.Join(s.Problems, " "))
	}
	return e.result(s, func() { e.printf("%s", s.Verdict) })
}

// An allowance is a duration that may also be written in days.
type allowance time.Duration

func parseSpan(s string) (time.Duration, error) {
	if days, ok := strings.CutSuffix(s, "d"); ok {
		n, err := strconv.ParseUint(days, 10, 16)
		return time.Duration(n) * 24 * time.Hour, err
	}
	return time.ParseDuration(s)
}

func (a *allowance) UnmarshalText(b []byte) error {
	d, err := parseSpan(string(b))
	if err != nil || d < 0 || d > org.MaxAllowance {
		return fmt.Errorf("%q is not a time such as 36h or 14d, of %.0f days at most", b, org.MaxAllowance.Hours()/24)
	}
	*a = allowance(d)
	return nil
}

type unlockCmd struct {
	OfflineFor *allowance `placeholder:"DURATION" help:"Under the hub policy, let this device unlock without a hub for so long, such as 36h or 14d. Admins see it. 0 ends it."`
}

// Run gets the key in this process, so that a failed try leaves nothing in the device's.
func (c *unlockCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	s, err := client.Status(ctx)
	if err == nil && s.State == api.StateLocking {
		s, err = client.Lock(ctx)
	}
	if err == nil && (s.State == api.StateLocked || c.OfflineFor != nil) {
		if err = c.unlock(ctx, e, client, s.Credential); err == nil {
			s, err = client.Status(ctx)
		}
	}
	if err != nil {
		return err
	}
	return e.result(s, func() {
		switch e.printf("This device is unlocked."); {
		case s.State != "member" && s.State != "catching-up":
			e.printf("It is no longer a member. Stop it without locking it, and then run `lockbox join` or `lockbox export`.")
		case !s.OfflineUntil.IsZero():
			e.printf("Until %s it unlocks without a hub. Evicting it does not seal its files until it has run near the hubs after that.", text.Time(s.OfflineUntil.Local()))
		case c.OfflineFor != nil:
			e.printf("If it had an allowance, it now takes new keys, and mounts the folder again.")
		}
	})
}

func (c *unlockCmd) unlock(ctx context.Context, e *env, client *api.Client, credential string) error {
	cfg, err := e.deviceConfig()
	if err != nil {
		return err
	}
	cfg.Secret = identity.Unlock(identity.User{Ask: e.askHidden, Interrupted: e.interrupted, File: credential})
	key, err := device.Unlock(ctx, cfg, (*time.Duration)(c.OfflineFor))
	if err != nil {
		return err
	}
	return client.Unlock(ctx, key)
}
