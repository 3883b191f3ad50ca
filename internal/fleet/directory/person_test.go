package directory_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/directory"
	"lockbox/test/hubtest"
)

func TestALeaverDoesNotTakeAlongWhoeverHasHerUnusedName(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Check(errors.Join(c.add("smith"), c.rename("smith", "jones")))
		c.restart()
		c.Circle("smith", "newcomers-laptop")[0].Stop()
		c.Check(hubtest.NewApplicant("jones", "laptop").SignOn(c.t.Context(), must.Get(c.colleague().Staff.SignOns())))
		c.ids["jones"] = c.ids["smith"]
		c.Check(errors.Join(c.addAs("smith", "newcomer"), c.setActive(false, "jones")))
		c.expect("jones:waiting")
		if c.Pass(2 * grace); c.Admin.Staff.IsOffboarded("smith") || !c.Admin.Staff.IsOffboarded("jones") {
			t.Error("the wrong people are offboarded")
		}
	})
}

func TestAFreedNameThatNobodyHasClaimedIsSuspendedAndNotOffboarded(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Check(errors.Join(c.add("smith"), c.rename("smith", "jones")))
		c.Circle("smith", "hers-or-a-newcomers")[0].Stop()
		c.Circle("jones", "hers")[0].Stop()
		c.Check(c.setActive(false, "smith"))
		c.Pass(2 * grace)
		c.expect("jones:offboarded smith:unplanned")
		c.expectError(c.addAs("smith", "newcomer"), directory.ErrTaken)
		c.Check(errors.Join(c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "smith"}), c.addAs("smith", "newcomer")))
		c.Pass(time.Minute)
		c.expect("jones:offboarded")
	})
}

func TestAFormerNameIsKeptUntilTheHubsSayThatItIsUnused(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Start(must.Get(hubtest.Found("eve", c.Unlisted("eve"))))
		c.Check(errors.Join(c.add("eve"), c.add("smith")))
		c.Hubs[0].Stop()
		c.Check(errors.Join(c.rename("eve", "eve.new"), c.rename("smith", "jones")))
		c.Hubs[0].Start()
		c.Pass(time.Minute)
		c.Check(errors.Join(c.setActive(true, "eve", "smith"), c.setActive(false, "eve", "smith")))
		c.expect("eve.new:waiting eve:waiting jones:waiting smith:not-enrolled")
	})
}

func TestSomeoneDeactivatedAndCreatedAgainIsTheSamePerson(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(errors.Join(c.setActive(false, "ann"), c.addAs("ann.new", "id-ann")))
		c.restart()
		c.expectError(c.setActive(true, "ann"), directory.ErrTaken)
		c.Check(errors.Join(c.setActive(false, "ann"), c.remove("ann"))) // The earlier record no longer speaks for her.
		c.Pass(2 * grace)
		c.expect("")
		c.Check(c.setActive(false, "ann.new"))
		c.expect("ann.new:waiting ann:waiting")
	})
}

func TestAnActivePersonGetsNoSecondRecord(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		c.expectError(c.addAs("ann.new", "id-ann"), directory.ErrTaken)
		c.expectError(c.edit("bob", func(p *directory.Person) { p.ExternalID = "id-ann" }), directory.ErrTaken)
	})
}

func TestFormerNamesOutlastTheServersFiles(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		lose := c.backUp()
		c.Circle("ann", "laptop")[0].Stop()
		c.Check(errors.Join(c.add("ann"), c.rename("ann", "ann.new")))
		lose()
		c.Check(c.addAs("ann.new", "id-ann"))
		c.Check(c.setActive(false, "ann.new"))
		c.expect("ann.new:waiting ann:waiting")
	})
}

func TestOffboardingOneNameTellsOfTheOther(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		ctx, staff := c.t.Context(), c.Admin.Staff
		c.Check(c.rename("ann", "ann.new"))
		if _, err := staff.PreviewOffboarding(ctx, "ann.new"); !strings.Contains(fmt.Sprint(err), "also as ann,") {
			t.Errorf("with no enrolment under the new name: %v", err)
		}
		must.Get(staff.Enrol("ann.new"))
		c.expectError(staff.Offboard(ctx, must.Get(staff.PreviewOffboarding(ctx, "ann.new"))), admin.ErrOtherName)
		c.Check(staff.Offboard(ctx, must.Get(staff.PreviewOffboarding(ctx, "ann"))))
	})
}

func TestTheGraceStandsStillWhileNoChangeCanBeSaved(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		dir := filepath.Join(c.home, "directory")
		c.Check(errors.Join(c.setActive(false, "ann"), os.Rename(dir, dir+".away")))
		if c.setActive(true, "ann") == nil {
			t.Error("the change is saved")
		}
		c.Pass(2 * grace)
		c.Check(os.Rename(dir+".away", dir))
		if c.Pass(grace / 2); c.Admin.Staff.IsOffboarded("ann") {
			t.Error("she is offboarded before the directory can try again")
		}
		c.Pass(grace)
		c.expect("ann:offboarded")
	})
}

func TestANameThatWasGivenUpWhileInactiveIsFreed(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Check(errors.Join(c.add("smith"), c.setActive(false, "smith"), c.rename("smith", "jones"), c.setActive(true, "smith")))
		c.Circle("smith", "newcomers-laptop")[0].Stop()
		c.Check(c.setActive(false, "smith"))
		if c.Pass(2 * grace); c.Admin.Staff.IsOffboarded("smith") {
			t.Error("the newcomer is offboarded")
		}
	})
}

func TestAFormerNameThatAnAdminHasOffboardedIsFreed(t *testing.T) {
	inCompany(t, 1, "lee", func(c *company) {
		c.Check(c.rename("lee", "park"))
		c.Check(c.Admin.Staff.Offboard(c.t.Context(), must.Get(c.Admin.Staff.PreviewOffboarding(c.t.Context(), "lee"))))
		c.Pass(time.Minute)
		c.Circle("lee", "newcomers-laptop")[0].Stop()
		c.Check(c.setActive(false, "lee"))
		if c.Pass(2 * grace); c.Admin.Staff.IsOffboarded("lee") {
			t.Error("the newcomer is offboarded")
		}
	})
}

func TestALeaverIsKnownAgainAfterTheServersFilesAreLost(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		lose := c.backUp()
		c.Circle("ann", "laptop")[0].Stop()
		c.Check(errors.Join(c.add("ann"), c.setActive(false, "ann")))
		lose()
		c.expectError(c.addAs("ann", "namesake"), directory.ErrTaken)
		_, err := c.Create(c.t.Context(), func(p *directory.Person) error {
			p.UserName, p.ExternalID, p.Active = "ann", "id-ann", false
			return nil
		})
		c.Check(err)
		c.expect("ann:waiting")
		c.Pass(2 * grace)
		c.expect("ann:offboarded")
	})
}

func TestALeaverWhoIsSentAgainDoesNotTakeBackANameThatHasChangedHands(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		lose := c.backUp()
		c.Check(errors.Join(c.add("ann"), c.setActive(false, "ann")))
		lose()
		c.Check(c.addAs("ann", "namesake"))
		c.Circle("ann", "namesakes-laptop")[0].Stop()
		lose()
		c.Check(c.addAs("ann.old", "id-ann"))
		c.Check(c.setActive(false, "ann.old"))
		c.expect("ann.old:waiting")
	})
}

func TestTheUnusedFormerNamesOfAnOldRecordAreFreedAtTheStart(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Circle("lee", "laptop")[0].Stop()
		c.stop()
		c.Check(directory.WritePageOf030(c.home, [2]string{"smith", "jones"}, [2]string{"lee", "park"}))
		c.start()
		c.Pass(time.Minute)
		c.Circle("smith", "newcomers-laptop")[0].Stop()
		c.ids["jones"], c.ids["park"] = "jones", "park"
		c.Check(c.setActive(false, "jones", "park"))
		if c.Pass(2 * grace); c.Admin.Staff.IsOffboarded("smith") || !c.Admin.Staff.IsOffboarded("lee") {
			t.Error("the wrong people are offboarded")
		}
	})
}

func TestOffboardingTellsOfAnotherNameAndOfAbsentHubs(t *testing.T) {
	inCompany(t, 3, "ann", func(c *company) {
		ctx, staff := c.t.Context(), c.Admin.Staff
		c.Check(c.rename("ann", "ann.new"))
		c.Circle("ann.new", "tablet")[0].Stop()
		c.Hubs[0].Stop()
		c.Hubs[1].Stop()
		err := staff.Offboard(ctx, must.Get(staff.PreviewOffboarding(ctx, "ann.new")))
		if c.expectError(err, admin.ErrOtherName); admin.IsWaiting(err) || !strings.Contains(err.Error(), "not yet on two hubs") {
			t.Errorf("got %v", err)
		}
	})
}

func TestReinstatingCoversAFreedNameUntilItIsSomeoneElses(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Check(errors.Join(c.add("smith"), c.rename("smith", "brown"), c.rename("smith", "jones"), c.setActive(false, "smith")))
		c.Check(errors.Join(c.addAs("brown", "newcomer"), c.setActive(false, "brown")))
		c.restart()
		c.Pass(time.Minute)
		sam := c.colleague().Staff
		must.Get(sam.Suspensions(c.t.Context()))
		if !sam.ReinstatedWith("Jones")("smith") || sam.ReinstatedWith("jones")("brown") || sam.ReinstatedWith("smith")("jones") || sam.OtherNames("smith") != nil {
			t.Error("the names are mixed up")
		}
	})
}

func TestDeletingSomeoneWhomTheHomeHasLostIsNoSuccess(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(c.remove("ann"))
		restore := c.backUp()
		c.Check(c.add("bob"))
		restore()
		c.expectError(c.remove("bob"), directory.ErrLost)
		c.expectError(c.setActive(false, "bob"), directory.ErrLost)
		c.expectError(c.setActive(true, "bob"), directory.ErrUnknown)
		if errors.Is(c.setActive(false, "bob"), directory.ErrUnknown) {
			c.t.Error("a deactivation is answered as if there were nobody")
		}
		c.expectError(c.remove("ann"), directory.ErrUnknown)
		c.expectError(c.Delete(c.t.Context(), "bob"), directory.ErrUnknown)
	})
}
