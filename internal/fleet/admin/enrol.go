package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

const (
	// DefaultLifetime is how long an enrolment can found a circle.
	DefaultLifetime = 30 * 24 * time.Hour
	// UsersInNotice keeps a notice small enough for a spreadsheet's cell.
	UsersInNotice = 64
)

// The states of an enrolment.
const (
	EnrolmentOpen    = "open"
	EnrolmentExpired = "expired"
	EnrolmentEnded   = "ended"
)

// Staff enrols users, and offboards those who leave.
type Staff struct {
	base
	fleet   *Fleet
	evictor *Evictor
	// offboarding counts the calls of Offboard, beside which Enforce would sign the same evictions again.
	offboarding atomic.Int32
}

// Enrol is EnrolFor with the default lifetime.
func (st *Staff) Enrol(user string) ([]byte, error) { return st.EnrolFor(user, DefaultLifetime) }

// EnrolFor returns a user's enrolment file. It needs no hub, but hubs enforce the
// lifetime only once they have heard of it: see Announce.
func (st *Staff) EnrolFor(user string, lifetime time.Duration) ([]byte, error) {
	files, err := st.EnrolEach([]string{user}, lifetime)
	if err != nil {
		return nil, err
	}
	return files[0], nil
}

// EnrolEach returns a file for each user, once the register has them all.
func (st *Staff) EnrolEach(users []string, lifetime time.Duration) (files [][]byte, err error) {
	if !st.self.register.IsAdmin(st.self.cert) {
		return nil, errors.New("this admin has been revoked")
	}
	notice := org.Statement{Kind: org.Enrolled, Time: time.Now().Unix(), Expires: time.Now().Add(lifetime).Unix()}
	for _, user := range users {
		e, err := org.Enrol(rand.Reader, st.self.cert, st.self.key, user, st.lists.Hubs())
		if err != nil {
			return nil, err
		}
		e.Expires, e.Guarded = time.Unix(notice.Expires, 0), st.self.register.Policy().NeedsHub()
		for _, ending := range st.self.register.Endings(user) { // Another admin's clock may be ahead.
			notice.Time = max(notice.Time, ending.Time)
			e.After = time.Unix(max(e.After.Unix(), ending.Time), 0)
		}
		files, notice.Users = append(files, e.Marshal()), append(notice.Users, org.Enrollee{Name: user, Key: e.Cert.Key})
	}
	return files, st.self.register.Take(notice.SignAsAdmin(st.self.cert, st.self.key))
}

// An Enrolment is one that the register knows of.
type Enrolment struct {
	User    string    `json:"user"`
	ID      string    `json:"id"`
	By      string    `json:"by"`
	Time    time.Time `json:"time,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
	State   string    `json:"state"`
	Started bool      `json:"started"` // the user has a member, or has had one since
	// Unknown says that the hubs have no sign of a start, but may have lost one, or that its keepers may be absent.
	Unknown bool `json:"start_unknown,omitempty"`
}

// NeverStarted reports whether someone who is still expected is not known to have reached a hub.
func (e Enrolment) NeverStarted() bool { return !e.Started && e.State != EnrolmentEnded }

// Enrolments lists a user's enrolments or, with no user, everyone's. The error
// may be a *Partial.
func (st *Staff) Enrolments(ctx context.Context, user string) ([]Enrolment, error) {
	if _, err := st.pool.consult(ctx); err != nil {
		return nil, err
	}
	devices, err := st.fleet.list(ctx, user, func(context.Context, *Partial) *seals { return nil })
	known := st.self.register.Entries(user)
	if len(known) > 0 && errors.Is(err, ErrNoUser) {
		err = nil
	}
	if err != nil && !IsPartial(err) {
		return nil, err
	}
	partial, _ := errors.AsType[*Partial](err)
	list, m := describeEnrolments(known, devices), st.pool.recallWithout(ctx, partial)
	for i := range list {
		list[i].Unknown = !list[i].Started && (partial.couldHideACircle() || m.postdates(known[i:i+1]))
	}
	return list, partial.Err()
}

func describeEnrolments(entries []register.Entry, devices []Device) []Enrolment {
	byUser := map[string][]Device{}
	for _, d := range devices {
		byUser[dossier.Fold(d.User)] = append(byUser[dossier.Fold(d.User)], d)
	}
	list, now := []Enrolment{}, time.Now()
	for _, entry := range entries {
		e := Enrolment{User: entry.Name, ID: entry.Key.String(), By: entry.By, Time: when(entry.Time), Expires: when(entry.Expires), State: EnrolmentOpen}
		if entry.Ending != nil {
			e.State = EnrolmentEnded
		} else if entry.Expired(now) {
			e.State = EnrolmentExpired
		}
		e.Started = slices.ContainsFunc(byUser[dossier.Fold(e.User)], func(d Device) bool {
			return d.State == circle.Member.String() || !d.Joined.Before(e.Time)
		})
		list = append(list, e)
	}
	return list
}

// An Ending says what EndEnrolments did.
type Ending struct {
	User  string `json:"user"`
	Known int    `json:"enrolments"` // that the register lists; there may be older ones
	Kept  int    `json:"circles"`    // that keep working
}

// EndEnrolments stops a user's enrolments from founding any more circles: the
// one whose id starts with id, or else all, even those that the register does
// not list. The error may be a *Partial, and then a circle that only an absent
// hub knows is shut out until this is run again. So is one that the hubs have
// lost, of which ErrForgotten warns.
func (st *Staff) EndEnrolments(ctx context.Context, user, id string) (Ending, error) {
	if err := org.CheckName(user); err != nil {
		return Ending{}, err
	}
	views, partial, err := st.logs.circlesOf(ctx, user)
	if err == nil {
		_, err = st.pool.consult(ctx)
	}
	if err != nil {
		return Ending{}, err
	}
	notice := st.endingOf(org.Ended, user)
	if id != "" {
		notice.Earlier = false
		notice.Keys = slices.DeleteFunc(notice.Keys, func(k org.Key) bool {
			return len(id) < minPrefix || !strings.HasPrefix(k.String(), strings.ToLower(id))
		})
		if len(notice.Keys) != 1 {
			return Ending{}, fmt.Errorf("%q is not the id of one enrolment of %q: `lockbox admin enrolments` lists them", id, user)
		}
	}
	repeated := !slices.ContainsFunc(st.self.register.Entries(user), func(e register.Entry) bool {
		return e.Ending == nil && slices.Contains(notice.Keys, e.Key)
	})
	for _, v := range views {
		// What an offboarding shut out stays out.
		if last := st.self.register.Entry(v.Log.Enrolment()).Ending; last == nil || last.Kind != org.Offboarded || st.self.register.CheckEnded(v.Log) == nil {
			notice.Kept = append(notice.Kept, v.Log.ID())
		}
	}
	if err := st.self.register.Take(notice.SignAsAdmin(st.self.cert, st.self.key)); err != nil {
		return Ending{}, err
	}
	return Ending{user, len(notice.Keys), len(notice.Kept)}, cmp.Or(partial.Err(), st.logs.checkRemembered(ctx, user, views, repeated))
}

// endingOf drafts a notice that ends all of a user's enrolments, and follows
// every earlier one that does.
func (st *Staff) endingOf(kind org.NoticeKind, user string) org.Statement {
	notice := org.Statement{Kind: kind, Time: time.Now().Unix(), User: user, Earlier: true}
	for _, e := range st.self.register.Entries(user) {
		notice.Keys = append(notice.Keys, e.Key)
	}
	for _, earlier := range st.self.register.Endings(user) {
		notice.Time = max(notice.Time, earlier.Time+1)
	}
	return notice
}
