package hub

import (
	"slices"
	"sync/atomic"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// A roster is the listed hubs, with this hub's links to them. It is
// replaced when a hub is added, removed, or given a new key or site.
type roster struct {
	list           *org.HubList
	digest         dossier.Digest
	links          []*peerLink            // by place in the list; nil in this hub's own
	owed           time.Time              // when the promises from before it end
	usual, reserve []*peerLink            // its promisers
	number         int                    // counts those before it in this run
	next           atomic.Pointer[roster] // set before it is replaced
}

// link returns the link with the hub that has a key, or nil.
func (ro *roster) link(key org.Key) *peerLink {
	if i := slices.IndexFunc(ro.list.Hubs, func(h org.Hub) bool { return h.Key == key }); i >= 0 {
		return ro.links[i]
	}
	return nil
}

// linksTo returns the links with some hubs, but for this one.
func (ro *roster) linksTo(hubs []org.Hub) (links []*peerLink) {
	for _, hub := range hubs {
		if l := ro.link(hub.Key); l != nil {
			links = append(links, l)
		}
	}
	return links
}

// others yields every link.
func (ro *roster) others(yield func(*peerLink) bool) {
	for _, l := range ro.links {
		if l != nil && !yield(l) {
			return
		}
	}
}

// A placement is a roster in one circle's order.
type placement struct {
	*roster
	order []uint8
	since int // the number of a roster from which on the keepers have been the same
}

func (ro *roster) place(id circle.ID) *placement {
	return &placement{ro, keepers.Order(ro.list, id), ro.number}
}

// follow returns the circle's placement in a later roster.
func (pl *placement) follow(to *roster, id circle.ID) *placement {
	for pl.number < to.number {
		next := pl.next.Load().place(id)
		same := func(before, after uint8) bool { return pl.links[before] == next.links[after] }
		if slices.EqualFunc(keepers.First(pl.order), keepers.First(next.order), same) {
			next.since = pl.since
		}
		pl = next
	}
	return pl
}

// movedSince reports whether the circle may have had other keepers under an earlier roster, or any since.
func (pl *placement) movedSince(earlier *roster) bool { return pl.since > earlier.number }

// hasLost reports whether a hub has been removed or given a new key between an earlier roster and this one.
func (ro *roster) hasLost(earlier *roster) bool {
	for ; earlier != ro; earlier = earlier.next.Load() {
		next := earlier.next.Load().list
		if slices.ContainsFunc(earlier.list.Hubs, func(h org.Hub) bool { return !next.IsHub(h.Key) }) {
			return true
		}
	}
	return false
}

// keeps reports whether the hub at the end of a link is a keeper. A nil link
// stands for this hub.
func (pl *placement) keeps(l *peerLink) bool {
	return slices.ContainsFunc(keepers.First(pl.order), func(place uint8) bool { return pl.links[place] == l })
}

// team returns the links with the first three hubs that are in reach. This hub
// may be one of the three. Those that are no keepers stand in for absent ones.
func (pl *placement) team(reachable func(*peerLink) bool) (links []*peerLink) {
	for _, place := range keepers.InReach(pl.order, func(place uint8) bool { return pl.links[place] == nil || reachable(pl.links[place]) }) {
		if l := pl.links[place]; l != nil {
			links = append(links, l)
		}
	}
	return links
}

// placement returns the room's order of today's hubs.
func (r *room) placement() *placement {
	ro, pl := r.store.peers.roster.Load(), r.placed.Load()
	switch {
	case pl == nil:
		pl = ro.place(r.id)
	case pl.number < ro.number:
		pl = pl.follow(ro, r.id)
	default:
		return pl
	}
	r.placed.Store(pl)
	return pl
}

// placement is the room's, for a circle that may have none.
func (s *store) placement(id circle.ID) *placement {
	if r := s.find(id); r != nil {
		return r.placement()
	}
	return s.peers.roster.Load().place(id)
}
