package rescue

import "testing"

func TestAHelpdeskAloneCannotDestroyALoneUsersFiles(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	laptop := c.devices[0]
	laptop.Save("thesis", "chapter one")
	keeps(laptop, 1)
	laptop.Kill()
	c.desk.Run("admin", "evict", "ada", "laptop", "--yes")
	c.desk.Run("admin", "evict", "ada", "--standby", "--forgo", "--yes")
	c.refuses(c.try(c.machine("early"), unasked), 1, "restore-shares")
	c.says(c.Admin.Try(nil, "admin", "devices", "--no-standby").Stdout, "ada", "no device and no standby")
	c.refuses(c.desk.Try(nil, "admin", "restore-shares"), 1)

	c.says(c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk").Stderr, "ada has no device left")
	for _, hub := range c.Hubs {
		hub.Stop()
		hub.Up()
	}
	c.awaitHubs()
	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")
	fresh.Up()
	fetches(fresh)
	c.says(fresh.Cat("thesis"), "chapter one")
	ready(fresh)
	second := c.Node("second")
	second.Join(fresh)
	c.Admin.Run("admin", "audit", "--out", c.Path("audit.csv"))
	c.Admin.Run("admin", "check-audit", c.Path("audit.csv"))
}
