package admin

// Evictions that reach a standby, which no name or list does.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/stakes"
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
	return slices.ContainsFunc(v.rescuable, func(d circle.Device) bool { return !slices.Contains(going, d.ID.String()) })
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
	if err := ev.reserve(ctx, rowsOf(targets)); err != nil {
		return nil, err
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

func rowsOf(targets []target) (rows []org.Enrollee) {
	for _, t := range targets {
		rows = append(rows, t.rows()...)
	}
	return rows
}

// evictTogether signs all on the same heads, so that any join which they have not seen is void. The error may be ErrPending.
func (ev *Evictor) evictTogether(ctx context.Context, targets []target) ([]Eviction, error) {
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
