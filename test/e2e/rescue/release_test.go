package rescue

import (
	"os"
	"strings"
	"testing"

	"lockbox/internal/front/api"
)

func release031(t *testing.T) string {
	release := os.Getenv("LOCKBOX_031")
	if release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	return release
}

func restartAs(program string, n *node) {
	n.Stop()
	n.Program = program
	n.Up()
}

func TestAMemberOf031HearsOfARescueAndSyncsOnceUpgraded(t *testing.T) {
	release := release031(t)
	c := newCompany(t, 1, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	laptop.Put("thesis", "chapter one")
	laptop.Run("standby", "off", "--yes")
	restartAs(release, desktop)
	laptop.Put("plan", "no standby")
	c.refuses(laptop.Try(nil, "standby", "on"), 1, "desktop may run Lockbox 0.3.1")
	desktop.Stop()
	c.refuses(laptop.Try(nil, "standby", "on"), 1, "desktop may run Lockbox 0.3.1")
	desktop.Program = c.Binary
	desktop.Up()
	laptop.Put("plan", "a standby")
	laptop.Run("standby", "on")

	restartAs(release, desktop)
	c.shows("desktop runs an older Lockbox", func() string { return laptop.Try(nil, "status").Stdout })
	desktop.Save("diary", "on the old release")
	laptop.Kill()
	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")
	fresh.Up()
	fresh.Save("notes", "from the hotel")
	desktop.Await("has heard of the rescue", func(s api.Status) bool { return s.Epoch == fresh.Status().Epoch })

	restartAs(c.Binary, desktop)
	c.Settle(fresh, desktop)
	for path, want := range map[string]string{"thesis": "chapter one", "plan": "a standby", "diary": "on the old release", "notes": "from the hotel"} {
		c.says(fresh.Cat(path), want)
		c.says(desktop.Cat(path), want)
	}
	desktop.Run("verify")
}

func TestAWaitEndsThoughAMemberIsPutBackTo031(t *testing.T) {
	release := release031(t)
	c := newCompany(t, 1, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	laptop.Put("thesis", "chapter one")
	restartAs(release, desktop)
	c.shows("desktop runs an older Lockbox", func() string { return laptop.Try(nil, "status").Stdout })
	c.refuses(laptop.Try(strings.NewReader("a plan"), "put", "-", "plan", "--timeout", "3s"), 3, "saved on this device")

	restartAs(c.Binary, desktop)
	c.Settle(laptop, desktop)
	c.says(desktop.Cat("plan"), "a plan")
}

func TestANewcomerOf031JoinsOnlyWithoutAStandby(t *testing.T) {
	release := release031(t)
	c := newCompany(t, 1, "laptop")
	laptop, old := c.devices[0], c.Node("old")
	old.Program = release
	c.refuses(old.Try(nil, "join", laptop.Invite(), "--name", "old"), 1, "read its log")
	c.has("laptop member")
	laptop.Run("standby", "off", "--yes")
	old.Join(laptop)
	old.Up()
	laptop.Put("thesis", "chapter one")
	c.says(old.Cat("thesis"), "chapter one")
}

func TestAKeeperOf031TakesNoStandbyAndStillPassesLogs(t *testing.T) {
	release := release031(t)
	c := newCompany(t, 3, "laptop", "desktop")
	laptop, desktop := c.devices[0], c.devices[1]
	standby := laptop.Status().Rescue.Standby
	desktop.Stop()
	c.Hubs[0].Kill() // Another keeper must have the laptop's inventory.
	laptop.Save("empty", "")
	laptop.Await("has named it", func(api.Status) bool { r := laptop.Sleep().Rescue; return r.Unlisted == 0 && !r.Inventoried.IsZero() })
	c.Hubs[0].Program = release
	c.Hubs[0].Up()
	c.shows("0.3.1", func() string { return laptop.Try(nil, "standby", "on").Stderr })
	c.says(laptop.Status().Rescue.Standby, standby)
	laptop.Kill()
	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")

	restartAs(release, c.Hubs[1])
	restartAs(release, c.Hubs[2])
	fresh.Up()
	fresh.Deposit("notes", "from the hotel")
	fresh.Stop()
	desktop.Up()
	desktop.Run("sync", "--wait", "deposited")
	c.says(desktop.Cat("notes"), "from the hotel")
	c.refuses(c.try(c.machine("late"), unasked), 1, "0.3.1")
}

func TestARunningDevicePromisesNoRescueOnceTheHubsArePutBack(t *testing.T) {
	release := release031(t)
	c := newCompany(t, 3, "laptop")
	laptop := c.devices[0]
	for _, hub := range c.Hubs {
		restartAs(release, hub)
	}
	laptop.Await("says that a rescue would not work", func(s api.Status) bool { return !s.Rescue.Works })
	for _, hub := range c.Hubs {
		restartAs(c.Binary, hub)
	}
	ready(laptop)
}
