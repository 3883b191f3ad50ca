// Package keepers says which hubs hold a circle.
//
// Rendezvous hashing gives each circle its own order of the hubs. Its keepers are
// the first Count that are in different sites, and are moved to the front. Admins
// and hubs use the first in that order that they can reach, so they meet without
// being told where, and a change in the list moves only the circles that it must.
package keepers

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// Count is how many hubs keep a circle, if the list has that many.
const Count = 3

// Order returns the places in the list of all the hubs, in a circle's order.
func Order(list *org.HubList, id circle.ID) []uint8 {
	order := plainOrder(list, id)
	spread(list, order)
	return order
}

// spread moves the keepers to the front of a plain order: each site's first hub, and if those are
// too few each site's second, and so on.
func spread(list *org.HubList, order []uint8) {
	chosen, wanted := make([]int, 0, Count), len(First(order))
	for most := 1; len(chosen) < wanted; most++ {
		for i := 0; i < len(order) && len(chosen) < wanted; i++ {
			beside := 0
			for _, keeper := range chosen {
				if list.Hubs[order[keeper]].Where() == list.Hubs[order[i]].Where() {
					beside++
				}
			}
			if beside < most && !slices.Contains(chosen, i) {
				chosen = append(chosen, i)
			}
		}
	}
	slices.Sort(chosen)
	for to, from := range chosen {
		place := order[from]
		copy(order[to+1:], order[to:from])
		order[to] = place
	}
}

// WithoutSites returns the hubs that release 0.2.1, which knows no sites, takes for a circle's keepers.
func WithoutSites(list *org.HubList, id circle.ID) []org.Hub {
	return hubsAt(list, First(plainOrder(list, id)))
}

// PassedOver returns those of WithoutSites that are no keepers.
func PassedOver(list *org.HubList, id circle.ID) []org.Hub {
	if !list.HasSites() {
		return nil
	}
	kept := Of(list, id)
	return slices.DeleteFunc(WithoutSites(list, id), func(h org.Hub) bool { return slices.Contains(kept, h) })
}

// plainOrder is Order without regard to sites.
func plainOrder(list *org.HubList, id circle.ID) []uint8 {
	scores, order := make([][sha256.Size]byte, len(list.Hubs)), make([]uint8, len(list.Hubs))
	input := append(make([]byte, 0, 128), id[:]...)
	for i, hub := range list.Hubs {
		scores[i], order[i] = sha256.Sum256(append(input, hub.Addr...)), uint8(i)
	}
	slices.SortFunc(order, func(a, b uint8) int { return bytes.Compare(scores[b][:], scores[a][:]) })
	return order
}

// Rank returns all the hubs in a circle's order.
func Rank(list *org.HubList, id circle.ID) []org.Hub { return hubsAt(list, Order(list, id)) }

func hubsAt(list *org.HubList, places []uint8) []org.Hub {
	hubs := make([]org.Hub, len(places))
	for i, place := range places {
		hubs[i] = list.Hubs[place]
	}
	return hubs
}

// Of returns a circle's keepers.
func Of(list *org.HubList, id circle.ID) []org.Hub { return First(Rank(list, id)) }

// First returns the keepers' part of anything that is in a circle's order.
func First[T any](ordered []T) []T { return ordered[:min(len(ordered), Count)] }

// InReach returns the first Count of an order that can be reached.
func InReach(order []uint8, reachable func(place uint8) bool) []uint8 {
	team := make([]uint8, 0, Count)
	for _, place := range order {
		if reachable(place) {
			if team = append(team, place); len(team) == Count {
				break
			}
		}
	}
	return team
}

// CouldKeep reports whether some of a list's hubs may be all the keepers of a circle.
func CouldKeep(list *org.HubList, hubs []org.Hub) bool {
	return len(hubs) >= len(First(list.Hubs)) && len(Sites(hubs)) >= len(First(Sites(list.Hubs)))
}
