package hub

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
)

// A roster is the listed hubs, with this hub's links to them. It is immutable,
// and is replaced when a hub is added, removed, or given a new key or site.
type roster struct {
	list   *org.HubList
	digest dossier.Digest
	links  []*peerLink // by place in the list; nil in this hub's own
	owed   time.Time   // when the promises from before it end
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
}

func (ro *roster) place(id circle.ID) *placement {
	return &placement{ro, keepers.Order(ro.list, id)}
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
	if pl == nil || pl.roster != ro {
		pl = ro.place(r.id)
		r.placed.Store(pl)
	}
	return pl
}
