package keepers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// listOf has a hub for each letter, in the site of that name. A dash is no site.
func listOf(sites string) *org.HubList {
	list := &org.HubList{}
	for i, site := range sites {
		if list.Hubs = append(list.Hubs, org.Hub{Addr: fmt.Sprintf("hub%d:7400", i)}); site != '-' {
			list.Hubs[i].Site = string(site)
		}
	}
	return list
}

func countSites(hubs []org.Hub) int {
	sites := map[string]bool{}
	for _, h := range hubs {
		sites[h.Where()] = true
	}
	return len(sites)
}

func TestKeepersSpreadOverSitesAndMoveOneAtATime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 20000 {
		names := "abcd-"[:1+random.IntN(5)]
		sites, id := make([]byte, 1+random.IntN(9)), circle.ID{byte(n), byte(n >> 8)}
		for i := range sites {
			sites[i] = names[random.IntN(len(names))]
		}
		list := listOf(string(sites))
		before := Of(list, id)
		if countSites(before) != min(Count, countSites(list.Hubs)) || len(slices.Compact(slices.Sorted(slices.Values(Order(list, id))))) != len(sites) {
			t.Fatalf("%s gives %v", sites, Rank(list, id))
		}
		sites[random.IntN(len(sites))] = "abcde-"[random.IntN(6)]
		after := Of(listOf(string(sites)), id)
		if moved := slices.DeleteFunc(after, func(h org.Hub) bool { return slices.ContainsFunc(before, h.Is) }); len(moved) > 1 {
			t.Fatalf("from %v to %s brings in %v", list.Hubs, sites, moved)
		}
	}
}

func TestNothingMovesWhileNoTwoHubsShareASiteOrAllDo(t *testing.T) {
	for _, sites := range []string{"------", "abcdef", "aaaaaa", "a--b--"} {
		for n := range 256 {
			if list, id := listOf(sites), (circle.ID{byte(n)}); !slices.Equal(Order(list, id), plainOrder(list, id)) || len(PassedOver(list, id)) > 0 {
				t.Fatalf("%s gives %v", sites, Rank(list, id))
			}
		}
	}
}

func TestDevicesSpreadOverTheHubsOfEquallyNearSites(t *testing.T) {
	list, load := listOf("aaabbbccc"), map[org.Hub]int{}
	for n := range 6000 {
		ranked := Rank(list, circle.ID{byte(n), byte(n >> 8)})
		near := Nearness{}.After(Trips{"a": 9 * time.Millisecond, "b": 12 * time.Millisecond, "c": 90 * time.Millisecond, "gone": 0}, ranked)
		tries := Tries(near.Sort(ranked))
		if load[tries[0]]++; tries[1].Site != tries[0].Site || countSites(tries[:3]) != 2 || tries[4].Site != "c" {
			t.Fatalf("the hubs are tried in the order %v", tries)
		}
	}
	for hub, devices := range load {
		if hub.Site == "c" || devices < 900 || devices > 1100 {
			t.Errorf("%s has %d devices", hub.Addr, devices)
		}
	}
}
