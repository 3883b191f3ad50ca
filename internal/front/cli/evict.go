package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/shell/device"
)

type evictCmd struct {
	Device string `arg:"" name:"name-or-id" help:"The device to evict."`
	Since  string `placeholder:"TIME" help:"When it was lost, such as 3h or '2027-01-05 14:30'. What it has admitted since then is evicted too, be it a standby."`
	Yes    bool   `short:"y" help:"Do not ask for confirmation."`
	Wait   bool   `help:"Return once every online member has rewrapped its files."`

	since time.Time
}

// Run evicts through the running device, or else opens the home itself: a lost
// laptop should never have to wait for a daemon.
func (c *evictCmd) Run(ctx context.Context, e *env, client *api.Client) (err error) {
	if c.since, err = lostAt(c.Since); err != nil {
		return err
	} else if _, err := client.Status(ctx); !errors.Is(err, api.ErrNotRunning) {
		return c.evict(ctx, e, client)
	}
	cfg, err := e.deviceConfig()
	if err != nil {
		return err
	}
	d, err := device.OpenOffline(cfg)
	if err != nil {
		return err
	}
	d.FetchLog(ctx)
	l, err := listen(cfg.Home, d)
	if err != nil {
		return errors.Join(err, d.Close())
	}
	e.notef("This device is not running, so the others will hear of this only after `lockbox up`.")
	serving, stop := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() { served <- api.Serve(serving, l, d, nil, cfg.Logger) }()
	err = c.evict(ctx, e, client)
	stop()
	return errors.Join(err, <-served, d.Close())
}

func (c *evictCmd) evict(ctx context.Context, e *env, client *api.Client) error {
	plan, err := client.PlanLoss(ctx, c.Device, c.since)
	if err != nil {
		return err
	}
	target := plan.Target
	for _, warning := range plan.Warnings {
		e.notef("Warning: %s", warning)
	}
	question := fmt.Sprintf("%s Evict %s (%s)?", strings.Join(plan.Effects, " "), target.Name, text.ShortID(target.ID))
	if c.Since != "" {
		question = "Each device or standby that it has admitted since " + text.Time(c.since) + " is evicted too, but for a standby that alone can get your files. " + question
	}
	if err := e.confirm(c.Yes, question); err != nil {
		return err
	}
	phrase, err := e.ownerPhrase()
	if err != nil {
		return err
	}
	change, err := client.EvictLost(ctx, target.ID, c.since, phrase)
	if err != nil {
		return err
	}
	var waitErr error
	wait := c.Wait && !target.Self // a device that is out of its circle hears no more
	if wait {
		stop := e.showProgress(ctx, timeGauge("waiting for online members to rewrap"))
		waitErr = client.WaitRewrapped(ctx)
		stop()
	}
	err = e.result(change, func() {
		if change.Already {
			e.printf("%s was evicted already, so nothing was signed. %s", target.Name, whoKnows(change))
		} else {
			e.printf("Evicted %s. %s", target.Name, whoKnows(change))
		}
		for _, other := range change.Also {
			e.printf("Also evicted: %s (%s).", other.Name, text.ShortID(other.ID))
		}
		if change.PhraseKnown && len(change.Also) == 0 {
			e.printf("It has made the standby since that time. That stays, since it alone can get your files. Unless you made it, run `lockbox phrase` once you have them.")
		} else if change.PhraseKnown {
			e.printf("%s", api.PhraseKnown)
		}
		if wait && waitErr == nil {
			e.printf("Every online member has rewrapped its files.")
		}
	})
	if waitErr != nil {
		return waitError(fmt.Errorf("the eviction stands, but the wait for rewrapping ended: %w", waitErr))
	}
	return err
}
