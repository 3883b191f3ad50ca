package admin

// What goes with a device that was lost at some time.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/standby"
	"lockbox/internal/shell/hub/wire"
)

// A Suspect is a key that a lost device has admitted since it was lost, directly or not.
type Suspect struct {
	ID      string `json:"id"`
	Label   string `json:"label"`
	Standby bool   `json:"standby,omitempty"`
}

// PhraseKnown follows the eviction of any Suspect.
const PhraseKnown = "Whoever admitted those has the owner phrase, so the user needs a new one: `lockbox phrase`, or `lockbox phrase --forgotten`."

// suspects returns what goes with a target that was lost at some time. Standbys are spared if the circle would
// otherwise end: a time that is only too cautious must not cost a user all that the hubs keep for them.
func (t target) suspects(since time.Time) (going, spared []circle.Device) {
	loss := t.loss(since)
	going = loss.Suspects(t.Log)
	stays := func(d circle.Device) bool { // A rescued machine may have yet to get the files.
		return d.ID != t.device.ID && (d.Standby || !loss.IsRescued(t.Log, d.ID)) && !slices.ContainsFunc(going, func(other circle.Device) bool { return other.ID == d.ID })
	}
	if slices.ContainsFunc(t.Log.Members(), stays) || slices.ContainsFunc(t.Log.Serving(), stays) {
		return going, nil
	}
	return slices.DeleteFunc(going, func(d circle.Device) bool { return t.Log.Serves(d.ID) }), t.Log.Serving()
}

const sparedStandby = "The standby was made since that time, but is NOT evicted: no device is left that is known to have the files, and all that the hubs keep for its owner would go with it. " +
	"Have them run `lockbox rescue` at once, if they have not. If a thief may have made it and that cannot wait, `lockbox admin evict USER --standby --forgo` ends the circle, and loses those files."

func (t target) loss(since time.Time) standby.Loss {
	loss := standby.Loss{Since: map[circle.DeviceID]time.Time{t.device.ID: since}, Arrivals: t.Arrivals()}
	loss.Arrivals.Include(t.arrivals)
	if t.standbys != nil && t.standbys.of[t.Log.ID()] != nil {
		loss.Lodged = map[circle.DeviceID]time.Time{}
		for _, held := range t.standbys.of[t.Log.ID()].Held {
			if held.MayBeHeld(t.standbys.list) {
				loss.Lodged[held.Home.Device] = held.Lodged.Time()
			}
		}
	}
	for _, a := range t.approvals() {
		loss.Approved = append(loss.Approved, a.Machine.Device)
	}
	return loss
}

// previewSince is preview for a target that goes with all that it has admitted since a time, unless that is zero.
func (t target) previewSince(since time.Time, alsoGoing []string) *Preview {
	var suspects []Suspect
	var going, spared []circle.Device
	if !since.IsZero() {
		going, spared = t.suspects(since)
	}
	for _, d := range going {
		suspects, alsoGoing = append(suspects, Suspect{d.ID.String(), t.Log.Label(d.ID), d.Standby}), append(slices.Clip(alsoGoing), d.ID.String())
	}
	p := t.preview(alsoGoing)
	if len(spared) > 0 {
		p.Warnings, p.Grave = append(p.Warnings, sparedStandby), append(p.Grave, sparedStandby)
	}
	p.since, p.Suspects, p.MayHaveSuspects = since, suspects, len(t.loss(time.Time{}).Suspects(t.Log)) > 0
	for _, s := range suspects {
		warning := suspectWarning(s.Label)
		if s.Standby && !t.staysRescuable(alsoGoing) {
			warning += " There is no rescue until one of the devices that stay has made another."
		}
		p.Warnings, p.Grave = append(p.Warnings, warning), append(p.Grave, warning)
	}
	return p
}

func suspectWarning(label string) string {
	return label + " is evicted too, since it was admitted by way of this device after that time. " + standby.Unproven
}

const suspectsWait = "What it has admitted since is over this key's limit, and waits for a second admin. Until then only the device itself is evicted."

func (p *Preview) suspectRows() (rows []org.Enrollee) {
	for _, s := range p.Suspects {
		rows = append(rows, org.Enrollee{Name: p.Target.User, Key: org.Key(decodeID(s.ID))})
	}
	return rows
}

// requestFor asks a second admin for a lost target and some other rows. Its time lets them work out the suspects again.
func (t target) requestFor(since time.Time, others []org.Enrollee) org.Statement {
	rows := []org.Enrollee{{Name: t.User(), Key: org.Key(t.device.ID)}}
	for _, row := range others {
		if !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	return org.Statement{Users: rows, Lost: max(since.Unix(), 1)}
}

// addArrivals has a view know the earliest time at which any keeper held each of its joins.
func (lib *library) addArrivals(ctx context.Context, partial *Partial, v *view) {
	present := lib.pool.present(partial)
	keepers := slices.DeleteFunc(lib.pool.keepersOf(v.Log.ID()), func(l *hubLink) bool { return !slices.Contains(present, l) })
	// A keeper that fails leaves some time later than it need be.
	replies, _ := round(ctx, keepers, everyHub, 1, func(ctx context.Context, hub *wire.Caller) (*wire.Arrivals, error) {
		return wire.FetchArrivals(ctx, hub, v.Log.ID())
	})
	v.arrivals = circle.Arrivals{}
	for _, r := range replies {
		v.arrivals.Include(r.value.Joins)
	}
}

// findLost returns a device with all that its suspects are worked out from.
func (lib *library) findLost(ctx context.Context, user, id string) (target, error) {
	t, partial, err := lib.find(ctx, Clue{User: user, Device: id, Patient: true})
	if err == nil {
		_ = lib.addStandbys(ctx, partial, t.view) // Without a keeper, there are only more suspects.
		lib.addArrivals(ctx, partial, t.view)
	}
	return t.target, err
}

// EvictSuspects evicts what the target of a preview has admitted since its clue's time. Call it after EvictShown, which voids any later join.
func (ev *Evictor) EvictSuspects(ctx context.Context, p *Preview) ([]Eviction, error) {
	if p.since.IsZero() {
		return nil, nil
	}
	return ev.evictAdmitted(ctx, p.Target.User, p.Target.ID, p.since)
}

func (ev *Evictor) evictAdmitted(ctx context.Context, user, id string, since time.Time) ([]Eviction, error) {
	t, err := ev.logs.findLost(ctx, user, id)
	if err != nil {
		return nil, err
	}
	var targets []target
	going, _ := t.suspects(since)
	for _, d := range going {
		targets = append(targets, target{t.view, d})
	}
	if err := ev.reserveOrAsk(ctx, rowsOf(targets), t.requestFor(since, rowsOf(targets))); err != nil {
		return nil, err
	}
	return ev.evictTogether(ctx, targets)
}

// planSuspects brings the plan of a request up to date with what its lost device has admitted by now.
func (ev *Evictor) planSuspects(ctx context.Context, p *Plan, since time.Time) error {
	lost := &p.Outcomes[0]
	if since.IsZero() || lost.Result == Bad {
		return nil
	}
	t, err := ev.logs.findLost(ctx, lost.User, lost.DeviceID)
	if err != nil {
		return err
	}
	row := func(d circle.Device) int {
		return slices.IndexFunc(p.Outcomes, func(o Outcome) bool { return o.DeviceID == d.ID.String() })
	}
	going, spared := t.suspects(since)
	for _, d := range spared {
		if i := row(d); i >= 0 {
			p.Outcomes[i].Result, p.Outcomes[i].Error = Bad, sparedStandby
		} else {
			lost.Warnings = append(lost.Warnings, sparedStandby)
		}
	}
	for _, d := range going {
		if row(d) < 0 {
			p.Suspects = append(p.Suspects, Suspect{d.ID.String(), t.Log.Label(d.ID), d.Standby})
			lost.Warnings = append(lost.Warnings, suspectWarning(t.Log.Label(d.ID)))
		}
	}
	if len(going) > 0 {
		lost.Warnings = append(lost.Warnings, PhraseKnown)
	}
	return nil
}

// evictPlansSuspects follows EvictAll for a request, and adds an outcome for each key that it evicts.
func (ev *Evictor) evictPlansSuspects(ctx context.Context, p *Plan, since time.Time) error {
	lost := p.Outcomes[0]
	if since.IsZero() || lost.Result == Bad {
		return nil
	}
	evictions, err := ev.evictAdmitted(ctx, lost.User, lost.DeviceID, since)
	for _, e := range evictions {
		p.Outcomes = append(p.Outcomes, Outcome{
			Line: len(p.Outcomes) + 1, User: e.User, Device: e.Device, DeviceID: e.DeviceID, Result: Done, Epoch: e.Epoch, State: e.State, Eviction: &e,
		})
	}
	if err != nil && !IsWaiting(err) {
		return fmt.Errorf("the request's rows are evicted, but NOT all that has been admitted since: %w", err)
	}
	return err
}
