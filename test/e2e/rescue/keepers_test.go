package rescue

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
)

// empty starts a hub, which has been killed, in a new home.
func (c *company) empty(hub *node) {
	c.check(os.RemoveAll(hub.Home))
	hub.Up()
}

func (c *company) awaitHubs() {
	c.Eventually("the hubs are ready", func() error {
		var hubs []admin.HubHealth
		r := c.Admin.Try(nil, "admin", "hubs", "--json")
		if json.Unmarshal([]byte(r.Stdout), &hubs) != nil || r.Status != 0 || slices.ContainsFunc(hubs, func(h admin.HubHealth) bool { return h.State != "ready" }) {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
}

func TestAKeeperOf031IsGivenNoPieceUntilItIsUpgraded(t *testing.T) {
	release := os.Getenv("LOCKBOX_031")
	if release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	c := newCompany(t, 3, "laptop")
	laptop, old := c.devices[0], c.Hubs[2] // Rescues begin at that one.
	old.Kill()
	laptop.Save("thesis", "chapter one")
	keeps(laptop, 1)
	laptop.Kill()
	old.Program = release
	old.Up() // It is put back with its disk, which has a piece.
	c.Org.Circle("bob", "tablet")[0].Kill()
	old.Kill()
	c.empty(old)
	c.awaitHubs()

	fresh := c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")
	c.has("fresh member, laptop evicted")
	fresh.Up()
	fetches(fresh)
	c.says(fresh.Cat("thesis"), "chapter one")
	c.refuses(fresh.Try(nil, "standby", "on"), 1, old.Addr, "upgrade")
	fresh.Kill()
	c.Admin.Run("admin", "restore-shares", "--without", "desk")
	if files, _ := filepath.Glob(filepath.Join(old.Home, "s[ht]a*", "*", "*")); files != nil {
		t.Fatalf("the old hub has %q", files)
	}

	old.Kill()
	old.Program = c.Binary
	old.Up()
	c.awaitHubs()
	c.Hubs[0].Kill()
	c.Rescue("second", "ada", c.phrase, "--before", "laptop=now", "--before", "fresh=now")
}

func TestAMemberAndTheRootKeyBringAStandbyBackAfterEveryHubsDiskIsLost(t *testing.T) {
	c := newCompany(t, 3, "laptop")
	laptop := c.devices[0]
	c.Eventually("the ticket is kept", func() error { _, err := os.Stat(filepath.Join(laptop.Home, "standby-tickets")); return err })
	laptop.Stop()
	for _, hub := range c.Hubs {
		hub.Kill()
	}
	for _, hub := range c.Hubs {
		c.empty(hub)
	}
	laptop.Up()
	laptop.Await("has given the policy back, and knows that the share is lost", func(s api.Status) bool {
		return s.Rescue != nil && s.Rescue.Allowed && !s.Rescue.Works
	})
	c.shows("Restored the shares of 1", func() string { return c.Admin.Try(nil, "admin", "restore-shares", "--without", "desk").Stdout })
	c.Eventually("every keeper has its piece", func() error { return c.Admin.Machine.Run("admin", "restore-shares", "--without", "desk") })
	ready(laptop)
	laptop.Kill()
	c.Rescue("fresh", "ada", c.phrase, "--before", "laptop=now")
	c.has("fresh member, laptop evicted")
}
