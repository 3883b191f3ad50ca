package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// A Plan is a list of evictions, checked and not yet signed.
type Plan struct {
	Outcomes []Outcome
	// Partial is set if a row was checked without some hubs.
	Partial *Partial

	mu     sync.Mutex // guards Partial while the plan is made
	byUser [][]*Outcome
}

// PlanEvictions finds the device of each row of a list. It changes nothing.
func (ev *Evictor) PlanEvictions(ctx context.Context, list io.Reader) (*Plan, error) {
	outcomes, byUser, err := readList(list, "user", "device")
	if err != nil {
		return nil, err
	}
	p := &Plan{Outcomes: outcomes, byUser: byUser}
	return p, p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		p.mu.Lock()
		n := everyHub
		if p.Partial != nil && !p.Partial.couldHideACircle() {
			n = quickHubs // A slow hub has had its chance.
		}
		p.mu.Unlock()
		views, partial, err := ev.logs.gather(ctx, rows[0].User, n)
		if n == quickHubs && partial.couldHideACircle() {
			views, partial, err = ev.logs.gather(ctx, rows[0].User, everyHub)
		}
		if err != nil && !errors.Is(err, ErrNoUser) && !IsPartial(err) {
			return err
		}
		for _, o := range rows {
			if err != nil {
				o.fail(err)
			}
		}
		if err == nil {
			ev.logs.addSeals(ctx, partial, views...)
			ev.planRows(ctx, rows, views, partial)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.Partial = cmp.Or(p.Partial, partial)
		return nil
	})
}

// planRows plans one user's rows, and warns of what they would do together.
func (ev *Evictor) planRows(ctx context.Context, rows []*Outcome, views []*view, partial *Partial) {
	ev.logs.addLoss(ctx, partial, views...)
	var going []string
	targets := map[*Outcome]target{}
	for _, o := range rows {
		t, err := ev.logs.pick(ctx, o.User, o.Device, views, partial)
		if err == nil && t.device.State != circle.Evicted && t.lastEviction() != (circle.RecordID{}) {
			err = fmt.Errorf("%q was evicted and has joined again: if it is lost again, evict it by itself", o.Device)
		}
		if err != nil {
			o.fail(err)
			continue
		}
		o.doubtful = ev.logs.doubtful(ctx, t, o.Device, partial)
		switch o.DeviceID, o.Epoch = t.device.ID.String(), t.Log.EpochString(); {
		case slices.Contains(going, o.DeviceID):
			o.Result = Repeated
		case t.device.State == circle.Evicted:
			o.Result = Already
		default:
			o.Result, targets[o] = Planned, t
		}
		going = append(going, o.DeviceID)
	}
	for o, t := range targets {
		preview := t.preview(going)
		o.Warnings, o.grave = preview.Warnings, preview.Grave
	}
}

func (p *Plan) eachUser(ctx context.Context, f func(context.Context, []*Outcome) error) error {
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(rowsAtOnce)
	for _, rows := range p.byUser {
		work.Go(func() error { return f(ctx, rows) })
	}
	return work.Wait()
}

// RecheckAll is Recheck for a plan. Each row that has a new warning, or could no longer be planned, becomes a bad one.
func (ev *Evictor) RecheckAll(ctx context.Context, p *Plan) error {
	return p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		rows = slices.DeleteFunc(slices.Clone(rows), func(o *Outcome) bool { return o.Result != Planned })
		if len(rows) == 0 {
			return nil
		}
		again, err := ev.replan(ctx, rows, quickHubs)
		if IsPartial(err) || slices.ContainsFunc(again, func(o *Outcome) bool { return o.Result == Bad }) {
			again, err = ev.replan(ctx, rows, everyHub)
		}
		if err != nil {
			return err
		}
		for i, o := range rows {
			if again[i].Result == Bad {
				o.Result, o.Error = Bad, again[i].Error
			} else if err := newWarnings(o.grave, again[i].grave); err != nil {
				o.fail(err)
			}
		}
		return nil
	})
}

// replan plans one user's rows afresh, for the same devices.
func (ev *Evictor) replan(ctx context.Context, rows []*Outcome, n need) (again []*Outcome, err error) {
	views, partial, err := ev.logs.gather(ctx, rows[0].User, n)
	if err != nil {
		return nil, err
	}
	ev.logs.addSeals(ctx, partial, views...)
	for _, o := range rows {
		again = append(again, &Outcome{User: o.User, Device: o.DeviceID})
	}
	ev.planRows(ctx, again, views, partial)
	return again, nil
}

// EvictAll carries out a plan, and updates its outcomes. It also sends again
// what an earlier run signed, in case that is still pending.
func (ev *Evictor) EvictAll(ctx context.Context, p *Plan) error {
	return p.eachUser(ctx, func(ctx context.Context, rows []*Outcome) error {
		for _, o := range rows {
			if o.Result != Planned && o.Result != Already {
				continue
			}
			e, err := ev.Evict(ctx, o.User, o.DeviceID)
			if ctx.Err() != nil || errors.Is(err, ErrNoHub) || wire.Refused(err, wire.Denied) {
				return errors.Join(err, ctx.Err())
			} else if err != nil {
				o.fail(err)
				continue
			}
			e.Doubtful = e.Doubtful || o.doubtful
			if o.Eviction, o.Epoch, o.State = &e, e.Epoch, e.State; o.Result == Planned {
				o.Result = Done
			}
		}
		return nil
	})
}
