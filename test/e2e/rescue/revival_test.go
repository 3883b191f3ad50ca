package rescue

import (
	"os"
	"testing"
)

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

func TestNoOrderOfAHelpdesksEvictionsDestroysTheFiles(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	revivesOnAnAdminsWord(c, c.desk)
}

func TestAnAdminWhoWasNotWarnedHasGivenNoFilesUp(t *testing.T) {
	c := newCompany(t, 3, "laptop", "desktop")
	revivesOnAnAdminsWord(c, c.Admin)
}

func revivesOnAnAdminsWord(c *company, evictor *node) {
	laptop := c.devices[0]
	laptop.Save("thesis", "chapter one")
	keeps(laptop, 1)
	laptop.Kill()
	c.devices[1].Kill()
	for _, what := range []string{"laptop", "--standby", "desktop"} {
		evictor.Run("admin", "evict", "ada", what, "--yes")
	}
	c.says(c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk").Stderr, "--revive")
	c.refuses(c.try(c.machine("early"), unasked), 1, "restore-shares")

	c.Hubs[2].Stop()
	c.refuses(c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk", "--revive", "ada"), 1, "start the hub")
	c.Hubs[2].Up()
	c.awaitHubs()
	c.says(c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk", "--revive", "ada").Stderr, "It is back")
	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now", "--before", "desktop=now")
	fresh.Up()
	fetches(fresh)
	c.says(fresh.Cat("thesis"), "chapter one")
}

func TestAnEarlierReleaseIsNotLetActOnPartOfARevivedCircle(t *testing.T) {
	release := os.Getenv("LOCKBOX_031")
	if release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	c := newCompany(t, 3, "laptop")
	c.Org.Circle("bob", "tablet")
	c.devices[0].Kill()
	c.desk.Run("admin", "evict", "ada", "laptop", "--yes")
	c.desk.Run("admin", "evict", "ada", "--standby", "--forgo", "--yes")
	c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk")
	c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")
	for _, hub := range c.Hubs { // Each then has the revival, whichever answers.
		hub.Stop()
		hub.Up()
	}
	c.awaitHubs()

	old := c.Node("old")
	old.Program = release
	c.Admin.Run("admin", "add", "old", "--out", c.Path("old.key"))
	old.Run("admin", "accept", c.Path("old.key"))
	c.refuses(old.Try(nil, "admin", "offboard", "ada", "--yes"), 1, "upgrade Lockbox")
	old.Run("admin", "offboard", "bob", "--yes")
}

func TestARoutineRunUndoesNoEvictionThatStoppedAnApprovedMachine(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	c.devices[0].Kill()
	c.desk.Run("admin", "evict", "ada", "laptop", "--yes")
	other := c.machine("other")
	c.refuses(c.try(other, c.approve, "--before", "nosuch=now"), 2, "nothing has changed")
	c.desk.Run("admin", "evict", "ada", "--standby", "--forgo", "--yes")
	c.says(c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk").Stderr, "NOT back")
	c.refuses(c.try(other, unasked, "--before", "laptop=now"), 1, "no standby")
}
