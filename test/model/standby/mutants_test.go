//go:build !race

package standby

import (
	"strings"
	"testing"
)

// Each of these breaks the given invariant of a world.
var unsound = []struct {
	world     world
	mutant    mutant
	invariant string
	steps     []step
}{
	{access, "the-phrase-signs-once", "1", access.draw(1)},
	{access, "the-share-is-stored", "1", access.draw(1)},
	{access, "approval-outlives-an-eviction", "2", access.draw(11)},
	{access, "sign-on-approves", "2", access.draw(3)},
	{access, "one-standby-is-evicted", "3", access.draw(1724)},
	{access, "a-keeper-asks-no-other", "4", access.draw(37)},
	{access, "no-member-ends-the-circle", "5", access.draw(0)},
	{access, "a-rescue-replaces-the-standby", "6", access.draw(66)},
	{access, "suspension-is-ignored", "7", access.draw(8)},
	{access, "who-has-left-is-not-evicted", "7", []step{{verb: "steal"}, {verb: "forge", b: 1}, {verb: "find"}, {verb: "forge", c: 7}, {verb: "offboard"}}},
	{access, "offboarding-evicts-only-members", "7", access.draw(0)},

	{inventories, "marks-are-not-believed", "1", inventories.draw(8)},
	{inventories, "anyones-replaces", "1", inventories.draw(218)},
	{inventories, "replaced-at-once", "1", inventories.draw(62)},
	{inventories, "the-removed-replace", "1", inventories.draw(650)},
	{inventories, "the-unfilled-complete", "1", inventories.draw(1167)},
	{inventories, "a-restored-device-begins-afresh", "1", inventories.draw(27)},
	{inventories, "additions-wait-for-the-fresh-one", "1", inventories.draw(58)},
	{inventories, "only-current-versions", "1", inventories.draw(783)},
	{inventories, "only-the-change-is-kept", "2", inventories.draw(70)},
	{inventories, "a-part-is-taken", "3", inventories.draw(10)},
	{inventories, "no-time-is-asked", "4", inventories.draw(23)},
	{inventories, "no-reserve", "5", inventories.draw(29)},
	{inventories, "the-removed-take-room", "5", inventories.draw(23)},
	{inventories, "marks-stay-with-the-rescued", "7", inventories.draw(1)},
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, m := range unsound {
		if sound := m.world.play("", m.steps); sound.failure != "" {
			t.Errorf("%s: its schedule fails with no rule broken: %v", m.mutant, sound)
		} else if failure := m.world.play(m.mutant, m.steps).failure; !strings.HasPrefix(failure, m.invariant+":") {
			t.Errorf("%s: invariant %s should fail, and the failure is %q", m.mutant, m.invariant, failure)
		} else if testing.Verbose() {
			t.Logf("%s: %v", m.mutant, m.world.shrink(m.mutant, m.steps))
		}
	}
}
