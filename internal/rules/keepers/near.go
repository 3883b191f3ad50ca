package keepers

import (
	"maps"
	"slices"
	"time"

	"lockbox/internal/rules/org"
)

// Trips has the round trip to each site that has answered.
type Trips map[string]time.Duration

// AsNear returns the longest trip that counts as no longer than another.
func AsNear(trip time.Duration) time.Duration { return trip + trip/8 + 10*time.Millisecond }

// A Nearness is sites, the nearest to some device first. The zero value knows of none.
type Nearness []string

// Sites returns those of some hubs, in their order.
func Sites(hubs []org.Hub) (sites []string) {
	for _, hub := range hubs {
		if !slices.Contains(sites, hub.Where()) {
			sites = append(sites, hub.Where())
		}
	}
	return sites
}

// After returns the order that follows from new trips. Of sites that are as near as each other, the
// first in the circle's order wins, so that its devices meet and the load is spread. The site that
// was nearest has twice that margin, so that noise moves nobody.
func (n Nearness) After(trips Trips, ranked []org.Hub) (next Nearness) {
	sites, left := Sites(ranked), maps.Clone(trips)
	maps.DeleteFunc(left, func(site string, _ time.Duration) bool { return !slices.Contains(sites, site) })
	within := func(site string, limit time.Duration) bool { trip, ok := left[site]; return ok && trip <= limit }
	for len(left) > 0 {
		limit := AsNear(slices.Min(slices.Collect(maps.Values(left))))
		site := sites[slices.IndexFunc(sites, func(site string) bool { return within(site, limit) })]
		if within(n.Nearest(), AsNear(limit)) {
			site = n.Nearest()
		}
		next = append(next, site)
		delete(left, site)
	}
	return next
}

// Nearest returns the first site, or "".
func (n Nearness) Nearest() string {
	if len(n) == 0 {
		return ""
	}
	return n[0]
}

// Sort puts some hubs in the order of their sites, and those of unknown sites last. It returns them.
func (n Nearness) Sort(hubs []org.Hub) []org.Hub {
	place := func(h org.Hub) int {
		if i := slices.Index(n, h.Where()); i >= 0 {
			return i
		}
		return len(n)
	}
	slices.SortStableFunc(hubs, func(a, b org.Hub) int { return place(a) - place(b) })
	return hubs
}

// Tries returns the order in which to try some sorted hubs. If two of a site are silent the
// site is probably lost, so its others wait until every site has had a turn.
func Tries(hubs []org.Hub) []org.Hub {
	var early, late []org.Hub
	tried := map[string]int{}
	for _, hub := range hubs {
		if tried[hub.Where()]++; tried[hub.Where()] <= 2 {
			early = append(early, hub)
		} else {
			late = append(late, hub)
		}
	}
	return append(early, late...)
}
