package locking

import (
	"os"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/keepers"
	"lockbox/test/proctest"
)

func lastRelease(t *testing.T) string {
	program := os.Getenv("LOCKBOX_FORMAT3")
	if program == "" {
		t.Skip("only with release 0.2.1 in LOCKBOX_FORMAT3")
	}
	t.Parallel()
	return program
}

// crowdKeepers puts all the hubs that 0.2.1 takes for the keepers in one site, and returns them.
func (o *office) crowdKeepers() (site []*node) {
	list, err := admin.ReadHubs(o.Admin.Home)
	must(o.t, err)
	for _, keeper := range keepers.Of(list, o.home.Circle) {
		o.Admin.Run("admin", "hubs", "site", keeper.Addr, "eu-west")
		site = append(site, o.Hubs[slices.IndexFunc(o.Hubs, func(n *node) bool { return n.Addr == keeper.Addr })])
	}
	return site
}

func TestDevicesThatKnowNoSitesFollowThePolicyAndAreEvicted(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	o := &office{World: w, Org: w.Org(5), t: t}
	w.Binary = released
	o.hire()

	site := o.crowdKeepers()
	if listed := o.Admin.Run("admin", "hubs"); strings.Count(listed, "eu-west") != len(site) {
		t.Errorf("the hubs are listed as %s", listed)
	}
	o.policy("hub", o.laptop, o.desktop)
	o.awaitPieces(5)
	o.awaitSeal(admin.Sealed)

	thief := o.steal()
	o.stop(site...)
	o.unlocks(o.laptop)
	o.evict()
	o.desktop.Await("has heard of the eviction", func(s api.Status) bool { return len(s.Members) == 1 })
	o.start(site...)
	o.opensNothing(thief)
	o.awaitPieces(0)
}
