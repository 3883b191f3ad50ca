package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
)

// settleWait is how long the hubs have to copy the circles that the last change gave them.
const settleWait = time.Minute

// SetSite puts a hub in a site, or with the empty name in none. That changes at most one keeper of
// any circle. The other two have its log and can unlock its devices, so SetSite first waits
// for the last change to be complete.
func (op *Operator) SetSite(ctx context.Context, addr, site string) error {
	return op.SetSites(ctx, []string{addr}, site)
}

// SetSites is SetSite for each of some hubs in turn. While every hub says that it has no circle,
// no keeper can move, so one list places them all.
func (op *Operator) SetSites(ctx context.Context, addrs []string, site string) error {
	_, err := op.self.rootKeys()
	if err := errors.Join(err, org.CheckSite(site)); err != nil {
		return err
	}
	for left := addrs; len(left) > 0; {
		var placed int
		err := op.awaitSteady(ctx)
		if err == nil {
			err = op.change(ctx, func(d *draft) (err error) {
				placed, err = d.place(left, site)
				return err
			}, removal{})
		}
		if done := addrs[:len(addrs)-len(left)]; err != nil && len(done) > 0 {
			return fmt.Errorf("only %q are in the site so far: %w", done, err)
		} else if err != nil {
			return err
		}
		left = left[placed:]
	}
	return nil
}

// place puts the first of some hubs in a site, and as many more as is safe. It returns how many that is.
func (d *draft) place(addrs []string, site string) (placed int, err error) {
	inUse := func(r reply[standing]) bool { return !r.value.steady || r.value.Circles > 0 }
	placed = len(addrs)
	if len(d.running) < len(d.Hubs) || slices.ContainsFunc(d.running, inUse) {
		placed = 1
	}
	for n, addr := range addrs {
		i, err := findHub(&d.HubList, addr)
		if err != nil {
			return 0, err
		} else if n < placed {
			d.Hubs[i].Site = site
		}
	}
	return placed, nil
}

// awaitSteady returns once all hubs but one at most have their whole shares under the newest list.
// With two absent, a change could make both of them keepers of a circle that has only one now.
func (op *Operator) awaitSteady(ctx context.Context) error {
	for deadline := time.Now().Add(settleWait); ; {
		replies, _ := listedRound(ctx, op.pool, everyHub, fullQuorum, op.lists.askStanding)
		down := len(op.lists.Hubs().Hubs) - len(replies)
		switch i := slices.IndexFunc(replies, func(r reply[standing]) bool { return !r.value.steady }); {
		case down > 1 && (len(replies) > 0 || op.locking.HasPolicy()): // A new organisation may name its sites before it starts a hub.
			return fmt.Errorf("%d hubs do not answer, and moving keepers now could lock people out: check the network, start them, or remove those that are gone for good", down)
		case i < 0:
			return nil
		case time.Now().After(deadline):
			return fmt.Errorf("%s has yet to copy the circles that the last change gave it: wait, start the hubs that are down, or remove those that are gone for good", replies[i].addr)
		case !pace.Sleep(ctx, redialPause):
			return ctx.Err()
		}
	}
}
