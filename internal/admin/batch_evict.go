package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/circle"
	"lockbox/internal/hub/wire"
)

// A Plan is a list of evictions, checked and not yet signed.
type Plan struct {
	Outcomes []Outcome

	byUser [][]*Outcome
}

// PlanEvictions finds the device of each row of a list. It changes nothing.
func (a *Admin) PlanEvictions(ctx context.Context, list io.Reader) (*Plan, error) {
	outcomes, byUser, err := readList(list, "user", "device")
	if err != nil {
		return nil, err
	}
	p := &Plan{outcomes, byUser}
	return p, p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		views, err := a.gather(ctx, rows[0].User)
		if err != nil && !errors.Is(err, ErrNoUser) {
			return err
		}
		for i, o := range rows {
			if err != nil {
				o.fail(err)
			} else if err := o.plan(views); err != nil {
				o.fail(err)
			} else if slices.ContainsFunc(rows[:i], func(other *Outcome) bool { return other.DeviceID == o.DeviceID }) {
				o.Result = Repeated
			}
		}
		return nil
	})
}

// plan refuses a row that may be left over from an eviction that is done: a
// replacement laptop often takes its predecessor's name.
func (o *Outcome) plan(views []*view) error {
	found := matches(views, o.Device)
	t, err := choose(o.User, o.Device, found)
	switch {
	case err != nil:
		return err
	case t.device.State == circle.Evicted:
		o.Result = Already
	case t.lastEviction() != circle.RecordID{}:
		return fmt.Errorf("%q was evicted and has joined again: if it is lost again, evict it by itself", o.Device)
	case slices.ContainsFunc(found, func(other target) bool { return other.lastEviction() != circle.RecordID{} }):
		return fmt.Errorf("a device called %q was evicted before, and this may be its replacement: give the id, %s", o.Device, ids(found))
	default:
		o.Result = Planned
	}
	o.DeviceID, o.Epoch = t.device.ID.String(), t.Log.EpochString()
	return nil
}

func (p *Plan) eachUser(ctx context.Context, f func(context.Context, []*Outcome) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(rowsAtOnce)
	for _, rows := range p.byUser {
		work.Go(func() error { return f(ctx, rows) })
	}
	return work.Wait()
}

// EvictAll carries out a plan, and updates its outcomes. It also sends again
// what an earlier run signed, in case that is still pending.
func (a *Admin) EvictAll(ctx context.Context, p *Plan) error {
	return p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		for _, o := range rows {
			if o.Result != Planned && o.Result != Already {
				continue
			}
			e, err := a.Evict(ctx, o.User, o.DeviceID)
			if ctx.Err() != nil || errors.Is(err, ErrNoHub) || wire.Refused(err, wire.Denied) {
				return errors.Join(err, ctx.Err())
			} else if err != nil {
				o.fail(err)
				continue
			}
			if o.Eviction, o.Epoch, o.State = &e, e.Epoch, e.State; o.Result == Planned {
				o.Result = Done
			}
		}
		return nil
	})
}
