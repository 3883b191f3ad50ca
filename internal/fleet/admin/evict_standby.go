package admin

// Evictions that reach a standby, which no name or list does.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/stakes"
	"lockbox/internal/rules/standby"
)

// StandbyLoss is what follows from evicting a user's standbys.
const StandbyLoss = "They cannot be rescued until one of their devices makes another. If they have no device left, their circle ends, and all that the hubs keep for it is lost."

// ErrLastStandby refuses an eviction that would lose a user's files, until the admin has said to give those up.
var ErrLastStandby = errors.New("nothing was signed")

// standbyLosses says what would be lost with all the standbys of a circle.
func (v *view) standbyLosses() []string {
	return stakes.Eviction{Standby: len(v.Log.Serving()) > 0, Staying: len(v.Log.Members())}.Losses()
}

var errStandby = errors.New("that is the circle's standby, and no device: only `lockbox admin evict USER --standby` evicts it")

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
	going = t.admittedSince(since)
	stays := func(d circle.Device) bool {
		return d.ID != t.device.ID && !slices.ContainsFunc(going, func(other circle.Device) bool { return other.ID == d.ID })
	}
	if slices.ContainsFunc(t.Log.Members(), stays) || slices.ContainsFunc(t.Log.Serving(), stays) {
		return going, nil
	}
	return slices.DeleteFunc(going, func(d circle.Device) bool { return t.Log.Serves(d.ID) }), t.Log.Serving()
}

const sparedStandby = "The standby was made since that time, but is NOT evicted: no device is left, and all that the hubs keep for its owner would go with it. " +
	"Have them run `lockbox rescue` at once. If a thief may have made it and that cannot wait, `lockbox admin evict USER --standby --forgo` ends the circle, and loses those files."

func (t target) admittedSince(since time.Time) []circle.Device {
	loss := standby.Loss{Since: map[circle.DeviceID]time.Time{t.device.ID: since}}
	if t.standbys != nil && t.standbys.of[t.Log.ID()] != nil {
		loss.Lodged = map[circle.DeviceID]time.Time{}
		for _, held := range t.standbys.of[t.Log.ID()].Held {
			if len(held.Holders) > 0 {
				loss.Lodged[held.Home.Device] = held.Lodged.Time()
			}
		}
	}
	return loss.Suspects(t.Log)
}

// standbyNotes tell of the standbys that the target has made.
func (t target) standbyNotes(alsoGoing []string) (notes []string) {
	for _, d := range t.Log.Standbys() {
		if d.Sponsor != t.device.ID || slices.Contains(alsoGoing, d.ID.String()) {
			continue
		}
		date := "at a time that its keepers cannot give"
		if lodged := t.standby(d).Lodged; !lodged.IsZero() {
			date = "on " + spell(lodged)
		}
		notes = append(notes, "It made the circle's standby "+date+", and that stays. If it was lost before then, a thief has the owner phrase: say when it was lost.")
	}
	return notes
}

// staysRescuable reports whether the circle could still be rescued once some keys have gone.
func (v *view) staysRescuable(going []string) bool {
	return v.rescuable && slices.ContainsFunc(v.Log.Serving(), func(d circle.Device) bool { return !slices.Contains(going, d.ID.String()) })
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
	p.since, p.Suspects, p.MayHaveSuspects = since, suspects, len(t.admittedSince(time.Time{})) > 0
	for _, s := range suspects {
		warning := s.Label + " is evicted too, since it was admitted by way of this device after that time."
		if s.Standby && !t.staysRescuable(alsoGoing) {
			warning += " There is no rescue until one of the devices that stay has made another."
		}
		p.Warnings, p.Grave = append(p.Warnings, warning), append(p.Grave, warning)
	}
	return p
}

// EvictSuspects evicts what the target of a preview has admitted since its clue's time. Call it after Evict, which voids any later join.
func (ev *Evictor) EvictSuspects(ctx context.Context, p *Preview) ([]Eviction, error) {
	if p.since.IsZero() {
		return nil, nil
	}
	t, partial, err := ev.logs.find(ctx, Clue{User: p.Target.User, Device: p.Target.ID, Patient: true})
	if err != nil {
		return nil, err
	}
	ev.logs.addStandbys(ctx, partial, t.view)
	var targets []target
	going, _ := t.suspects(p.since)
	for _, d := range going {
		targets = append(targets, target{t.view, d})
	}
	return ev.evictTogether(ctx, targets)
}

// EvictStandbys evicts those of a user's live standbys that have some ids. Without forgo, it refuses if that would lose files.
func (ev *Evictor) EvictStandbys(ctx context.Context, user string, ids []string, forgo bool) ([]Eviction, error) {
	if user == "" {
		return nil, ErrNoUser
	}
	views, _, err := ev.logs.gather(ctx, user, everyHub)
	if err != nil {
		return nil, err
	}
	var targets []target
	for _, v := range views {
		for _, d := range v.Log.Standbys() {
			if !slices.Contains(ids, d.ID.String()) {
				continue
			} else if losses := v.standbyLosses(); len(losses) > 0 && !forgo {
				return nil, fmt.Errorf("%w. %s", ErrLastStandby, strings.Join(losses, " "))
			}
			targets = append(targets, target{v, d})
		}
	}
	return ev.evictTogether(ctx, targets)
}

// StandbysOf returns the ids of the live standbys of a user's circles, and fails if there is none.
func StandbysOf(user string, circles []Readiness) (ids []string, err error) {
	for _, c := range circles {
		for _, s := range c.Standbys {
			ids = append(ids, s.ID)
		}
	}
	if ids == nil {
		return nil, notFound{fmt.Errorf("%q has no standby", user)}
	}
	return ids, nil
}

// LossesOf returns what would be lost with the standbys of a user's circles.
func LossesOf(circles []Readiness) (losses []string) {
	for _, c := range circles {
		losses = append(losses, c.Losses...)
	}
	return slices.Compact(losses)
}

// evictTogether signs all on the same heads, so that any join which they have not seen is void. The error may be ErrPending.
func (ev *Evictor) evictTogether(ctx context.Context, targets []target) ([]Eviction, error) {
	var rows []org.Enrollee
	for _, t := range targets {
		rows = append(rows, t.rows()...)
	}
	if err := ev.reserve(ctx, rows); err != nil {
		return nil, err
	}
	evictions := []Eviction{}
	for _, t := range targets {
		e, err := ev.evict(ctx, t)
		if err != nil {
			return evictions, err
		}
		evictions = append(evictions, e)
	}
	if slices.ContainsFunc(evictions, func(e Eviction) bool { return e.State == Pending }) {
		return evictions, ErrPending
	}
	return evictions, nil
}
