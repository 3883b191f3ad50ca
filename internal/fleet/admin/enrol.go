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
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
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
	if err := st.self.may(org.Admin); err != nil {
		return nil, err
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
	return st.enrolments(ctx, user, false)
}

// NeverStarted is Enrolments for those of which Enrolment.NeverStarted holds.
func (st *Staff) NeverStarted(ctx context.Context, user string) ([]Enrolment, error) {
	return st.enrolments(ctx, user, true)
}

func (st *Staff) enrolments(ctx context.Context, user string, neverStarted bool) ([]Enrolment, error) {
	if _, err := st.pool.consult(ctx); err != nil {
		return nil, err
	}
	users, partial, err := st.starters(ctx, user)
	if err != nil {
		return nil, err
	}
	started := func(e register.Entry) bool {
		joined, known := users[dossier.NamePrint(e.Name)]
		return known && joined >= e.Time
	}
	known := st.self.register.EntriesWhere(user, func(e register.Entry) bool { return !neverStarted || e.Ending == nil && !started(e) })
	list, m, now := make([]Enrolment, 0, len(known)), st.pool.recallWithout(ctx, partial), time.Now()
	for i, entry := range known {
		e := Enrolment{User: entry.Name, ID: entry.Key.String(), By: entry.By, Time: when(entry.Time), Expires: when(entry.Expires), State: EnrolmentOpen, Started: started(entry)}
		if entry.Ending != nil {
			e.State = EnrolmentEnded
		} else if entry.Expired(now) {
			e.State = EnrolmentExpired
		}
		e.Unknown = !e.Started && (partial.couldHideACircle() || m.postdates(known[i:i+1]))
		list = append(list, e)
	}
	return list, m.withRegister(partial).Err()
}

// starters is headcount.users, for one user or with none for all.
func (st *Staff) starters(ctx context.Context, user string) (map[uint64]int64, *Partial, error) {
	if user == "" {
		h, err := st.logs.takeHeadcount(ctx, nil, nil)
		if err != nil {
			return nil, nil, err
		}
		return h.users(), h.partial, nil
	}
	views, partial, err := st.logs.gather(ctx, user, everyHub)
	if IsPartial(err) || errors.Is(err, ErrNoUser) && len(st.self.register.Entries(user)) > 0 {
		err = nil
	}
	own := &wire.Counts{}
	for _, v := range views {
		summary := v.Summary()
		own.Add(v.Listing(nil), summary.Name, summary.Joined, nil)
	}
	return (&headcount{parts: []*wire.Counts{own}}).users(), partial, err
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
	if err := st.self.may(org.Admin); err != nil {
		return Ending{}, err
	} else if err := st.spend(ctx, []org.Enrollee{{Name: user}}); err != nil {
		return Ending{}, err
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
