package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// ErrPending means that a record is signed, but not yet accepted.
var ErrPending = errors.New("signed, but not yet on two hubs; the next admin command that reaches them passes it on, though hubs that all have new disks first need `lockbox admin refill` in the root key's home")

// ErrUnfinished means that an offboarding was cut short after it was signed.
var ErrUnfinished = errors.New("the enrolments are ended, but some devices are NOT evicted")

const forgottenDevices = "The hubs have lost their records, so this person may have devices that have been off since. " +
	"Those are shut out when they connect, with any files that only they have."

var errStranger = errors.New("nobody of that name has a device or a listed enrolment")

// A Leaver is someone to offboard.
type Leaver struct {
	User         string     `json:"user"`
	Devices      []Device   `json:"devices"`            // to be evicted
	Standbys     int        `json:"standbys,omitempty"` // likewise
	Enrolments   int        `json:"enrolments"`         // listed, and to be ended
	Pending      int        `json:"pending,omitempty"`  // evictions that are signed, and not accepted
	Signed       bool       `json:"-"`                  // nothing in view is left to sign
	Already      bool       `json:"already"`            // there is nothing left to do
	Evictions    []Eviction `json:"evictions"`          // of devices, that Offboard made
	Warnings     []string   `json:"warnings"`
	Consequences []string   `json:"consequences"`
	Partial      *Partial   `json:"partial,omitempty"`
	// These two are as in Preview. Only PreviewOffboarding sets the first.
	NeedsApproval bool   `json:"needs_approval,omitempty"`
	Earlier       string `json:"earlier_offboarding,omitempty"`

	circles    [][32]byte
	unaccepted bool  // some eviction that Offboard made is pending, be it a standby's
	ended      bool  // an offboarding covers every enrolment
	shutOut    bool  // and every release
	released   int64 // the date of the latest of those
}

// Grave returns the warnings on which a confirmation rests.
func (l *Leaver) Grave() []string { return grave(l.Warnings) }

// Recheck fails if a preview no longer holds. Call it when the admin has taken time to confirm.
func (st *Staff) Recheck(ctx context.Context, shown *Leaver) error {
	if _, err := st.pool.consult(ctx); err != nil {
		return err
	}
	now, err := st.leaver(ctx, shown.User)
	if err != nil {
		return err
	}
	return now.within(shown)
}

// within fails if offboarding someone would now do more than the admin was shown.
func (l *Leaver) within(shown *Leaver) error {
	if l.Earlier != "" && l.Earlier != shown.Earlier || l.Enrolments > shown.Enrolments {
		return fmt.Errorf("nothing was signed, since %q has been enrolled again meanwhile; offboard them by name if you still mean it", l.User)
	}
	for _, d := range l.Devices {
		if !slices.ContainsFunc(shown.Devices, func(other Device) bool { return other.ID == d.ID }) {
			return fmt.Errorf("nothing was signed, since %q has a device that was not listed, %s; run this again if you still mean it", l.User, l.label(d))
		}
	}
	return newWarnings(shown.Grave(), l.Grave())
}

// RecheckAll is Recheck for a plan. Each row that no longer holds becomes a bad one.
func (st *Staff) RecheckAll(ctx context.Context, p *Plan) error {
	if _, err := st.pool.consult(ctx); err != nil {
		return err
	}
	return p.eachUser(ctx, st.logs, p.with(Planned, Already), func(ctx context.Context, rows []*Outcome, found lookup) error {
		o := rows[0]
		now, err := st.leaverOf(o.User, found)
		if err == nil {
			err = now.within(o.Leaver)
		}
		if err != nil {
			o.Leaver = nil
			o.fail(err)
		}
		return ctx.Err()
	})
}

// PreviewOffboarding says what offboarding a user would do. It changes nothing.
func (st *Staff) PreviewOffboarding(ctx context.Context, user string) (*Leaver, error) {
	if err := org.CheckName(user); err != nil {
		return nil, err
	}
	if _, err := st.pool.consult(ctx); err != nil {
		return nil, err
	}
	l, err := st.leaver(ctx, user)
	if err != nil {
		return nil, err
	}
	if wait := st.foresee(ctx, rowsOfLeavers([]*Leaver{l})); wait != "" {
		l.NeedsApproval, l.Consequences = true, slices.Insert(l.Consequences, 0, wait)
	}
	return l, nil
}

func (st *Staff) leaver(ctx context.Context, user string) (*Leaver, error) {
	views, partial, err := st.logs.gather(ctx, user, everyHub)
	st.logs.addStakes(ctx, partial, views...)
	return st.leaverOf(user, lookup{views, partial, err})
}

func (st *Staff) leaverOf(user string, found lookup) (*Leaver, error) {
	if err := found.failure(); err != nil {
		return nil, err
	}
	views, partial := found.views, found.partial
	entries, endings := st.self.register.Entries(user), st.self.register.Endings(user)
	elsewhere := st.enrolledAs(user)
	switch {
	case len(views)+len(entries)+len(endings) > 0:
	case elsewhere != nil:
		return nil, fmt.Errorf("%q: %w, and %s", user, errStranger, elsewhere.Error())
	case partial != nil:
		return nil, fmt.Errorf("user %q was not found, but %w", user, partial)
	default:
		return nil, fmt.Errorf("%q: %w; check the name, or run `lockbox admin enrolments end` for one that an older Lockbox wrote", user, errStranger)
	}
	l := &Leaver{User: user, Devices: []Device{}, Evictions: []Eviction{}, Warnings: []string{}, Partial: found.lacks()}
	if l.Partial.forgetful() {
		l.Warnings = append(l.Warnings, forgottenDevices)
	}
	for _, v := range views {
		l.User, l.circles = v.User(), append(l.circles, v.Log.ID())
		l.Devices = append(l.Devices, slices.DeleteFunc(v.devices(), func(d Device) bool { return d.State == circle.Evicted.String() })...)
		for _, d := range v.Log.Devices() {
			if d.Standby && d.State != circle.Evicted {
				l.Standbys++
			}
			l.released = max(l.released, st.self.register.ReleasedAt(d.ID))
		}
		for _, e := range st.evictor.evictions(v) {
			if e.State == Pending {
				l.Pending++
			}
		}
	}
	last, returned := st.lastOffboarding(user)
	if returned {
		l.Earlier = requestID(last.ID)
	}
	l.ended = last != nil && !returned && last == endings[len(endings)-1]
	l.shutOut = l.ended && last.Time >= l.released
	l.Enrolments = len(slices.DeleteFunc(entries, func(e register.Entry) bool { return e.Ending != nil }))
	l.Devices, l.Signed = sortedDevices(l.Devices), l.shutOut && len(l.Devices)+l.Standbys == 0
	l.Already = l.Signed && l.Pending == 0 && !partial.couldHideACircle()
	var going []string
	for _, d := range l.Devices {
		going = append(going, d.ID)
	}
	for _, d := range l.Devices {
		v := views[slices.IndexFunc(views, func(v *view) bool { return v.Log.ID().String() == d.Circle })]
		for _, warning := range v.fileWarnings(d, going) {
			l.Warnings = append(l.Warnings, l.label(d)+": "+warning)
		}
	}
	for _, v := range views {
		l.Warnings = append(l.Warnings, v.standbyLosses()...)
	}
	if l.ended && !l.shutOut {
		l.Warnings = append(l.Warnings, "a device has been released since they were offboarded, and this ends that release")
	}
	if l.Consequences = offboardingConsequences(l.Devices); l.Standbys > 0 {
		l.Consequences = slices.Insert(l.Consequences, 1, "Their standby is evicted, so they cannot be rescued, and what the hubs keep for that is erased.")
	}
	if elsewhere != nil {
		l.Warnings = append(l.Warnings, elsewhere.Error())
	}
	return l, nil
}

// label is a device's name, with its id if another of the leaver's looks the same.
func (l *Leaver) label(d Device) string {
	if slices.ContainsFunc(l.Devices, func(other Device) bool { return other.ID != d.ID && text.Key(other.Name) == text.Key(d.Name) }) {
		return text.Distinct(d.Name, d.ID, d.Joined)
	}
	return d.Name
}

// lastOffboarding returns a user's last offboarding, if any, and whether they have been enrolled since.
func (st *Staff) lastOffboarding(user string) (last *org.Notice, returned bool) {
	for _, n := range st.self.register.Endings(user) {
		if n.Kind == org.Offboarded {
			last = n
		}
	}
	return last, last != nil && slices.ContainsFunc(st.self.register.Entries(user), func(e register.Entry) bool {
		return e.Time >= last.Time && !slices.Contains(last.Keys, e.Key)
	})
}

// IsOffboarded reports whether someone has been offboarded, and not enrolled since.
func (st *Staff) IsOffboarded(user string) bool {
	last, returned := st.lastOffboarding(user)
	return last != nil && !returned
}

// Offboardings counts the times that a name has been offboarded.
func (st *Staff) Offboardings(user string) (n int) {
	for _, ending := range st.self.register.Endings(user) {
		if ending.Kind == org.Offboarded {
			n++
		}
	}
	return n
}

// Offboard ends every enrolment of some people, and then evicts every device
// that they have, even one that has joined since the preview. The error is a
// *Partial, an *Unheard or ErrPending if all is signed but hubs are missing. The
// notice is a standing order, which closes any other circle of theirs when it turns up.
// An ErrOtherName also comes when all is signed.
func (st *Staff) Offboard(ctx context.Context, leavers ...*Leaver) error {
	err := st.offboardNames(ctx, leavers)
	if err != nil && !IsWaiting(err) {
		return err
	}
	var left []error
	for _, l := range leavers {
		left = append(left, st.enrolledAs(l.User))
	}
	other := errors.Join(left...)
	if other != nil && err != nil { // Not wrapped, since waiting for the hubs would not finish the job.
		return fmt.Errorf("%w. Also: %s", other, err.Error())
	}
	return cmp.Or(other, err)
}

func (st *Staff) offboardNames(ctx context.Context, leavers []*Leaver) error {
	if err := st.reserve(ctx, rowsOfLeavers(leavers)); err != nil {
		return err
	}
	st.offboarding.Add(1)
	defer st.offboarding.Add(-1)
	var notices [][]byte
	for _, l := range leavers {
		if !l.shutOut {
			notice := st.endingOf(org.Offboarded, l.User)
			notice.Time = max(notice.Time, l.released)
			notice.Kept = l.circles // Their devices must stay on the hubs to hear of their eviction.
			notices = append(notices, notice.SignAsAdmin(st.self.cert, st.self.key))
		}
	}
	if err := st.self.register.Take(notices...); err != nil {
		return err
	}
	unheard := st.pool.announce(ctx)
	err := inBatches(ctx, st.logs, leavers, func(l *Leaver) string { return l.User }, func(ctx context.Context, batch []*Leaver, found []lookup) error {
		var work errgroup.Group
		for i, l := range batch {
			work.Go(func() error { return st.evictEvery(ctx, l, found[i]) })
		}
		return work.Wait()
	})
	if err != nil {
		return fmt.Errorf("%w; run this again: %w", ErrUnfinished, err)
	}
	for _, l := range leavers {
		if l.Partial.couldHideACircle() {
			return fmt.Errorf("the order stands, but some devices may NOT be evicted until hubs return: %w", l.Partial)
		}
	}
	var partial *Partial
	for _, l := range leavers {
		if partial = cmp.Or(partial, l.Partial); l.unaccepted {
			return ErrPending
		}
	}
	if partial == nil && unheard != nil {
		return unheard
	}
	return partial.Err()
}

func (st *Staff) evictEvery(ctx context.Context, l *Leaver, found lookup) error {
	if err := found.failure(); err != nil {
		return err
	}
	l.Partial = found.partial
	for _, v := range found.views {
		if l.shutOut && !slices.Contains(l.circles, [32]byte(v.Log.ID())) {
			continue // They may have come back since the preview. If not, the earlier order closes it.
		}
		evictions, err := st.evictCircle(ctx, v)
		l.unaccepted = l.unaccepted || slices.ContainsFunc(evictions, func(e Eviction) bool { return e.State == Pending })
		if l.Evictions = append(l.Evictions, slices.DeleteFunc(evictions, func(e Eviction) bool { return e.Standby })...); err != nil {
			return err
		}
	}
	return nil
}

// evictCircle needs one pass: a join that it does not see is concurrent with the
// eviction of its sponsor, and so is void. Leaving voids no join, so a device that
// has left is evicted too.
func (st *Staff) evictCircle(ctx context.Context, v *view) (evictions []Eviction, err error) {
	for _, d := range v.Log.Devices() {
		if d.State == circle.Evicted {
			continue
		}
		e, err := st.evictor.evict(ctx, target{v, d}) // All on the same heads.
		if err != nil {
			return evictions, err
		}
		evictions = append(evictions, e)
	}
	return evictions, nil
}

// PlanOffboarding finds the person in each row of a list. It changes nothing.
func (st *Staff) PlanOffboarding(ctx context.Context, list io.Reader) (*Plan, error) {
	outcomes, byUser, err := st.readList(ctx, list, "user")
	if err == nil {
		_, err = st.pool.consult(ctx)
	}
	if err != nil {
		return nil, err
	}
	p := &Plan{Outcomes: outcomes, byUser: byUser}
	if err = st.plan(ctx, p); err == nil {
		p.Wait = st.foresee(ctx, rowsOfLeavers(p.leavers()))
	}
	return p, err
}

func (st *Staff) plan(ctx context.Context, p *Plan) error {
	return p.eachUser(ctx, st.logs, p.byUser, func(_ context.Context, rows []*Outcome, found lookup) error {
		l, err := st.leaverOf(rows[0].User, found)
		switch last, returned := st.lastOffboarding(rows[0].User); {
		case errors.Is(err, errStranger) || IsPartial(err):
			rows[0].fail(err)
		case err != nil:
			return err
		case returned && p.asked <= last.Time:
			rows[0].fail(fmt.Errorf("%q was offboarded and has been enrolled again: if they have left again, offboard them by name", l.User))
		default:
			if rows[0].Result, rows[0].Leaver, rows[0].Warnings = Planned, l, l.Warnings; l.Already {
				rows[0].Result = Already
			}
		}
		for _, o := range rows[1:] {
			o.Result = Repeated
		}
		return nil
	})
}

func (p *Plan) leavers() (leavers []*Leaver) {
	for _, o := range p.Outcomes {
		if o.Leaver != nil {
			leavers = append(leavers, o.Leaver)
		}
	}
	return leavers
}

// OffboardAll carries out a plan from PlanOffboarding, and updates its outcomes.
func (st *Staff) OffboardAll(ctx context.Context, p *Plan) error {
	err := st.Offboard(ctx, p.leavers()...)
	for i, o := range p.Outcomes {
		if o.Result == Planned && (err == nil || IsWaiting(err) || errors.Is(err, ErrOtherName)) {
			p.Outcomes[i].Result = Done
		}
	}
	return err
}
