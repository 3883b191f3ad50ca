package hub

import (
	"fmt"
	"slices"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

func TestACircleThatHasMovedAndComeBackCountsAsMoved(t *testing.T) {
	apart, links := &org.HubList{}, make([]*peerLink, 5)
	for i := range links {
		apart.Hubs, links[i] = append(apart.Hubs, org.Hub{Addr: fmt.Sprint("hub", i), Key: org.Key{byte(i)}}), &peerLink{}
	}
	together := &org.HubList{Hubs: slices.Clone(apart.Hubs)}
	together.Hubs[0].Site, together.Hubs[1].Site = "north", "north"
	var rosters []*roster
	for i, list := range []*org.HubList{apart, together, apart} {
		if rosters = append(rosters, &roster{list: list, links: links, number: i}); i > 0 {
			rosters[i-1].next.Store(rosters[i])
		}
	}
	seen := map[bool]bool{}
	for i := range byte(64) {
		id := circle.ID{i}
		want := !slices.Equal(keysOf(keepers.Of(apart, id)), keysOf(keepers.Of(together, id)))
		pl := rosters[0].place(id).follow(rosters[2], id)
		if seen[want] = true; pl.roster != rosters[2] || pl.movedSince(rosters[0]) != want || pl.movedSince(rosters[2]) {
			t.Errorf("circle %d has had its keepers since roster %d, and has moved: %v", i, pl.since, want)
		}
	}
	if len(seen) < 2 {
		t.Error("all the circles have fared alike")
	}
}
