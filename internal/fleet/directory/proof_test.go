package directory_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/directory"
)

func (c *company) offboard(user string) {
	c.Check(c.Admin.Staff.Offboard(c.t.Context(), must.Get(c.Admin.Staff.PreviewOffboarding(c.t.Context(), user))))
}

func TestAReinstatementOutlastsAnUnconfirmedSuspension(t *testing.T) {
	for name, restart := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			inCompany(t, 1, "ann bob", func(c *company) {
				c.Check(c.rename("ann", "ann.new"))
				c.Hubs[0].Stop()
				c.expectError(c.setActive(false, "ann", "bob"), directory.ErrUnheard)
				if restart {
					c.stop()
				}
				c.expectError(c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "ann.new"}, admin.Ruling{User: "bob"}), admin.ErrFewHubs)
				if restart {
					c.start()
				}
				c.expectError(c.remove("bob"), directory.ErrUnheard)
				c.Hubs[0].Start()
				c.Pass(3 * grace)
				c.expect("bob:offboarded")
			})
		})
	}
}

func TestAReinstatementThatTheHomeHadLostUndoesNoLaterSuspension(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		stale := c.colleague()
		c.Check(errors.Join(c.setActive(false, "ann"), c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "ann"}), c.setActive(true, "ann")))
		c.Check(errors.Join(c.setActive(false, "ann"), c.Admin.Staff.Rule(c.t.Context(), admin.Ruling{User: "ann"})))
		c.Hubs[0].Stop()
		c.server = stale
		c.restart()
		c.expectError(c.remove("ann"), directory.ErrUnheard)
		c.Hubs[0].Start()
		c.Pass(2 * time.Minute)
		c.expect("ann:waiting")
	})
}

func TestWhoeverIsEnrolledAfterALeaverIsNotOffboarded(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		c.offboard("bob")
		c.Check(errors.Join(c.add("never"), c.setActive(false, "ann", "bob", "never")))
		c.stop()
		c.offboard("ann")
		c.Circle("ann", "new")[0].Stop()
		c.Circle("bob", "new")[0].Stop()
		c.Pass(time.Second)
		c.Circle("never", "new")[0].Stop()
		c.start()
		c.Pass(2 * grace)
		c.expect("ann:unplanned bob:unplanned never:unplanned")
	})
}

func TestALeaverWhoIsSentAgainTakesNoLaterEnrolmentAlong(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		restore := c.backUp()
		c.Check(c.setActive(false, "ann"))
		c.Pass(2 * grace)
		c.Circle("ann", "new")[0].Stop()
		restore()
		c.Check(c.setActive(false, "ann"))
		c.Pass(2 * grace)
		c.expect("ann:unplanned")
	})
}

func TestSomeoneWhoLeavesASecondTimeIsOffboardedAgain(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(c.setActive(false, "ann"))
		c.Pass(2 * grace)
		c.Circle("ann", "new")[0].Stop()
		c.Check(errors.Join(c.setActive(true, "ann"), c.setActive(false, "ann")))
		c.Pass(2 * grace)
		c.expect("ann:offboarded")
	})
}

func TestTheGraceStandsStillWhileTheHubsAreOut(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(c.remove("ann"))
		c.Hubs[0].Stop()
		c.restart()
		c.expectError(c.add("ann"), directory.ErrUnsure)
		c.Pass(2 * grace)
		c.Hubs[0].Start()
		c.Pass(grace / 2)
		c.expect("ann:waiting")
		c.Pass(grace)
		c.expect("ann:offboarded")
	})
}

func TestTheGraceStandsStillWhileTheDirectoryHasNoToken(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		c.Check(c.remove("ann"))
		c.shutOut.Store(true)
		c.Pass(2 * grace)
		c.shutOut.Store(false)
		c.Pass(grace / 2)
		c.expect("ann:waiting")
		c.Pass(grace)
		c.expect("ann:offboarded")
	})
}

func TestNobodyIsOffboardedUntilEveryAdminHasRefilledAnEmptiedHub(t *testing.T) {
	inCompany(t, 1, "ann bob", func(c *company) {
		sam := c.colleague()
		c.Check(c.setActive(false, "ann", "bob"))
		c.Cut("admin", "hub1")
		must.Get(sam.Staff.Suspensions(c.t.Context()))
		c.Check(sam.Staff.Rule(c.t.Context(), admin.Ruling{User: "ann"}))
		c.Pass(2 * time.Second)
		c.Hubs[0].Stop()
		c.Hubs[0].Empty()
		c.Heal()
		c.Cut("sam", "hub1")
		c.Hubs[0].Start()
		if c.Pass(3 * grace); c.Admin.Staff.IsOffboarded("ann") {
			t.Fatal("she is offboarded, though she was reinstated")
		}
		c.Heal()
		sam.Attend()
		c.Pass(grace)
		c.expect("bob:offboarded")
	})
}

func TestARestoredHomeHearsOfNamesThatHaveChangedHands(t *testing.T) {
	for name, hubIsOut := range map[string]bool{"with the hub": false, "without it": true} {
		t.Run(name, func(t *testing.T) {
			inCompany(t, 1, "", func(c *company) {
				c.Check(c.addAs("smith", "ann"))
				restore, ann := c.backUp(), c.ids["smith"]
				c.Check(errors.Join(c.rename("smith", "ann.smith"), c.addAs("smith", "adam")))
				c.Circle("ann.smith", "anns")[0].Stop()
				c.Circle("smith", "adams")[0].Stop()
				c.ids["ann"] = ann
				if hubIsOut {
					c.Hubs[0].Stop()
					restore()
					c.expectError(c.setActive(false, "ann"), directory.ErrUnheard)
					c.Hubs[0].Start()
				} else {
					restore()
					c.Check(c.setActive(false, "ann"))
				}
				c.Pass(3 * grace)
				c.expect("ann.smith:offboarded")
				c.restart()
				c.Check(errors.Join(c.addAs("smith", "adam"), c.setActive(false, "smith")))
				c.expect("ann.smith:offboarded smith:waiting")
			})
		})
	}
}

func TestARestoredRecordWithNoNameLeftSuspendsNobody(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		c.Check(c.addAs("smith", "ann"))
		restore, ann := c.backUp(), c.ids["smith"]
		c.Check(c.edit("smith", func(p *directory.Person) { p.UserName, p.ExternalID = "ann.smith", "ann-2" }))
		c.Check(c.addAs("smith", "adam"))
		c.Circle("smith", "adams")[0].Stop()
		restore()
		c.expectError(c.Delete(c.t.Context(), ann), directory.ErrLost)
		c.expect("")
	})
}

func TestARenameDoesNotMakeASuspensionRecent(t *testing.T) {
	inCompany(t, 1, "ann lee", func(c *company) {
		c.Check(c.setActive(false, "lee"))
		c.Pass(time.Minute)
		since := time.Now()
		c.Check(errors.Join(c.rename("lee", "0123lee"), c.setActive(false, "ann")))
		recent := c.Admin.Staff.SuspendedSince(c.listed(), since)
		if !slices.EqualFunc(recent, []string{"ann"}, func(s admin.Suspension, user string) bool { return s.User == user }) {
			t.Errorf("the recent ones are %+v", recent)
		}
	})
}

func TestAListEnrolsNoLeaverUnderALaterName(t *testing.T) {
	inCompany(t, 1, "lee", func(c *company) {
		c.Check(errors.Join(c.rename("lee", "kim"), c.setActive(false, "lee"), c.add("new"), c.setActive(false, "new")))
		c.Pass(2 * grace)
		rows := must.Get(c.Admin.Staff.EnrolAll(c.t.Context(), strings.NewReader("user\nkim\nnew\n"), t.TempDir(), time.Hour, false))
		if rows[0].Result != admin.Bad || rows[1].Result != admin.Done || len(rows[1].Warnings) != 1 {
			t.Errorf("the rows are %+v", rows)
		}
	})
}
