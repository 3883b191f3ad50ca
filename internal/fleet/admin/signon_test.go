package admin_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/circle"
	"lockbox/test/hubtest"
)

func serveSignOn(t *testing.T, o *hubtest.Org, a *admin.Admin) *admin.SignOns {
	announce(t, o)
	s := must.Get(a.Staff.SignOns())
	a.Connect()
	o.Pass(5 * time.Second)
	return s
}

func signOn(t *testing.T, s *admin.SignOns, user, device string) error {
	return hubtest.NewApplicant(user, device).SignOn(t.Context(), s)
}

func wantIs(t *testing.T, err, want error) {
	if t.Helper(); !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// adminOn returns a new admin on a host of their own.
func adminOn(t *testing.T, o *hubtest.Org, host string) *admin.Admin {
	announce(t, o)
	var file []byte
	o.Check(o.Admin.Colleagues.Add(host, func(f []byte) error { file = f; return nil }))
	cfg := o.Config(t.TempDir())
	cfg.Network = o.Host(host)
	return o.Keep(admin.Accept(cfg, file))
}

func emptyHubs(o *hubtest.Org) {
	for _, h := range o.Hubs {
		h.Stop()
	}
	for _, h := range o.Hubs {
		h.Empty()
		h.Start()
	}
	o.Pass(20 * time.Second)
}

func setSites(t *testing.T, o *hubtest.Org, sites string) {
	for i, h := range o.Hubs {
		o.Check(o.Admin.Operator.SetSite(t.Context(), h.Addr, sites[i:i+1]))
	}
	o.Pass(10 * time.Second)
}

func TestRacingSignOnsFoundOneCircle(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		servers := []*admin.SignOns{serveSignOn(t, o, adminOn(t, o, "east")), serveSignOn(t, o, adminOn(t, o, "west"))}
		for i, h := range o.Hubs {
			o.Distance("east", h.Host, time.Duration(10+20*i)*time.Millisecond)
			o.Distance("west", h.Host, time.Duration(90-20*i)*time.Millisecond)
		}
		bothLost := 0
		for lead := range 12 {
			user, errs := fmt.Sprint("user", lead), make([]error, 2)
			var race sync.WaitGroup
			for i, s := range servers {
				race.Go(func() {
					time.Sleep(time.Duration(i*lead*25) * time.Millisecond)
					errs[i] = signOn(t, s, user, fmt.Sprint("laptop", i))
				})
			}
			if race.Wait(); errs[0] != nil && errs[1] != nil {
				bothLost++
				o.Check(signOn(t, servers[0], user, "again"))
			}
			members := 0
			for _, d := range must.Get(o.Admin.Fleet.Devices(t.Context(), user)) {
				if d.State == circle.Member.String() {
					members++
				}
			}
			if members != 1 {
				t.Fatalf("%s has %d members, after %v", user, members, errs)
			}
		}
		if bothLost == 0 || bothLost == 12 {
			t.Fatalf("%d races of 12 were close", bothLost)
		}
	})
}

func TestSignOnOutlivesASite(t *testing.T) {
	for _, sites := range []string{"aaaabc", "aabb", "abc", "ab"} {
		t.Run(sites, func(t *testing.T) {
			hubtest.Run(t, len(sites), func(t *testing.T, o *hubtest.Org) {
				setSites(t, o, sites)
				s := serveSignOn(t, o, o.Admin)
				o.Check(signOn(t, s, "ann", "laptop"))
				for i, h := range o.Hubs {
					if sites[i] == 'a' {
						o.Freeze(h.Host)
					}
				}
				o.Check(signOn(t, s, "bob", "laptop"))
				wantIs(t, signOn(t, s, "ANN", "desktop"), admin.ErrHasCircle)
				wantIs(t, signOn(t, s, "bob", "desktop"), admin.ErrHasCircle)
			})
		})
	}
}

func TestTwoServersWithHalfTheHubsEachRefuse(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		east, west := serveSignOn(t, o, adminOn(t, o, "east")), serveSignOn(t, o, adminOn(t, o, "west"))
		for _, host := range []string{"east", "hub1", "hub2"} {
			o.Cut(host, "west", "hub3", "hub4")
		}
		wantIs(t, signOn(t, east, "ann", "laptop"), admin.ErrMayHave)
		wantIs(t, signOn(t, west, "ann", "desktop"), admin.ErrMayHave)
		o.Heal()
		o.Pass(time.Minute)
		o.Check(signOn(t, west, "ann", "desktop"))
	})
}

func TestSignOnAfterTheHubsAreEmptied(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		east, west := serveSignOn(t, o, adminOn(t, o, "east")), serveSignOn(t, o, adminOn(t, o, "west"))
		o.Cut("west", "hub1", "hub2", "hub3")
		for i := range 20 {
			o.Check(signOn(t, east, fmt.Sprint("user", i), "laptop"))
		}
		for _, h := range o.Hubs {
			h.Stop()
		}
		o.Heal()
		o.Cut("east", "hub1", "hub2", "hub3")
		emptyHubs(o)
		wantError(t, signOn(t, west, "user0", "desktop"), "or been revoked: east")
		o.Heal()
		o.Pass(time.Minute)
		for _, s := range []*admin.SignOns{west, east} {
			wantError(t, signOn(t, s, "user0", "desktop"), "the hubs may have lost that circle")
			wantError(t, signOn(t, s, "user19", "desktop"), "you have a circle already") // Or may have.
		}
		o.Check(signOn(t, west, "newcomer", "laptop"))
		_, err := o.Admin.Staff.EndEnrolments(t.Context(), "user0", "")
		wantIs(t, err, admin.ErrForgotten)
		announce(t, o)
		o.Check(signOn(t, west, "user0", "desktop"))
		wantIs(t, signOn(t, east, "user0", "third"), admin.ErrHasCircle)
	})
}

func TestAnEnrolmentFileMayHaveFoundedACircle(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		s := serveSignOn(t, o, o.Admin)
		o.Circle("ann", "laptop")
		wantIs(t, signOn(t, s, "ann", "desktop"), admin.ErrHasCircle)
		enrol(t, o, "bob", time.Minute)
		wantError(t, signOn(t, s, "bob", "desktop"), "you have been given an enrolment file")
		o.Pass(2 * time.Minute)
		o.Check(signOn(t, s, "bob", "desktop"))
	})
}

func TestARolloutIsListedAsItIsAnswered(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const users = 90
		s := serveSignOn(t, o, adminOn(t, o, "east"))
		errs := make([]error, users)
		var rush sync.WaitGroup
		for i := range users {
			rush.Go(func() { errs[i] = signOn(t, s, fmt.Sprint("user", i), "laptop") })
		}
		rush.Wait()
		o.Check(errors.Join(errs...))
		if listed := must.Get(o.Admin.Staff.Enrolments(t.Context(), "")); len(listed) != users || !listed[0].Started {
			t.Errorf("another admin has %d listed, the first as %+v", len(listed), listed[0])
		}
		must.Get(offboard(t, o, "user89"))
		wantIs(t, signOn(t, s, "user89", "desktop"), admin.ErrBarred)
	})
}

func TestRacingSignOnsUnderTwoNamesFoundOneCircleAtMost(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		servers := []*admin.SignOns{serveSignOn(t, o, adminOn(t, o, "east")), serveSignOn(t, o, adminOn(t, o, "west"))}
		for _, h := range o.Hubs {
			o.Distance("east", h.Host, 30*time.Millisecond)
			o.Distance("west", h.Host, 30*time.Millisecond)
		}
		for lead := range 12 {
			errs := make([]error, 2)
			var race sync.WaitGroup
			for i, s := range servers {
				a := hubtest.NewApplicant(fmt.Sprint("user", lead), "laptop")
				a.User += fmt.Sprint(".", i)
				race.Go(func() {
					time.Sleep(time.Duration(i*lead*25) * time.Millisecond)
					errs[i] = a.SignOn(t.Context(), s)
				})
			}
			if race.Wait(); errs[0] == nil && errs[1] == nil {
				t.Errorf("two circles, %d ms apart", lead*25)
			}
		}
	})
}

func TestOnlyAFreshOfferIsSigned(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		s, ann := serveSignOn(t, o, o.Admin), hubtest.NewApplicant("ann", "laptop")
		signed := must.Get(ann.Sign(s)).Marshal()
		wantIs(t, errOf(s.Found(t.Context(), "bob", ann.Account, ann.Founder, signed)), admin.ErrBadOffer)
		wantIs(t, errOf(s.Found(t.Context(), "ann", ann.Account, hubtest.NewApplicant("ann", "laptop").Founder, signed)), admin.ErrBadOffer)
		wantIs(t, errOf(s.Found(t.Context(), "ann", ann.Account, ann.Founder, must.Get(s.Offer("ann", ann.Founder)).Draft.Marshal())), admin.ErrBadOffer)
		o.Pass(11 * time.Minute)
		wantError(t, errOf(s.Found(t.Context(), "ann", ann.Account, ann.Founder, signed)), "out of date")
		o.Check(ann.SignOn(t.Context(), s))
		o.Evict("ann", "laptop")
		o.Pass(time.Minute)
		wantError(t, ann.SignOn(t.Context(), s), "used already")
	})
}

func TestSignOnHeedsAnotherAdminAtOnce(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		s := serveSignOn(t, o, adminOn(t, o, "east"))
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "Ann", Suspend: true}))
		wantError(t, signOn(t, s, "ann", "laptop"), "ann is suspended")
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "Ann"}))
		for range 3 { // Each is dated a second after the last, and so ahead of the clock.
			must.Get(o.Admin.Staff.EndEnrolments(t.Context(), "ann", ""))
		}
		announce(t, o)
		o.Check(signOn(t, s, "ann", "laptop"))
		wantIs(t, signOn(t, s, "ann", "desktop"), admin.ErrHasCircle)
	})
}

func TestSignOnKnowsAnAccountUnderANewName(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		east, west := serveSignOn(t, o, adminOn(t, o, "east")), serveSignOn(t, o, adminOn(t, o, "west"))
		renamed := func(s *admin.SignOns, user string) error {
			a := hubtest.NewApplicant(user, "desktop")
			a.User += ".new"
			return a.SignOn(t.Context(), s)
		}
		for i := range 20 {
			o.Check(signOn(t, east, fmt.Sprint("user", i), "laptop"))
		}
		wantIs(t, renamed(west, "user19"), admin.ErrHasCircle)
		wantIs(t, renamed(west, "user0"), admin.ErrHasCircle)
		wantIs(t, renamed(east, "user19"), admin.ErrHasCircle)
		evict := func(user string) { o.Evict(user, must.Get(o.Admin.Fleet.Devices(t.Context(), user))[0].ID) }
		evict("user1")
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "user1", Suspend: true}))
		wantError(t, renamed(west, "user1"), "user1 is suspended")
		must.Get(offboard(t, o, "user2"))
		wantError(t, renamed(west, "user2"), "offboarded as user2")

		evict("user3")
		o.Pass(time.Minute)
		namesake := hubtest.NewApplicant("someone else", "laptop")
		namesake.User = "user3"
		o.Check(namesake.SignOn(t.Context(), west))
		o.Check(renamed(west, "user3"))
	})
}

func TestANamesakeIsNotToldToHaveAnothersDevicesEvicted(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		server := serveSignOn(t, o, o.Admin)
		for i := range 20 {
			first, second := fmt.Sprint("İlker", i), fmt.Sprint("ilker", i)
			o.Check(signOn(t, server, first, "laptop"))
			if err := signOn(t, server, second, "desktop"); !strings.Contains(fmt.Sprint(err), "another account has signed on as "+first) {
				t.Errorf("the namesake is told: %v", err)
			}
			if err := signOn(t, server, first, "desktop"); !strings.Contains(fmt.Sprint(err), "already, with laptop") {
				t.Errorf("the same account is told: %v", err)
			}
		}
	})
}
