package directory_test

import (
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/directory"
)

func TestARestoredHomeSuspendsThoseWhoWereAddedSince(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		restore := c.backUp()
		for _, user := range []string{"ann", "bob", "cy"} {
			c.Check(c.add(user))
			c.Circle(user, user+"-laptop")[0].Stop()
		}
		restore()
		if ann := must.Get(c.Get(c.t.Context(), c.ids["ann"])); ann.UserName != "ann" || !ann.Active || len(c.WithUserName("ann")) != 1 {
			c.t.Errorf("a look-up gives %+v", ann)
		}
		c.Check(c.setActive(false, "bob"))
		c.Check(c.remove("cy"))
		for user, want := range map[string]bool{"ann": false, "bob": true, "cy": true} {
			if c.Admin.Staff.IsSuspended(user) != want {
				c.t.Errorf("%s is suspended: %v", user, !want)
			}
		}
	})
}

func TestALostIDSuspendsNoNamesake(t *testing.T) {
	inCompany(t, 1, "", func(c *company) {
		restore := c.backUp()
		c.Check(c.addAs("ann", ""))
		first := c.ids["ann"]
		c.Check(c.remove("ann"))
		c.Check(c.addAs("ann", ""))
		c.Circle("ann", "laptop")[0].Stop()
		restore()
		c.expectError(c.Delete(c.t.Context(), first), directory.ErrLost)
		c.expect("")
	})
}
