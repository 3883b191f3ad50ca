package admin

// Evictions that reach a standby, which no name or list does.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/standby"
)

// StandbyLoss is what follows from evicting a user's standbys.
const StandbyLoss = "They cannot be rescued until one of their devices makes another. If they have no device left, their circle ends, and all that the hubs keep for it is lost."

var errStandby = errors.New("that is the circle's standby, and no device: only `lockbox admin evict USER --standby` evicts it")

// A Suspect is a key that a lost device has admitted since it was lost, directly or not.
type Suspect struct {
	ID      string `json:"id"`
	Label   string `json:"label"`
	Standby bool   `json:"standby,omitempty"`
}

// PhraseKnown follows the eviction of any Suspect.
const PhraseKnown = "Whoever admitted those has the owner phrase, so the user needs a new one: `lockbox phrase`, or `lockbox phrase --forgotten`."

func (t target) suspects(since time.Time) []circle.Device {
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
		notes = append(notes, "It made the circle's standby "+date+", and that stays. If it was lost before then, say when, and the standby is evicted too.")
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
	if !since.IsZero() {
		for _, d := range t.suspects(since) {
			suspects, alsoGoing = append(suspects, Suspect{d.ID.String(), t.Log.Label(d.ID), d.Standby}), append(slices.Clip(alsoGoing), d.ID.String())
		}
	}
	p := t.preview(alsoGoing)
	p.since, p.Suspects, p.MayHaveSuspects = since, suspects, len(t.suspects(time.Time{})) > 0
	for _, s := range suspects {
		warning := s.Label + " is evicted too, since it was admitted by way of this device after that time."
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
	for _, d := range t.suspects(p.since) {
		targets = append(targets, target{t.view, d})
	}
	return ev.evictTogether(ctx, targets)
}

// EvictStandbys evicts those of a user's live standbys that have some ids.
func (ev *Evictor) EvictStandbys(ctx context.Context, user string, ids []string) ([]Eviction, error) {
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
			if slices.Contains(ids, d.ID.String()) {
				targets = append(targets, target{v, d})
			}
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
