package org

import "slices"

// Nobody is the root of the circles that are in no organisation. It is no point of the
// curve, so nothing verifies under it: there is no admin, no policy and no later hub list.
var Nobody = Key{2}

// Personal returns the list of a circle that has adopted a hub of its own. Each end makes
// it for itself, since it has no signature and ParseHubList refuses it.
func Personal(hub Hub) *HubList {
	return &HubList{Root: Nobody, Org: "personal", Hubs: []Hub{hub}, raw: slices.Concat([]byte{0}, hub.Key[:], []byte(hub.Addr))}
}

// IsPersonal reports whether Personal made l, which may be nil.
func (l *HubList) IsPersonal() bool { return l != nil && l.Root == Nobody }
