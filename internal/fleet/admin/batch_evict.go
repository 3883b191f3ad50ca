package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// A Plan is a list of evictions, checked and not yet signed.
type Plan struct {
	Outcomes []Outcome
	// Partial is set if a row was checked without some hubs.
	Partial *Partial
	// Wait says that the plan would wait for a second admin, and why, or is empty.
	Wait string
	// Suspects go with a request's lost device, and are in none of its rows.
	Suspects []Suspect

	mu     sync.Mutex // guards Partial while the plan is made
	byUser [][]*Outcome
	// asked dates a request, which may remove again what was last removed before then. A list has no date.
	asked int64
}

// PlanEvictions finds the device of each row of a list. It changes nothing.
func (ev *Evictor) PlanEvictions(ctx context.Context, list io.Reader) (*Plan, error) {
	outcomes, byUser, err := ev.readList(ctx, list, "user", "device")
	if err != nil {
		return nil, err
	}
	p := &Plan{Outcomes: outcomes, byUser: byUser}
	if err = ev.plan(ctx, p); err == nil {
		p.Wait = ev.foresee(ctx, p.rows())
	}
	return p, err
}

func (ev *Evictor) plan(ctx context.Context, p *Plan) error {
	return p.eachUser(ctx, ev.logs, p.byUser, func(ctx context.Context, rows []*Outcome, found lookup) error {
		if found.err == nil {
			ev.planRows(ctx, rows, found.views, found.partial, p.asked, nil)
			return nil
		}
		for _, o := range rows {
			o.fail(found.err)
		}
		return found.failure()
	})
}

// planRows plans one user's rows, and warns of what they would do together, and with other admins' evictions.
func (ev *Evictor) planRows(ctx context.Context, rows []*Outcome, views []*view, partial *Partial, asked int64, others map[circle.ID][]string) {
	ev.logs.addLoss(views...)
	var going []string
	targets := map[*Outcome]target{}
	for _, o := range rows {
		t, err := ev.logs.pick(ctx, Clue{User: o.User, Device: o.Device}, views, partial)
		if u, ok := errors.AsType[*unsettled](err); ok {
			t, o.unsettled, err = u.choice, u, nil
		}
		if err == nil && t.device.Standby && asked == 0 {
			err = errStandby
		} else if err == nil && t.rejoined() && asked <= removedAt(t.Log, t.device.ID) {
			err = errRejoined(o.Device)
		}
		if err != nil {
			o.fail(err)
			continue
		}
		o.doubtful, o.name, o.earlier = ev.logs.doubtful(ctx, t, partial), t.device.Name, t.lastEviction()
		switch o.DeviceID, o.Epoch = t.device.ID.String(), t.Log.EpochString(); {
		case slices.Contains(going, o.DeviceID):
			o.Result = Repeated
		case t.device.State == circle.Evicted:
			o.Result = Already
		default:
			o.Result, targets[o] = Planned, t.target
		}
		going = append(going, o.DeviceID)
	}
	failUnsettled(rows)
	maps.DeleteFunc(targets, func(o *Outcome, _ target) bool { return o.Result == Bad })
	going = slices.DeleteFunc(going, func(id string) bool {
		return slices.ContainsFunc(rows, func(o *Outcome) bool { return o.DeviceID == id && o.Result == Bad })
	})
	for o, t := range targets {
		o.Preview = t.preview(slices.Concat(going, others[t.Log.ID()]))
		o.Warnings = o.Preview.Warnings
	}
}

func errRejoined(device string) error {
	return fmt.Errorf("%q was evicted and has joined again: if it is lost again, evict it by itself", device)
}

func userOf(rows []*Outcome) string { return rows[0].User }

// eachUser passes on each of some groups of rows, with its user's circles and what is at stake in them.
func (p *Plan) eachUser(ctx context.Context, lib *library, byUser [][]*Outcome, f func(context.Context, []*Outcome, lookup) error) error {
	return inBatches(ctx, lib, byUser, userOf, func(ctx context.Context, batch [][]*Outcome, found []lookup) error {
		all := pooled(found)
		lib.addStakes(ctx, all.partial, all.views...)
		for i, rows := range batch {
			if err := f(ctx, rows, found[i]); err != nil {
				return err
			}
			p.mu.Lock()
			p.Partial = cmp.Or(p.Partial, found[i].lacks())
			p.mu.Unlock()
		}
		return nil
	})
}

// with returns, by user, the rows that have one of some results.
func (p *Plan) with(results ...string) (byUser [][]*Outcome) {
	for _, rows := range p.byUser {
		if rows = slices.DeleteFunc(slices.Clone(rows), func(o *Outcome) bool { return !slices.Contains(results, o.Result) }); len(rows) > 0 {
			byUser = append(byUser, rows)
		}
	}
	return byUser
}

// RecheckAll is Recheck for a plan. Each row that has a new warning, or could no longer be planned, becomes a bad one.
func (ev *Evictor) RecheckAll(ctx context.Context, p *Plan) error {
	own := p.intents()
	err := ev.recheckRows(ctx, p, ev.intend(ctx, own))
	if err != nil || p.Wait != "" { // A request evicts nothing.
		ev.withdraw(ctx, own, nil)
	} else {
		ev.withdraw(ctx, own, p.intents())
	}
	return err
}

// RecheckWhole is RecheckAll for a plan that is carried out whole or not at all. It fails if a row has become a bad one.
func (ev *Evictor) RecheckWhole(ctx context.Context, p *Plan) error {
	planned := slices.Concat(p.with(Planned)...)
	if err := ev.RecheckAll(ctx, p); err != nil {
		return err
	} else if i := slices.IndexFunc(planned, func(o *Outcome) bool { return o.Result == Bad }); i >= 0 {
		ev.withdraw(ctx, p.intents(), nil)
		return fmt.Errorf("%s's %s: %s", planned[i].User, planned[i].name, planned[i].Error)
	}
	return nil
}

func (ev *Evictor) recheckRows(ctx context.Context, p *Plan, others map[circle.ID][]string) error {
	return p.eachUser(ctx, ev.logs, p.with(Planned), func(ctx context.Context, rows []*Outcome, found lookup) error {
		if found.err != nil {
			return found.err
		}
		var again []*Outcome
		for _, o := range rows {
			again = append(again, &Outcome{User: o.User, Device: o.DeviceID})
		}
		ev.planRows(ctx, again, found.views, found.partial, p.asked, others)
		for i, o := range rows {
			if again[i].Result == Bad {
				o.Result, o.Error = Bad, again[i].Error
			} else if err := newWarningsBeside(others[o.Preview.home.Circle], o.Grave(), again[i].Grave()); err != nil {
				o.fail(err)
			}
		}
		failUnsettled(rows)
		return nil
	})
}

// EvictAll carries out a plan, and updates its outcomes. It also sends again
// what an earlier run signed, in case that is still pending.
func (ev *Evictor) EvictAll(ctx context.Context, p *Plan) error {
	if err := ev.reserve(ctx, p.rows()); err != nil {
		return err
	}
	return inBatches(ctx, ev.logs, p.with(Planned, Already), userOf, func(ctx context.Context, batch [][]*Outcome, found []lookup) error {
		var users errgroup.Group
		evicted := make([]map[*Outcome]target, len(batch))
		for i, rows := range batch {
			evicted[i] = map[*Outcome]target{}
			users.Go(func() error {
				for _, o := range rows {
					if t, err := ev.evictRow(ctx, o, found[i]); err == nil {
						evicted[i][o] = t
					} else if ctx.Err() != nil || errors.Is(err, ErrNoHub) || wire.Refused(err, wire.Denied) {
						return err
					} else {
						o.fail(err)
					}
				}
				return ctx.Err()
			})
		}
		if err := users.Wait(); err != nil {
			return err
		}
		_ = ev.logs.addAllSeals(ctx, found) // Afterwards, as in Evict.
		for _, rows := range evicted {
			for o, t := range rows {
				if o.State != Pending {
					o.Eviction.Sealing = t.evictedSealing()
				}
			}
		}
		return nil
	})
}

func (ev *Evictor) evictRow(ctx context.Context, o *Outcome, found lookup) (target, error) {
	t, err := choose(o.User, o.DeviceID, matches(found.views, o.DeviceID), found.partial)
	if err := cmp.Or(ctx.Err(), found.err, err); err != nil {
		return t, err
	} else if t.device.State != circle.Evicted && (o.Result == Already || t.lastEviction() != o.earlier) {
		return t, errRejoined(o.Device)
	}
	e, err := ev.evict(ctx, t)
	if err != nil {
		return t, err
	}
	e.Partial, e.Doubtful = found.partial, o.doubtful || ev.logs.doubtful(ctx, choice{target: t}, found.partial)
	if o.Eviction, o.Epoch, o.State = &e, e.Epoch, e.State; o.Result == Planned {
		o.Result = Done
	}
	t.Dossier, t.alike = ev.logs.dossier(t.Log.ID()), nil // The user's next row follows this one.
	return t, nil
}

// WaitAll is Wait for many evictions, which it updates.
func (ev *Evictor) WaitAll(ctx context.Context, evictions []*Eviction) error {
	evictions = slices.Clone(evictions)
	for pause := pollEvery; ; pause = min(2*pause, time.Second) {
		if evictions = slices.DeleteFunc(evictions, (*Eviction).Settled); len(evictions) == 0 {
			return nil
		} else if len(evictions) == 1 || !pace.Sleep(ctx, pause) {
			e, err := ev.Wait(ctx, *evictions[0])
			*evictions[0] = e
			return err
		}
		err := inBatches(ctx, ev.logs, evictions, func(e *Eviction) string { return e.User }, func(_ context.Context, batch []*Eviction, found []lookup) error {
			for i, e := range batch {
				if wire.Refused(found[i].err, wire.Denied) {
					return found[i].err
				}
				e.update(ev.sorted(found[i].views), found[i].partial)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
}
