package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/lane"
)

// Some commands can do nothing without a depot. They wait while the shell is still looking for one, and outlast a change of session.

const (
	// connectingTime bounds that wait, in case a keeper goes on answering and never serves the device.
	connectingTime = 2 * time.Minute
	// maxSessions bounds the sessions that one step of such a command may take.
	maxSessions = 8
)

var errSessionEnded = fmt.Errorf("%w", ErrNoDepot)

// AwaitDepot is Collect, but gives up only once the shell has tried every keeper in vain. The error is then WhyNoDepot's.
func (r *Replica) AwaitDepot(ctx context.Context) error {
	return r.withDepot(ctx, func(*DepotSession) error { return nil })
}

// withDepot is AwaitDepot, and then calls f under the lock.
func (r *Replica) withDepot(ctx context.Context, f func(*DepotSession) error) error {
	d, until := &r.depot, r.cfg.Now().Add(connectingTime)
	var ping uint64
	r.mu.Do(func() {
		r.catchUp.noticeSleep()
		if d.expected {
			ping = r.peers.ping()
		}
	})
	return r.clock.Await(ctx, func() (bool, error) {
		if err := cmp.Or(r.health.usable(), r.pausedErr()); err != nil {
			return true, err
		} else if s := d.answered(ping); s != nil {
			return true, f(s)
		} else if !d.connecting() || !r.cfg.Now().Before(until) {
			return true, d.whyNone()
		}
		r.clock.SignalAt(until)
		return false, nil
	})
}

// connecting reports whether the shell has a keeper left to try, or a session that may yet collect.
func (d *depot) connecting() bool {
	if d.session != nil {
		return !d.session.oneWay
	}
	return d.expected && !d.absent
}

// whyEnded returns the error of a step whose session has ended.
func (r *Replica) whyEnded() error { return cmp.Or(r.health.usable(), r.pausedErr(), errSessionEnded) }

// acrossSessions repeats a step whose session has ended under it, as when the device moves to a nearer keeper.
func acrossSessions(step func() error) (err error) {
	for range maxSessions {
		if err = step(); !errors.Is(err, errSessionEnded) {
			break
		}
	}
	return err
}

// AwaitLull returns once nothing awaits an answer on a lane or a quicker one, so that the session's end would hold
// nothing up. It reports false if ctx has ended first.
func (s *DepotSession) AwaitLull(ctx context.Context, slowest lane.Lane) bool {
	underWay := func(x *load) bool { return x.lane <= slowest && x.Report == nil }
	return s.r.clock.Await(ctx, func() (bool, error) {
		return s.closed || s.collected && !slices.ContainsFunc(s.loads, underWay) && s.fetching[lane.Urgent]+s.fetching[slowest]+s.gifts == 0, nil
	}) == nil
}
