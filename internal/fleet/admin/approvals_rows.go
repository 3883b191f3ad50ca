package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
)

// The states of a Subject, besides Pending. It has none while it is still to be removed, or if the hubs cannot say.
const (
	Removed  = "removed"
	Returned = "returned"    // removed since the request, and then enrolled or admitted again
	Unsure   = "unconfirmed" // signed, but the hubs that answer cannot say that it is accepted
)

func (s Subject) settled() bool { return s.State == Removed && !s.sponsors || s.State == Returned }

// askedAt dates a request. Its author's clock may be fast.
func (a Approval) askedAt() int64 {
	asked := a.notice.Time
	for _, answer := range a.answers {
		asked = min(asked, answer.Time)
	}
	return asked
}

// Undone reports whether nobody has answered a request, and some row of it may still be wanted.
func (a Approval) Undone() bool {
	return a.AnsweredBy == "" && slices.ContainsFunc(a.Rows, func(s Subject) bool { return !s.settled() })
}

// List returns the last week's requests, the newest first. It looks at each one's first row, and at
// the others only if the request's state depends on them. The error may be a *Partial.
func (ap *Approvals) List(ctx context.Context) ([]Approval, error) {
	all, partial, err := ap.filed(ctx)
	if err != nil {
		return nil, err
	}
	first, err := ap.survey(ctx, all, func(a Approval) []Subject { return a.Rows[:1] })
	if err != nil {
		return nil, err
	}
	rest, err := ap.survey(ctx, all, func(a Approval) []Subject {
		if a.AnsweredBy == "" && a.Rows[0].settled() {
			return a.Rows[1:]
		}
		return nil
	})
	return all, cmp.Or(err, cmp.Or(partial, first, rest).Err())
}

// Review is Get, with what has become of each row.
func (ap *Approvals) Review(ctx context.Context, id string) (Approval, error) {
	a, err := ap.Get(ctx, id)
	if err != nil {
		return a, err
	}
	one := []Approval{a}
	_, err = ap.survey(ctx, one, func(a Approval) []Subject { return a.Rows }) // Its Plan names the absent hubs.
	return one[0], err
}

// survey fills in some rows of each request, and finds the requests that are Moot.
func (ap *Approvals) survey(ctx context.Context, all []Approval, some func(Approval) []Subject) (partial *Partial, err error) {
	type row struct {
		*Subject
		asked int64
		since time.Time
	}
	var rows []row
	for _, a := range all {
		subjects := some(a)
		for i := range subjects {
			r := row{Subject: &subjects[i], asked: a.askedAt()}
			if r.Subject == &a.Rows[0] {
				r.since = a.Since
			}
			rows = append(rows, r)
		}
	}
	var mu sync.Mutex
	err = inBatches(ctx, ap.logs, rows, func(r row) string { return r.User }, func(_ context.Context, batch []row, found []lookup) error {
		mu.Lock()
		defer mu.Unlock()
		for i, r := range batch {
			if err := found[i].failure(); err != nil {
				return err
			} else if partial = cmp.Or(partial, found[i].partial); r.DeviceID == "" {
				ap.surveyPerson(r.Subject, found[i], r.asked)
			} else {
				ap.surveyDevice(r.Subject, found[i], r.asked, r.since)
			}
		}
		return nil
	})
	for i, a := range all {
		if a.State == Awaited && !a.Undone() {
			all[i].State = Moot
		}
	}
	return partial, err
}

func (ap *Approvals) surveyDevice(s *Subject, found lookup, asked int64, since time.Time) {
	t, err := choose(s.User, s.DeviceID, matches(found.views, s.DeviceID), found.partial)
	if err != nil { // Its Plan says why.
		return
	}
	s.Device = t.Log.Label(t.device.ID)
	if !since.IsZero() {
		going, _ := t.suspects(since)
		s.sponsors = len(going) > 0
	}
	if t.device.State != circle.Evicted && (!t.rejoined() || asked > removedAt(t.Log, t.device.ID)) {
		return
	}
	e := ap.staff.evictor.lastOf(t)
	switch s.RemovedBy = e.ByLabel; {
	case t.rejoined():
		s.State = Returned
	case e.Unconfirmed:
		s.State = Unsure
	case e.State == Pending:
		s.State = Pending
	default:
		s.State = Removed
	}
}

func (ap *Approvals) surveyPerson(s *Subject, found lookup, asked int64) {
	l, err := ap.staff.leaverOf(s.User, found)
	last, returned := ap.staff.lastOffboarding(s.User)
	switch {
	case err != nil: // As above.
		return
	case returned && asked <= last.Time:
		s.State = Returned
	case l.Already:
		s.State = Removed
	case l.Signed:
		s.State = Unsure
	default:
		return
	}
	s.RemovedBy = "admin " + last.Admin.Name
}

// lastOf describes the newest eviction of a target that has one.
func (ev *Evictor) lastOf(t target) Eviction {
	evictions, id := ev.evictions(t.view), t.lastEviction().String()
	return evictions[slices.IndexFunc(evictions, func(e Eviction) bool { return e.ID == id })]
}
