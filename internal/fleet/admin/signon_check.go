package admin

// Whether a person has a circle, has none, or may have one.

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/hub/register"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

const (
	// refilledFile has the time of the hubs' last loss that the admins have made good.
	refilledFile = "refilled"
	consultWait  = 20 * time.Second
)

// checkFirst returns nil only if a user may found a circle, and is known to have none with a member.
func (s *SignOns) checkFirst(ctx context.Context, user string, log newcomer) error {
	replies, err := each(ctx, s.pool, everyHub, askMemory)
	m := s.pool.memoryOf(replies)
	if err := s.checkReach(absent(s.lists.Hubs(), replies), err); err != nil {
		return err
	} else if err := s.checkRefilled(ctx, m); err != nil {
		return err
	}
	// Before the register, since an enrolment passes from here to there.
	unlisted, err := s.pool.unlisted.read(user, log.account)
	if err := cmp.Or(err, s.consult(), s.self.may(org.Admin), s.checkStanding(user)); err != nil {
		return err
	}
	signOns := s.self.register.SignOns(log.account)
	for _, other := range unlisted {
		if other.account == log.account {
			signOns = append(signOns, s.entryOf(other))
		}
	}
	former, offboarded := s.formerNames(user, signOns)
	if len(offboarded) > 0 && !s.IsEnrolled(user) {
		return fmt.Errorf("%w: you have been offboarded as %s", ErrBarred, offboarded[0])
	}
	for _, name := range former {
		unlisted, err := s.pool.unlisted.read(name, log.account)
		if err := cmp.Or(err, s.checkStanding(name), s.checkNone(ctx, name, log, unlisted, m)); err != nil {
			return fmt.Errorf("as %s, %w", name, err)
		}
	}
	return s.checkNone(ctx, user, log, unlisted, m)
}

// entryOf returns what the register will say of a circle's enrolment.
func (s *SignOns) entryOf(n newcomer) register.Entry {
	e := s.self.register.Entry(n.Enrolment())
	e.Time, e.Account = n.Records()[0].Time, n.account
	return e
}

// checkNone returns nil only if it is known that no circle of one name has a member.
func (s *SignOns) checkNone(ctx context.Context, user string, log newcomer, unlisted []newcomer, m memory) error {
	views, partial, err := s.logs.circlesOf(ctx, user)
	if slices.ContainsFunc(views, func(v *view) bool { return v.Log.Records()[0].Subject == log.Records()[0].Subject }) {
		return fmt.Errorf("%w: its token has been used already", ErrBadOffer)
	} else if has := s.checkNoMembers(views); has != nil {
		return cmp.Or(s.checkOwn(views, log.account, unlisted), has)
	} else if err := s.checkReach(partial, err); err != nil {
		return err
	}
	spare := s.logs.spareEnrolments(user, views)
	for _, other := range unlisted {
		if !hasCircle(views, other.ID()) && dossier.Fold(other.Enrolment().Name) == dossier.Fold(user) {
			spare = append(spare, s.entryOf(other))
		}
	}
	for _, e := range spare {
		if err := checkUnused(e, views, m); err != nil {
			return err
		}
	}
	return nil
}

// checkOwn fails if another account has founded a circle with members, whose devices this person must not be told to have evicted.
func (s *SignOns) checkOwn(views []*view, account org.Account, unlisted []newcomer) error {
	for _, v := range views {
		founder := s.self.register.Entry(v.Log.Enrolment()).Account
		if i := slices.IndexFunc(unlisted, func(n newcomer) bool { return n.ID() == v.Log.ID() }); i >= 0 {
			founder = unlisted[i].account
		}
		if founder != account && founder != (org.Account{}) && s.checkNoMembers([]*view{v}) != nil {
			return fmt.Errorf("%w, or a namesake has: another account has signed on as %s, which Lockbox takes for your name. If that was you, run `lockbox invite` on that device, "+
				"and `lockbox join` here. If not, ask an admin to enrol you under another name", ErrHasCircle, v.User())
		}
	}
	return nil
}

// checkAlone refuses a circle that the hubs have, if another of its user's has come meanwhile under any name, or a bar.
func (s *SignOns) checkAlone(ctx context.Context, user string, own newcomer) error {
	// A round reads before it writes, so only the second is sure to show a server that has raced this one.
	if err := cmp.Or(s.consult(), s.consult()); err != nil {
		return err
	}
	former, _ := s.formerNames(user, s.self.register.SignOns(own.account))
	for _, name := range append(former, user) {
		if err := s.checkOnly(ctx, name, own.ID()); err != nil {
			return err
		}
	}
	return s.checkStanding(user)
}

// checkOnly fails unless it is known that no other circle of one name has a member.
func (s *SignOns) checkOnly(ctx context.Context, user string, own circle.ID) error {
	replies, err := each(ctx, s.pool, everyHub, func(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
		index, err := readIndex(ctx, hub, user)
		if err == nil { // If it were fetched, the library would grow with every sign-on.
			index.Entries = slices.DeleteFunc(index.Entries, func(e wire.Entry) bool { return e.Circle == own })
		}
		return index, err
	})
	var others []*view
	if err == nil {
		others, replies, err = s.logs.views(ctx, user, replies)
	}
	if s.checkNoMembers(others) != nil {
		return fmt.Errorf("%w: another device of yours is signing on at this moment, so wait for it, and try again", ErrMayHave)
	}
	return s.checkReach(absent(s.lists.Hubs(), replies), err)
}

// consult exchanges notices with enough hubs. Callers share a round that began after they all came.
func (s *SignOns) consult() error {
	begun := s.rounds.Load()
	last := <-s.consulted
	if s.rounds.CompareAndSwap(begun, begun+1) {
		ctx, cancel := context.WithTimeout(s.pool.ctx, consultWait)
		defer cancel()
		last = s.checkReach(s.pool.consult(ctx))
	}
	s.consulted <- last
	return last
}

func hasCircle(views []*view, id circle.ID) bool {
	return slices.ContainsFunc(views, func(v *view) bool { return v.Log.ID() == id })
}

func (s *SignOns) checkStanding(user string) error {
	if s.IsOffboarded(user) {
		return fmt.Errorf("%w: %s has been offboarded", ErrBarred, user)
	} else if s.IsSuspended(user) {
		return fmt.Errorf("%w: %s is suspended, so ask your helpdesk", ErrBarred, user)
	}
	return nil
}

func (s *SignOns) checkNoMembers(views []*view) error {
	var names []string
	hasStandby, rescuable := false, false
	for _, v := range views {
		if s.self.register.CheckEnded(v.Log) == nil {
			hasStandby, rescuable = hasStandby || len(v.Log.Standbys()) > 0, rescuable || len(v.Log.Serving()) > 0
			for _, member := range v.Log.Members() {
				names = append(names, member.Name)
			}
		}
	}
	if rescuable && s.self.register.Rescuing().AllowsRescue() {
		return s.errRescuable(views[0].User(), names)
	} else if hasStandby {
		names = append(names, "a standby that cannot rescue you")
	} else if names == nil {
		return nil
	}
	return fmt.Errorf("%w, with %s: run `lockbox invite` on a member, and `lockbox join` here. "+
		"If every one of them is lost, ask your helpdesk to evict them, and then sign on again for a new, empty circle", ErrHasCircle, strings.Join(names, ", "))
}

// errRescuable sends someone whose circle has a standby to a rescue, which keeps their files.
func (s *SignOns) errRescuable(user string, members []string) error {
	has := ", with no device left, but"
	if members != nil {
		has = ", with " + strings.Join(members, ", ") + ": run `lockbox invite` on a member, and `lockbox join` here. With none of them at hand,"
	}
	return fmt.Errorf("%[1]w%[2]s your owner phrase gets it back, as %[4]s, from the hub %[3]s: run `lockbox rescue --org %[3]s --user %[4]s --name NAME`. "+
		"If the phrase is lost too, ask your helpdesk to evict your devices and your standby, which gives up your files for good, and then sign on again for a new, empty circle", ErrHasCircle, has, s.HubInReach(), user)
}

// checkReach refuses the answer of too few hubs. Half will do for the only home that serves, since no other can be using the other half.
func (s *SignOns) checkReach(partial *Partial, err error) error {
	if err != nil {
		return fmt.Errorf("%w, so try again later: %w", ErrMayHave, err)
	} else if partial == nil {
		return nil
	}
	share := compareWithHalf(s.lists.Hubs(), partial)
	if partial.couldHideACircle() || share < 0 || share == 0 && len(s.rivals()) > 0 {
		return fmt.Errorf("%w, so try again later: too few hubs answer, without %s", ErrMayHave, strings.Join(partial.Absent, ", "))
	}
	return nil
}

// rivals returns the other admins whose homes serve sign-on, or have.
func (s *SignOns) rivals() (admins []*org.Cert) {
	for _, n := range s.self.register.Notices() {
		if n.Kind == org.Serving && n.Admin != nil && s.isColleague(n.Admin) {
			admins = append(admins, n.Admin)
		}
	}
	return admins
}

// isColleague reports whether a certificate is that of another admin who can enrol people.
func (st *Staff) isColleague(c *org.Cert) bool {
	return c.Key != st.self.cert.Key && st.self.register.IsAdmin(c) && st.self.register.CheckRole(c, org.Admin, time.Now()) == nil
}

// checkUnused refuses an enrolment of which the hubs show no circle, if it may have founded one all the same.
func checkUnused(e register.Entry, views []*view, m memory) error {
	const otherwise = "ask an admin to run `lockbox admin enrolments end` for you"
	lost := e.Expires == 0 && e.Time != 0 || m.postdates([]register.Entry{e}) // The first is a sign-on's, which did found one.
	if e.Ending != nil {
		lost = e.Ending.Kind == org.Ended && slices.ContainsFunc(e.Ending.Kept, func(id [32]byte) bool { return !hasCircle(views, id) })
	}
	switch {
	case e.Open(time.Now()) && (e.Expires != 0 || e.Time == 0):
		return fmt.Errorf("%w: you have been given an enrolment file. If you have used it, start that device, and join its circle. If not, use it here, or %s", ErrMayHave, otherwise)
	case lost:
		return fmt.Errorf("%w: you have been enrolled before, and the hubs may have lost that circle. Switch on one of its devices, and try again. If you have none, %s", ErrMayHave, otherwise)
	}
	return nil
}

// checkRefilled refuses everyone after the hubs may have lost circles, until the admins have brought back what shows whose
// those were. The other servers have their latest sign-ons. If no hub has kept the register, any admin may have a part of it.
func (s *SignOns) checkRefilled(ctx context.Context, m memory) error {
	if len(m.told) == 0 {
		return fmt.Errorf("%w: the hubs run an older Lockbox, which cannot say, so ask an admin to upgrade them", ErrMayHave)
	}
	home := s.self.home
	oldest := slices.MinFunc(m.told, func(a, b *wire.Memory) int { return cmp.Compare(a.Logs, b.Logs) }).Logs
	lost := max(oldest, m.since())
	noted, _ := disk.ReadFile(home.dir, refilledFile)
	settled, _ := strconv.ParseInt(string(noted), 10, 64) // Without it, the admins are waited for again.
	if settled = max(settled, home.firstMet()); lost <= settled {
		return nil
	}
	admins := s.rivals()
	if oldest > settled {
		admins = slices.DeleteFunc(s.self.register.Admins(), func(c *org.Cert) bool { return !s.isColleague(c) })
	}
	var awaited []string
	for _, c := range admins {
		if !m.refilledBy(c.Key) {
			awaited = append(awaited, c.Name)
		}
	}
	if awaited != nil {
		return fmt.Errorf("%w: %w of before %s, or first started then. Sign-on waits until each of these admins has run `lockbox admin refill`, or been revoked: %s",
			ErrMayHave, ErrForgotten, spell(when(lost)), strings.Join(awaited, ", "))
	} else if err := disk.WriteFileVia(home.dir, rand.Text(), refilledFile, strconv.AppendInt(nil, lost, 10)); err != nil {
		return fmt.Errorf("write to the server's home: %w", err)
	}
	return nil
}
