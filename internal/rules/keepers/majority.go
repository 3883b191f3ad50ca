package keepers

import (
	"math/big"

	"lockbox/internal/rules/org"
)

// CompareWithHalf returns -1, 0 or 1 as the hubs that pass a test weigh less than half of a list, just half, or more.
// Each site has one vote, which its hubs share, so the largest of three sites is no majority.
func CompareWithHalf(list *org.HubList, counts func(org.Hub) bool) int {
	sizes := map[string]int64{}
	for _, hub := range list.Hubs {
		sizes[hub.Where()]++
	}
	var votes big.Rat
	for _, hub := range list.Hubs {
		if counts(hub) {
			votes.Add(&votes, big.NewRat(1, sizes[hub.Where()]))
		}
	}
	return votes.Cmp(big.NewRat(int64(len(sizes)), 2))
}
