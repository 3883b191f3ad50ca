// Package keepers says which hubs hold a circle.
//
// Rendezvous hashing gives each circle its own order of the hubs. The first
// Count are its keepers. Devices, admins and hubs all use the first in that order
// that they can reach, so they meet without being told where, and a change in
// the list moves only the circles that it must.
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
	scores, order := make([][sha256.Size]byte, len(list.Hubs)), make([]uint8, len(list.Hubs))
	input := append(make([]byte, 0, 128), id[:]...)
	for i, hub := range list.Hubs {
		scores[i], order[i] = sha256.Sum256(append(input, hub.Addr...)), uint8(i)
	}
	slices.SortFunc(order, func(a, b uint8) int { return bytes.Compare(scores[b][:], scores[a][:]) })
	return order
}

// Rank returns all the hubs in a circle's order.
func Rank(list *org.HubList, id circle.ID) []org.Hub {
	hubs := make([]org.Hub, len(list.Hubs))
	for i, place := range Order(list, id) {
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
