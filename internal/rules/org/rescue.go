package org

// Rescuing is the kind of notice in which the root key lets circles have standbys, if it has an Escrow, or else stops
// rescues. DepotSize is the quota of each circle's inventories. It is no Ruled, whose Escrow would turn locking on.
const Rescuing NoticeKind = 42

// AllowsRescue reports whether a notice, which may be nil, lets circles have standbys.
func (n *Notice) AllowsRescue() bool { return n != nil && n.Kind == Rescuing && len(n.Escrow) > 0 }

// ParseRescuing is ParsePolicy for a notice of kind Rescuing.
func ParseRescuing(data []byte, list *HubList) (*Notice, error) {
	return parseRule(Rescuing, data, list)
}
