package admin

// A suspension or its end is confirmed once half of the hubs have it, with a vote for each site. An offboarding that follows
// from one first hears from more than half, so it cannot miss an end that was confirmed.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// ErrFewHubs means that a suspension or its end is signed, but not confirmed.
var ErrFewHubs = errors.New("that is saved here, but fewer than half of the hubs have heard of it")

// ErrReprieved means that an offboarding was called off at the last moment.
var ErrReprieved = errors.New("the suspension has ended")

// Standing returns what this home knows of a user's suspensions.
func (st *Staff) Standing(user string) register.Standing { return st.self.register.Standing(user) }

// IsSuspended reports whether a user is, even one who has never enrolled or has been offboarded since.
func (st *Staff) IsSuspended(user string) bool { return st.Standing(user).Suspended() }

// IsEnrolled reports whether the register lists an enrolment of someone who has not been offboarded since.
func (st *Staff) IsEnrolled(user string) bool {
	return len(st.self.register.Entries(user)) > 0 && !st.IsOffboarded(user)
}

// EnrolledNames returns the name of each enrolment that the register lists.
func (st *Staff) EnrolledNames() (names []string) {
	for _, e := range st.self.register.Entries("") {
		names = append(names, e.Name)
	}
	return names
}

// IsInUse is IsEnrolled, but also asks the hubs for a circle whose enrolment is not listed.
func (st *Staff) IsInUse(ctx context.Context, user string) (bool, error) {
	if err := st.confirmTurns(ctx); err != nil || st.IsOffboarded(user) || st.IsEnrolled(user) {
		return st.IsEnrolled(user), err
	}
	views, partial, err := st.logs.circlesOf(ctx, user)
	if len(views) == 0 && partial.couldHideACircle() {
		err = partial
	}
	return len(views) > 0, err
}

// SuspensionLocks reports whether the policy gives the hubs anything to withhold.
func (st *Staff) SuspensionLocks() bool { return st.self.register.Policy().NeedsHub() }

// MayOffboard fails unless this key may, alone, offboard so many people in an hour.
func (st *Staff) MayOffboard(perHour int) error {
	if err := st.self.may(org.Admin); err != nil {
		return err
	} else if limit := org.Admin.PerHour(); st.self.cert.Limited() && perHour > limit {
		return fmt.Errorf("the key of %s may offboard %d people in an hour, and not %d", st.self.cert.Name, limit, perHour)
	}
	return nil
}

func (st *Staff) signTurns(kind org.NoticeKind, turns []org.Turn) error {
	if err := st.self.may(org.Admin); err != nil {
		return err
	}
	var notices [][]byte
	for part := range slices.Chunk(turns, UsersInNotice) {
		notices = append(notices, org.Statement{Kind: kind, Time: time.Now().Unix(), Turns: part}.SignAsAdmin(st.self.cert, st.self.key))
	}
	return st.self.register.Take(notices...)
}

// A Ruling says whether a user is to be suspended and, if so, when offboarding is due.
type Ruling struct {
	User    string
	Suspend bool
	Due     int64  // as in org.Turn
	Turn    uint32 // if an admin has ended this suspension, no other is begun
	Active  bool   // the directory calls them so
}

// turnsFor returns what must be signed for some rulings to hold.
func (st *Staff) turnsFor(rulings []Ruling) (begun, ended []org.Turn) {
	for _, r := range rulings {
		switch s := st.Standing(r.User); {
		case r.Active && s.Notice != nil && !s.Activated():
			ended = append(ended, org.Turn{Name: s.Name, Number: s.Number, Revision: 1})
		case s.Suspended() && !r.Suspend:
			ended = append(ended, org.Turn{Name: s.Name, Number: s.Number})
		case !s.Suspended() && r.Suspend && !s.Overruled(r.Turn) && s.Number < math.MaxUint32:
			begun = append(begun, org.Turn{Name: r.User, Number: s.Number + 1, Due: r.Due})
		}
	}
	return begun, ended
}

// Rule suspends and reinstates users, and returns nil once that is confirmed. It signs
// only what does not hold already, so it is safe to repeat.
func (st *Staff) Rule(ctx context.Context, rulings ...Ruling) error {
	for confirmed := false; ; confirmed = true { // The hubs may know of turns that this home did not.
		begun, ended := st.turnsFor(rulings)
		if confirmed && len(begun)+len(ended) == 0 {
			return nil
		} else if err := cmp.Or(st.signTurns(org.Reinstated, ended), st.signTurns(org.Suspended, begun)); err != nil {
			return err
		} else if err := st.confirmTurns(ctx); err != nil {
			return err
		}
	}
}

// compareWithHalf weighs the hubs that have answered.
func compareWithHalf(list *org.HubList, partial *Partial) int {
	return keepers.CompareWithHalf(list, func(h org.Hub) bool { return partial == nil || !slices.Contains(partial.Absent, h.Addr) })
}

func (st *Staff) confirmTurns(ctx context.Context) error {
	_, err := st.hearHalf(ctx)
	return err
}

// HearEnough fails unless the hubs in reach can confirm any change, and say whether any name is in use.
func (st *Staff) HearEnough(ctx context.Context) error {
	partial, err := st.hearHalf(ctx)
	if err != nil {
		return errors.New("fewer than half of the hubs answer, so the grace periods stand still")
	} else if partial.couldHideACircle() {
		return fmt.Errorf("the grace periods stand still: %w", partial)
	}
	return nil
}

func (st *Staff) hearHalf(ctx context.Context) (*Partial, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	replies, failures := listedRound(ctx, st.pool, everyHub, (len(st.lists.Hubs().Hubs)+1)/2, st.lists.tell)
	list := st.lists.Hubs()
	partial := absent(list, replies)
	if compareWithHalf(list, partial) < 0 {
		return partial, fmt.Errorf("%w (%w)", ErrFewHubs, cmp.Or(cmp.Or(failures...), ErrNoHub))
	}
	return partial, nil
}

// Reschedule publishes new dates for some turns, as Standing gave them. It brings back none that has ended.
func (st *Staff) Reschedule(ctx context.Context, turns []org.Turn) error {
	for i := range turns {
		turns[i].Revision++
	}
	if err := st.signTurns(org.Suspended, turns); err != nil {
		return err
	}
	return st.confirmTurns(ctx)
}

// HearMost brings the register up to date from more than half of the hubs. One that has
// yet to catch up with the others does not count, since it may have lost its disk.
func (st *Staff) HearMost(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	replies, failures := listedRound(ctx, st.pool, everyHub, len(st.lists.Hubs().Hubs)/2+1, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		if _, err := wire.Call[wire.Done](ctx, hub, &wire.Steady{}); err != nil {
			return nil, err
		}
		return st.lists.tell(ctx, hub)
	})
	if list := st.lists.Hubs(); compareWithHalf(list, absent(list, replies)) <= 0 || absent(list, replies).couldHideACircle() {
		return fmt.Errorf("only %d of %d hubs answer and are up to date (%w)", len(replies), len(list.Hubs), cmp.Or(cmp.Or(failures...), ErrNoHub))
	}
	return nil
}

// checkEndsKept fails unless most hubs have kept their disks since a suspension began, or have
// been refilled by every admin who could have ended it.
func (st *Staff) checkEndsKept(ctx context.Context, s register.Standing) error {
	replies, err := each(ctx, st.pool, everyHub, askMemory)
	if err != nil {
		return err
	}
	m, awaited := st.pool.memoryOf(replies), map[string]bool{}
	var whole []reply[wire.Memory]
	for _, r := range replies {
		lost, lacks := r.value.Logs > max(s.Since, st.self.home.firstMet()) && !m.added[r.value], false
		for _, c := range st.self.register.Admins() {
			if lost && st.isColleague(c) && !slices.Contains(r.value.Refilled, c.Key) {
				awaited[c.Name], lacks = true, true
			}
		}
		if !lacks {
			whole = append(whole, r)
		}
	}
	if len(awaited) == 0 || compareWithHalf(m.list, absent(m.list, whole)) > 0 {
		return nil
	}
	return fmt.Errorf("%w since %s was suspended, perhaps with a reinstatement, so each of these admins must run `lockbox admin refill`, or be revoked: %s",
		ErrForgotten, s.Name, strings.Join(slices.Sorted(maps.Keys(awaited)), ", "))
}

// isEnrolledAnew reports whether a name has listed enrolments that no offboarding covers, and all are later than its suspension.
func (st *Staff) isEnrolledAnew(user string) bool {
	since, entries := st.Standing(user).Since, st.self.register.Entries(user)
	if last, _ := st.lastOffboarding(user); last != nil {
		entries = slices.DeleteFunc(entries, func(e register.Entry) bool { return e.Time < last.Time || slices.Contains(last.Keys, e.Key) })
	}
	return len(entries) > 0 && !slices.ContainsFunc(entries, func(e register.Entry) bool { return e.Time <= since })
}

// HasReturned reports whether a name has been offboarded, and enrolled again only since it was last suspended.
func (st *Staff) HasReturned(user string) bool {
	return st.Offboardings(user) > 0 && st.isEnrolledAnew(user)
}

// OffboardSuspended offboards the user of a turn, unless that has ended. It returns nil once nothing
// is left to sign, which may be so from the start. Otherwise it calls lastWord just before it
// signs, and an error from that stops it.
func (st *Staff) OffboardSuspended(ctx context.Context, turn org.Turn, lastWord func() error) error {
	views, partial, err := st.logs.gather(ctx, turn.Name, everyHub)
	if partial.couldHideACircle() {
		return partial
	}
	l, err := st.leaverOf(turn.Name, lookup{views: views, err: err})
	if errors.Is(err, errStranger) || err == nil && l.ended { // Enforce finishes what an order has begun, and a later release stands.
		return nil
	} else if err != nil {
		return err
	}
	isUnlisted := func(v *view) bool { return st.self.register.Entry(v.Log.Enrolment()).Time == 0 }
	if st.isEnrolledAnew(turn.Name) && !slices.ContainsFunc(views, isUnlisted) { // The leaver had nothing, and this may be a namesake.
		return nil
	} else if err := st.checkEndsKept(ctx, st.Standing(turn.Name)); err != nil {
		return err
	}
	// Past its limit Offboard would file a request, which could be approved after a reinstatement.
	if err := cmp.Or(st.spend(ctx, rowsOfLeavers([]*Leaver{l})), st.HearMost(ctx)); err != nil {
		return err
	} else if s := st.Standing(turn.Name); !s.Suspended() || s.Number != turn.Number {
		return ErrReprieved
	} else if err := lastWord(); err != nil {
		return err
	} else if err := st.offboardNames(ctx, []*Leaver{l}); !IsWaiting(err) {
		return err
	}
	return nil
}

// The states of a Suspension.
const (
	SuspensionWaiting     = "waiting"      // for its date
	SuspensionDue         = "due"          // the date has passed, and the server has yet to act
	SuspensionUnplanned   = "unplanned"    // it lasts until an admin or the directory acts
	SuspensionNotEnrolled = "not-enrolled" // likewise, and there was nothing to offboard
	SuspensionOffboarded  = "offboarded"
)

// A Suspension is one that is in force.
type Suspension struct {
	User  string    `json:"user"`
	By    string    `json:"by"`
	Since time.Time `json:"since"`
	Due   time.Time `json:"offboard_at,omitzero"` // at the earliest
	State string    `json:"state"`
}

// Settled reports whether the user has nothing left to lose.
func (s Suspension) Settled() bool {
	return s.State == SuspensionOffboarded || s.State == SuspensionNotEnrolled
}

// Suspensions lists them, the next to be offboarded first. The error may be a *Partial.
func (st *Staff) Suspensions(ctx context.Context) ([]Suspension, error) {
	partial, err := st.pool.consult(ctx)
	if err != nil {
		return nil, err
	}
	standings, now := st.self.register.Suspensions(), time.Now().Unix()
	slices.SortFunc(standings, func(a, b register.Standing) int {
		return cmp.Or(cmp.Compare(uint64(a.Due-1), uint64(b.Due-1)), cmp.Compare(a.Name, b.Name))
	})
	all := make([]Suspension, len(standings))
	for i, s := range standings {
		state := SuspensionNotEnrolled
		switch {
		case st.IsOffboarded(s.Name):
			state, s.Due = SuspensionOffboarded, 0
		case s.Due > now:
			state = SuspensionWaiting
		case s.Due != 0:
			state = SuspensionDue
		case st.IsEnrolled(s.Name):
			state = SuspensionUnplanned
		}
		all[i] = Suspension{User: s.Name, By: s.Notice.Admin.Name, Since: when(s.Since), Due: when(s.Due), State: state}
	}
	return all, st.pool.recallWithout(ctx, partial).withRegister(partial).Err()
}
