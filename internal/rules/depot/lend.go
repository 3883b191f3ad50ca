package depot

// What would give way in a member's own room stays for as long as the shared room has that much to spare.
// It is the first to go when that is needed, so a loan keeps nothing out.

import (
	"maps"
	"slices"

	"lockbox/internal/rules/circle"
)

func (b *Book) ownSize(quota int64) int64 { return (quota + b.Headroom) / 32 }

func sharedSize(quota int64) int64 { return quota - quota/16 }

// lent returns by how much some of the bytes in own rooms exceed those.
func (b *Book) lent(quota int64, counts func(standing) bool) (bytes int64) {
	for _, own := range b.own {
		bytes += max(0, own.sum(counts)-b.ownSize(quota))
	}
	return bytes
}

// loanFor returns how far an own room may exceed its size.
func (b *Book) loanFor(own *room, quota int64) int64 {
	toOthers := b.lent(quota, anyStanding) - max(0, own.used()-b.ownSize(quota))
	return max(0, sharedSize(quota)-b.shared.used()-toOthers)
}

// recall drops what is worth less than so much from the rooms that have a loan, while more is wanted.
func (b *Book) recall(quota int64, than worth, wanted func() int64) {
	size := b.ownSize(quota)
	for _, device := range slices.SortedFunc(maps.Keys(b.own), circle.Compare) {
		own := b.own[device]
		if excess := func() int64 { return min(wanted(), own.used()-size) }; excess() > 0 {
			b.displace(request{claim: claim{room: own}, worth: than}, excess, size/64)
		}
	}
}

// endLoans ends those that serve only members which have not called for as long as a shared copy is kept.
func (b *Book) endLoans() {
	b.recall(b.quota, worth(b.now-int64(Retention)), b.Used)
}
