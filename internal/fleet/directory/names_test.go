package directory_test

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/directory"
	"lockbox/test/hubtest"
)

func (c *company) rename(user, to string) error {
	return c.edit(user, func(p *directory.Person) { p.UserName = to })
}

func (c *company) remove(user string) error { return c.Delete(c.t.Context(), c.ids[user]) }

func TestANamesakeUnlocksNoLeaversDevices(t *testing.T) {
	inCompany(t, 1, "ann bob cy dee", func(c *company) {
		c.Start(must.Get(hubtest.Found("eve", c.Unlisted("eve"))))
		c.Check(errors.Join(c.add("eve"), c.rename("eve", "eve.new"), c.add("never")))
		c.Check(errors.Join(c.remove("ann"), c.remove("dee"), c.remove("never"), c.setActive(false, "cy", "eve")))
		for how, err := range map[string]error{
			"another id":       c.addAs("Ann", "other"),
			"no id":            c.addAs("dee", ""),
			"a rename":         c.rename("bob", "ann"),
			"the old record":   c.edit("cy", func(p *directory.Person) { p.ExternalID, p.Active = "other", true }),
			"an unlisted name": c.addAs("eve", "other"),
		} {
			if !errors.Is(err, directory.ErrTaken) {
				t.Errorf("with %s: %v", how, err)
			}
		}
		c.Check(c.addAs("never", "other"))
		c.expect("ann:waiting cy:waiting dee:waiting eve.new:waiting eve:waiting")
		c.Check(errors.Join(c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "dee"}), c.addAs("dee", "")))
		c.Pass(grace + time.Minute)
		if c.Check(c.addAs("ann", "third")); !c.Admin.Staff.IsOffboarded("ann") || c.Admin.Staff.IsOffboarded("dee") {
			t.Error("the wrong people are offboarded")
		}
	})
}

func TestALostRecordFreesNoName(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		restore := c.backUp()
		c.Circle("ann", "laptop")[0].Stop()
		c.Check(errors.Join(c.add("ann"), c.remove("ann")))
		restore()
		c.expectError(c.addAs("ann", "other"), directory.ErrTaken)
		c.Hubs[0].Stop()
		c.expectError(c.addAs("ann", "other"), directory.ErrUnsure)
	})
}

func TestSomeoneCreatedAgainGetsAllTheirNamesBack(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		c.Check(errors.Join(c.rename("ann", "ann.new"), c.remove("ann"), c.remove("bob")))
		c.restart()
		c.Check(errors.Join(c.addAs("ann.new", "id-ann"), c.addAs("bob.new", "id-bob")))
		c.Pass(2 * grace)
		c.expect("")
		c.Check(c.setActive(false, "bob.new"))
		c.expect("bob.new:waiting bob:waiting")
	})
}

func TestARestoredHomeGoesByTheRegister(t *testing.T) {
	inCompany(t, 1, "ann bob cy dee", func(c *company) {
		c.Check(c.setActive(false, "bob", "cy", "dee"))
		c.Check(c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "dee"}))
		c.Pass(time.Second)
		restore := c.backUp()
		c.Check(errors.Join(c.setActive(false, "ann"), c.setActive(true, "bob", "cy", "dee")))
		restore()
		for _, user := range []string{"ann", "cy"} {
			c.Check(c.edit(user, func(p *directory.Person) { p.DisplayName = "changed" }))
		}
		c.Check(c.setActive(false, "bob", "dee"))
		c.Pass(2 * time.Second)
		c.expect("ann:waiting bob:waiting dee:waiting")
	})
}

func TestARepeatedDeletionIsNotDoneUntilItIsConfirmed(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Hubs[0].Stop()
		c.expectError(c.remove("ann"), directory.ErrUnheard)
		c.expectError(c.remove("ann"), directory.ErrUnheard)
		c.Hubs[0].Start()
		c.Pass(time.Minute)
		c.expectError(c.remove("ann"), directory.ErrUnknown)
	})
}

func TestSignOnElsewhereKnowsOfARename(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(errors.Join(c.rename("ann", "ann.new"), c.add("bob"), c.rename("bob", "bob.new"), c.addAs("bob", "other")))
		c.Pass(5 * time.Second)
		server := must.Get(c.colleague().Staff.SignOns())
		signOn := func(user string) error { return hubtest.NewApplicant(user, "laptop").SignOn(c.t.Context(), server) }
		c.expectError(signOn("ann.new"), admin.ErrHasCircle)
		c.Check(errors.Join(signOn("bob"), signOn("bob.new")))
	})
}

func TestABackupsPendingChangesAreNotReplayed(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		c.Check(c.setActive(false, "bob"))
		c.Hubs[0].Stop()
		c.expectError(errors.Join(c.setActive(false, "ann"), c.setActive(true, "bob")), directory.ErrUnheard)
		restore := c.backUp()
		c.Hubs[0].Start()
		c.Pass(time.Minute)
		c.Check(errors.Join(c.setActive(true, "ann"), c.setActive(false, "bob")))
		restore()
		c.Pass(time.Minute)
		c.expect("bob:waiting")
	})
}
