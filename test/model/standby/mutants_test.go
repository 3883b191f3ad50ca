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
	{access, "approval-outlives-an-eviction", "2", access.draw(16)},
	{access, "sign-on-approves", "2", access.draw(1)},
	{access, "one-standby-is-evicted", "3", []step{{verb: "find"}, {verb: "dupe"}, {verb: "forge", c: 3}, {verb: "forge", b: 3, c: 3}, {verb: "phrase", b: 1}}},
	{access, "a-keeper-asks-no-other", "4", access.draw(27)},
	{access, "no-member-ends-the-circle", "5", access.draw(3)},
	{access, "a-rescue-replaces-the-standby", "6", access.draw(16)},
	{access, "suspension-is-ignored", "7", access.draw(15)},
	{access, "who-has-left-is-not-evicted", "7", access.draw(1061)},
	{access, "offboarding-evicts-only-members", "7", access.draw(0)},
	{access, "any-standby-admits", "6", access.draw(204693)},
	{access, "a-member-needs-no-approval", "2", access.draw(1)},
	{access, "a-standby-outlives-its-thief", "3", access.draw(225)},
	{access, "a-standby-outlives-its-phrase", "8", access.draw(3)},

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
	{inventories, "beliefs-never-end", "7", inventories.draw(1)},
	{inventories, "marks-are-passed-on", "8", inventories.draw(1)},
	{inventories, "a-part-of-a-unit-takes-changes", "9", inventories.draw(113)},
	{inventories, "names-release-the-content", "10", inventories.draw(1142)},
	{inventories, "one-time-for-all", "4", inventories.draw(63)},
	{inventories, "receipts-count", "1", inventories.draw(62)},
	{inventories, "a-restored-device-goes-on", "3", []step{{verb: "save", b: 1}, {verb: "save", b: 1}, {verb: "invite"}, {verb: "restore", a: 7}, {"rescue", 1, 1, 1}}},

	{trips, "a-checkpoint-is-installed-at-once", "11", trips.draw(37)},
	{trips, "a-checkpoint-is-never-taken-back", "8", trips.draw(44)},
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
