package hub

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

func TestAFewHubsPromisesCoverEveryCircle(t *testing.T) {
	for _, test := range []struct {
		sites []int // hubs in each; this one is in the first
		asked int
	}{{[]int{30, 30, 20}, 20}, {[]int{3, 3, 2}, 5}, {[]int{5, 4, 9, 1}, 5}, {[]int{6, 6}, 11}} {
		ro := &roster{list: &org.HubList{}}
		for site, hubs := range test.sites {
			for range hubs {
				hub := org.Hub{Addr: fmt.Sprint("hub", len(ro.links)), Key: org.Key{byte(len(ro.links))}, Site: fmt.Sprint(site)}
				ro.list.Hubs, ro.links = append(ro.list.Hubs, hub), append(ro.links, &peerLink{hub: hub})
			}
		}
		ro.links[0] = nil
		ro.usual, ro.reserve = ro.promisers()
		for _, l := range ro.usual {
			l.relied.Store(&reliance{asked: time.Now().Add(time.Hour), roster: ro})
		}
		covered := func(lost *peerLink) (asked int) {
			links := slices.DeleteFunc(slices.Collect(ro.others), func(l *peerLink) bool { return l == lost || !ro.needsPromise(l) })
			for i := range 2000 {
				if pl := ro.place(circle.ID{byte(i), byte(i >> 8)}); pl.keeps(nil) && !slices.ContainsFunc(links, pl.keeps) {
					t.Fatalf("with sites of %v hubs, no keeper of circle %d is asked", test.sites, i)
				}
			}
			return len(links)
		}
		if asked := covered(nil); asked != test.asked {
			t.Errorf("with sites of %v hubs, %d are asked", test.sites, asked)
		}
		ro.usual[0].relied.Store(nil)
		covered(ro.usual[0])
	}
}
