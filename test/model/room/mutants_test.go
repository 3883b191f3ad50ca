//go:build !race

package room

import (
	"slices"
	"strings"
	"testing"
)

// Each of these breaks the given invariant in the schedule of a seed, or in one that is written out.
var unsound = []struct {
	mutant    mutant
	what      string
	invariant string
	seed      uint64
	steps     []step
}{
	{mutant: "the-removed-count", what: "a removed device counts as a copy", invariant: "1", seed: 20},
	{mutant: "withdraws-anything", what: "a depositor may withdraw any parcel", invariant: "1", seed: 26},
	{mutant: "drafts-are-called-deposited", what: "a draft is called deposited", invariant: "1"},
	{mutant: "left-drafts-yield", what: "a removed device's drafts may give way", invariant: "1", steps: []step{
		{verb: wake}, {verb: rewrite, count: 2, size: quota / 5}, {verb: evict}, {verb: wake, device: desktop}, {verb: save, count: 16, size: quota / 20},
	}},
	{mutant: "newcomers-are-told-labels", what: "a newcomer signs for a parcel on a member's word", invariant: "1", steps: []step{
		{verb: wake}, {verb: save, count: 1, size: 5}, {verb: steal}, {verb: join}, {verb: lie}, {verb: flood},
	}},
	{mutant: "no-room-of-ones-own", what: "small saves share the room of large ones", invariant: "2", seed: 37},
	{mutant: "one-room-for-small-saves", what: "all members share one room for small saves", invariant: "2", seed: 37},
	{mutant: "no-parts", what: "a file goes whole or not at all", invariant: "3", seed: 13},
	{mutant: "parts-at-half-the-quota", what: "only a file of over half the quota goes in parts", invariant: "3", seed: 25},
	{mutant: "no-room-for-a-part", what: "sealed parcels may fill the shared room", invariant: "3", steps: slices.Concat(
		[]step{{verb: wake}, {verb: rewrite, count: 1, size: quota}, {verb: meet, device: spare}},
		slices.Repeat([]step{{verb: edit}, {verb: wake}}, 15),
	)},
	{mutant: "callers-are-equal", what: "all parcels with two copies are worth the same", invariant: "3", seed: 30},
	{mutant: "the-last-caller-takes-all", what: "nothing is kept for a member that has asked", invariant: "3", seed: 52},
	{mutant: "kept-for-all", what: "a parcel stays kept once its asker has it", invariant: "3", seed: 28},
	{mutant: "kept-without-bound", what: "the whole room may be kept for one member", invariant: "3", seed: 635},
	{mutant: "away-after-a-week", what: "no copy goes for a member that has been away a week", invariant: "3", seed: 58},
	{mutant: "newcomers-never-count", what: "only those with a slip count as copies", invariant: "3", seed: 120},
	{mutant: "kept-unasked", what: "a parcel is kept for a member that has not asked", invariant: "4", seed: 1524},
	{mutant: "bases-go-with-the-save", what: "a save lists all that any member lacks of its file", invariant: "4", seed: 191},
	{mutant: "holders-are-not-named", what: "a parcel does not say who else has it", invariant: "5"},
	{mutant: "sends-unasked", what: "a device sends without asking for room", invariant: "5", seed: 119},
	{mutant: "names-expire", what: "headers and small saves expire", invariant: "5"},
	{mutant: "never-away", what: "copies go for a member however long it has been away", invariant: "5", seed: 64},
	{mutant: "a-part-claims-the-file", what: "a part claims its file's content", invariant: "6", seed: 2},
	{mutant: "deletions-pass", what: "a deletion passes earlier saves", invariant: "7", seed: 13},
	{mutant: "nothing-passes", what: "each change follows the one before", invariant: "8", seed: 24},
	{mutant: "parts-never-yield", what: "a part is never dropped", invariant: "9", seed: 16},
}

// Each of these misses the goal of the given figure.
var wasteful = []struct {
	mutant       mutant
	what, figure string
}{
	{"sent-again-unasked", "what has given way is sent again unasked", "light days by two"},
	{"every-save-is-sealed", "there are no drafts", "a deck"},
	{"old-drafts-stay", "no draft is withdrawn", "a deck"},
	{"nothing-is-merged", "small parcels are not merged", "a month away"},
	{"batches-stay", "a full batch keeps its outdated chunks", "a month away"},
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, m := range unsound {
		s := draw(m.seed)
		if m.steps != nil {
			s = schedule{members: one(laptop) | one(desktop) | one(spare), steps: m.steps}
		}
		if failure := s.play(""); failure != "" {
			t.Errorf("%s: its schedule fails with no rule broken: %s", m.mutant, failure)
		} else if failure := s.play(m.mutant); !strings.HasPrefix(failure, m.invariant+":") {
			t.Errorf("if %s, invariant %s should fail, and the failure is %q", m.what, m.invariant, failure)
		} else if testing.Verbose() {
			t.Logf("%s: %s, %v", m.mutant, failure, s.shrink(m.mutant))
		}
	}
	for _, m := range wasteful {
		if found, met := figures[m.figure](m.mutant); met {
			t.Errorf("nothing is lost if %s: %s", m.what, found)
		} else {
			t.Logf("%s: %s", m.mutant, found)
		}
	}
}
