package directory_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/directory"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

const grace = 5 * time.Minute

// A company is an organisation with a server that follows its directory.
type company struct {
	*hubtest.Org
	*directory.Directory
	t       *testing.T
	server  *admin.Admin
	home    string
	options directory.Options
	skew    atomic.Int64 // of the server's calendar
	shutOut atomic.Bool  // the directory has no token
	stop    func()
	ids     map[string]string
}

func inCompany(t *testing.T, hubs int, users string, test func(*company)) {
	hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
		c := &company{Org: o, t: t, server: o.Admin, home: o.Home, ids: map[string]string{}}
		now := func() time.Time { return time.Now().Add(time.Duration(c.skew.Load())) }
		c.options = directory.Options{Grace: grace, PerHour: 2, Log: slog.New(slog.DiscardHandler), Now: now, Admitted: c.admitted}
		c.start()
		defer func() { c.stop() }()
		for user := range strings.FieldsSeq(users) {
			o.Circle(user, user+"-laptop")[0].Stop()
			c.Check(c.add(user))
		}
		test(c)
	})
}

func (c *company) admitted() error {
	if c.shutOut.Load() {
		return errors.New("no token")
	}
	return nil
}

func (c *company) start() {
	d, err := directory.Open(c.home, c.server.Staff, c.options)
	c.Check(err)
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	running.Go(func() { d.Run(ctx) })
	c.Directory, c.stop = d, func() { cancel(); running.Wait() }
}

func (c *company) restart() { c.stop(); c.start() }

func (c *company) add(user string) error { return c.addAs(user, "id-"+strings.ToLower(user)) }

func (c *company) addAs(user, externalID string) error {
	p, err := c.Create(c.t.Context(), func(p *directory.Person) error { p.UserName, p.ExternalID = user, externalID; return nil })
	if err == nil {
		c.ids[user] = p.ID
	}
	return err
}

func (c *company) backUp() (restore func()) {
	dir, backup := filepath.Join(c.home, "directory"), c.t.TempDir()
	c.Check(os.CopyFS(backup, os.DirFS(dir)))
	return func() {
		c.stop()
		c.Check(errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(backup))))
		c.start()
	}
}

func (c *company) edit(user string, edit func(*directory.Person)) error {
	_, err := c.Update(c.t.Context(), c.ids[user], func(p *directory.Person) error { edit(p); return nil })
	return err
}

func (c *company) setActive(active bool, users ...string) (err error) {
	for _, user := range users {
		err = errors.Join(err, c.edit(user, func(p *directory.Person) { p.Active = active }))
	}
	return err
}

func (c *company) colleague() *admin.Admin {
	var file []byte
	c.Check(c.Admin.Colleagues.Appoint(c.t.Context(), "sam", org.Admin, time.Now().AddDate(1, 0, 0), func(f []byte) error { file = f; return nil }))
	cfg := c.Config(c.t.TempDir())
	cfg.Network = c.Host("sam")
	return c.Keep(admin.Accept(cfg, file))
}

func (c *company) listed() []admin.Suspension {
	list, err := c.Admin.Staff.Suspensions(c.t.Context())
	_, err = admin.SplitPartial(err)
	c.Check(err)
	return list
}

// expect compares the suspensions, as "user:state" by name.
func (c *company) expect(want string) {
	c.t.Helper()
	var got []string
	for _, s := range c.listed() {
		got = append(got, s.User+":"+s.State)
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		c.t.Fatalf("the suspended are %q, want %q", got, want)
	}
}

func (c *company) expectError(err, want error) {
	c.t.Helper()
	if !errors.Is(err, want) {
		c.t.Fatalf("got %v, want %v", err, want)
	}
}

func TestTheGraceAndTheCapOutlastRestarts(t *testing.T) {
	inCompany(t, 1, "ann bob cy", func(c *company) {
		c.Check(c.add("never"))
		c.Check(c.setActive(false, "never", "ann", "bob"))
		c.Check(c.Delete(c.t.Context(), c.ids["cy"]))
		if last := c.listed()[3]; last.User != "cy" || (time.Until(last.Due)-grace-time.Hour).Abs() > time.Second {
			c.t.Errorf("the one past the cap is listed as %+v", last)
		}
		c.Pass(grace - 5*time.Second)
		c.restart()
		c.expect("ann:waiting bob:waiting cy:waiting never:waiting")
		c.Pass(2 * time.Minute)
		c.restart()
		c.Pass(55 * time.Minute)
		c.expect("ann:offboarded bob:offboarded cy:waiting never:not-enrolled")
		must.Get(c.Admin.Staff.Enrol("ann"))
		c.Pass(10 * time.Minute)
		c.expect("ann:unplanned bob:offboarded cy:offboarded never:not-enrolled")
		if e := c.Eviction("cy"); e.State == admin.Pending {
			c.t.Errorf("the eviction is %+v", e)
		}
	})
}

func TestTheCapAndItsDatesCoverCirclesWithNoListedEnrolment(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		for _, user := range []string{"ann", "bob", "cy"} {
			c.Start(must.Get(hubtest.Found(user, c.Unlisted(user))))
			c.Check(errors.Join(c.add(user), c.setActive(false, user)))
		}
		c.Pass(grace + 2*time.Minute)
		c.expect("ann:offboarded bob:offboarded cy:due")
		must.Get(c.Admin.Staff.Enrol("cy"))
		c.Pass(time.Minute)
		c.expect("ann:offboarded bob:offboarded cy:waiting")
	})
}

func TestAMistakeIsTakenBack(t *testing.T) {
	inCompany(t, 3, "ann bob cy", func(c *company) {
		c.Check(c.setActive(false, "ann", "bob"))
		c.Check(c.Delete(c.t.Context(), c.ids["cy"]))
		c.Pass(grace - time.Minute)
		c.Check(c.setActive(true, "ann"))
		c.Check(c.colleague().Staff.Rule(c.t.Context(), admin.Ruling{User: "bob"}))
		c.Check(c.setActive(false, "bob")) // It only repeats itself.
		c.Check(c.add("CY"))
		c.expect("")
		c.Check(c.setActive(false, "ann"))
		c.Pass(grace - time.Minute)
		c.expect("ann:waiting")
		if c.Admin.Staff.IsOffboarded("bob") || c.Admin.Staff.IsOffboarded("cy") {
			c.t.Error("someone who was reinstated is offboarded")
		}
		c.Check(c.Delete(c.t.Context(), c.ids["bob"]))
		c.expect("ann:waiting bob:waiting")
	})
}

func TestNeitherTheDateNorAnOutageNorAShorterGraceHastensIt(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(c.setActive(false, "ann"))
		c.skew.Store(int64(1000 * time.Hour))
		c.Pass(time.Minute)
		c.stop()
		c.Pass(2 * grace)
		c.options.Grace = time.Minute
		c.start()
		c.Pass(time.Minute)
		c.skew.Store(0)
		c.restart()
		c.Pass(time.Minute)
		if s := c.listed()[0]; (time.Until(s.Due) - 2*time.Minute).Abs() > 2*time.Second {
			c.t.Fatalf("with two minutes left at %v, the suspension is %+v", time.Now(), s)
		}
		c.Pass(3 * time.Minute)
		c.expect("ann:offboarded")
	})
}

func TestAServerInTheMinorityOffboardsNobody(t *testing.T) {
	inCompany(t, 4, "ann bob", func(c *company) {
		sam := c.colleague()
		c.Check(c.setActive(false, "ann", "bob"))
		for _, near := range []string{"admin", "hub1", "hub2"} {
			c.Cut(near, "sam", "hub3", "hub4")
		}
		c.Check(sam.Staff.Rule(c.t.Context(), admin.Ruling{User: "ann"}))
		c.Pass(grace + time.Minute)
		c.expect("ann:due bob:due")
		c.Hubs[3].Stop()
		c.Heal()
		c.Pass(2 * time.Minute)
		if c.expect("bob:offboarded"); c.Admin.Staff.IsOffboarded("ann") {
			c.t.Error("ann is offboarded")
		}
	})
}

func TestAChangeThatNoHubTakesIsPassedOnAfterARestart(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		c.Check(c.setActive(false, "bob"))
		c.Hubs[0].Stop()
		c.expectError(c.setActive(false, "ann"), directory.ErrUnheard)
		c.expectError(c.setActive(true, "bob"), directory.ErrUnheard)
		c.Pass(2 * grace)
		c.restart()
		c.Hubs[0].Start()
		c.Pass(time.Minute)
		if c.expect("ann:waiting"); c.Admin.Staff.IsOffboarded("bob") {
			c.t.Error("bob is offboarded")
		}
	})
}

func TestARestoredHomeDoesNotCountAnEarlierSuspension(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(c.setActive(false, "ann"))
		c.Pass(grace - time.Minute)
		restore := c.backUp()
		c.Check(c.setActive(true, "ann"))
		c.Check(c.setActive(false, "ann"))
		restore()
		c.Pass(2 * grace)
		c.expect("ann:due")
		c.Check(c.setActive(false, "ann"))
		c.Pass(grace + time.Minute)
		c.expect("ann:offboarded")
	})
}

func TestSomeoneWhoIsRenamedKeepsTheirOldName(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		c.Check(c.edit("ann", func(p *directory.Person) { p.UserName = "ann.new" }))
		c.expectError(c.add("Ann"), directory.ErrTaken)
		c.Check(c.setActive(false, "ann"))
		c.Check(c.edit("bob", func(p *directory.Person) { p.UserName, p.Active = "0123bob", false }))
		c.Check(c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "ann.new"}))
		c.Pass(grace + 2*time.Minute)
		c.expect("0123bob:not-enrolled bob:offboarded")

		leaver := c.ids["bob"]
		c.Check(c.add("bob"))
		c.restart()
		c.Check(c.Delete(c.t.Context(), leaver))
		c.expect("0123bob:not-enrolled")
	})
}

func TestAFloodSharesItsNotices(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		notices := map[org.NoticeID]bool{}
		var flood sync.WaitGroup
		for i := range 228 {
			c.Check(c.add(fmt.Sprint(i)))
		}
		for i := range 228 {
			time.Sleep(time.Millisecond)
			flood.Go(func() {
				if err := c.setActive(false, fmt.Sprint(i)); err != nil || !c.Admin.Staff.IsSuspended(fmt.Sprint(i)) {
					c.t.Errorf("change %d was answered with %v, and is not in force", i, err)
				}
			})
		}
		flood.Wait()
		list := c.listed()
		for _, s := range list {
			notices[c.Admin.Staff.Standing(s.User).Notice.ID] = true
		}
		if len(list) != 228 || len(notices) > 110 {
			c.t.Errorf("%d suspensions took %d notices", len(list), len(notices))
		}
	})
}

func TestALimitedKeyWaitsAndFilesNoRequest(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.server = c.colleague()
		c.restart()
		for i := range org.Admin.PerHour() {
			must.Get(c.server.Staff.Enrol(fmt.Sprint(i)))
			must.Get(c.server.Staff.EndEnrolments(c.t.Context(), fmt.Sprint(i), ""))
		}
		c.Check(c.setActive(false, "ann"))
		c.Pass(2 * grace)
		if c.expect("ann:due"); len(must.Get(c.Admin.Approvals.List(c.t.Context()))) > 0 {
			c.t.Error("a request was filed")
		}
		c.Pass(time.Hour)
		c.expect("ann:offboarded")
	})
}

func TestADamagedOrBusyHomeIsNotFollowed(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		refused := func(why string) {
			if _, err := directory.Open(c.home, c.server.Staff, c.options); err == nil || !strings.Contains(err.Error(), why) {
				c.t.Errorf("opening gives %v, want %q", err, why)
			}
		}
		refused("another")
		c.stop()
		page := filepath.Join(c.home, "directory", "people-00000")
		c.Check(os.WriteFile(page, []byte(strings.Replace(string(must.Get(os.ReadFile(page))), "true", "false", 1)), 0o600))
		refused("damaged")
	})
}

func TestItOutlivesTheLargestSite(t *testing.T) {
	inCompany(t, 5, "", func(c *company) {
		for i, h := range c.Hubs {
			c.Check(c.Admin.Operator.SetSite(c.t.Context(), h.Addr, "aaabc"[i:i+1]))
		}
		c.Pass(10 * time.Second)
		c.Circle("ann", "laptop")[0].Stop()
		for _, h := range c.Hubs[:3] {
			h.Stop()
		}
		c.Check(errors.Join(c.add("ann"), c.setActive(false, "ann")))
		c.Pass(grace + time.Minute)
		c.expect("ann:offboarded")
	})
}
