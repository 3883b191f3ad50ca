package directory_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestAnEarlierRecordThatIsMadeActiveHasItsNamesAgain(t *testing.T) {
	for name, end := range map[string]func(*company) error{
		"deactivated": func(c *company) error { return c.setActive(false, "ann.new", "bob.new") },
		"deleted":     func(c *company) error { return errors.Join(c.remove("ann.new"), c.remove("bob.new")) },
	} {
		t.Run(name, func(t *testing.T) {
			inCompany(t, 1, "ann bob", func(c *company) {
				c.Check(errors.Join(c.rename("bob", "rob"), c.setActive(false, "ann", "bob")))
				c.Check(errors.Join(c.addAs("ann.new", "id-ann"), c.addAs("bob.new", "id-bob"), end(c)))
				c.Check(c.setActive(true, "ann", "bob"))
				c.restart()
				c.Pass(2 * grace)
				staff, both := c.Admin.Staff, []string{"ann", "bob"}
				if slices.ContainsFunc(both, staff.IsSuspended) || slices.ContainsFunc(both, staff.IsOffboarded) {
					t.Error("an active person is locked out")
				}
				if c.Check(c.setActive(false, both...)); !staff.IsSuspended("ann") || !staff.IsSuspended("bob") {
					t.Error("the record no longer speaks for its person")
				}
			})
		})
	}
}

func TestSomeoneWhoOnceLeftIsStillFollowedWhenRenamed(t *testing.T) {
	inCompany(t, 1, "ann", func(c *company) {
		ctx, staff := c.t.Context(), c.Admin.Staff
		c.Check(staff.Offboard(ctx, must.Get(staff.PreviewOffboarding(ctx, "ann"))))
		c.Pass(time.Minute)
		c.Circle("ann", "second-laptop")[0].Stop()
		c.Check(c.rename("ann", "ann.new"))
		if names := staff.OtherNames("ann.new"); !slices.Equal(names, []string{"ann"}) {
			t.Errorf("her other names are %q", names)
		}
	})
}
