package api

import (
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
)

// A Poll says whom a verdict rests on. It names each of the other members.
type Poll struct {
	Asked []string `json:"asked"`
	// NotAsked has those that were out of reach. What they have is unknown.
	NotAsked []string `json:"not_asked"`
	// Paused has those of them that are paused. Metered says that this device has fetched only names.
	Paused  []string `json:"paused,omitempty"`
	Metered bool     `json:"metered,omitempty"`
	// Depots has the addresses of the hubs that a sync has collected from. NoDepot says that it tried, and none answered.
	Depots  []string `json:"depots,omitempty"`
	NoDepot bool     `json:"no_depot,omitempty"`
	// PartialDepot says that the depot in reach may not have given all that was deposited.
	PartialDepot bool `json:"partial_depot,omitempty"`
	// HubNotAsked says that it could not ask one of the circle's other hubs, which may hold more.
	HubNotAsked bool `json:"hub_not_asked,omitempty"`
	// Lacking counts the changes of which those depots have told, and that this device cannot show yet.
	Lacking int `json:"lacking,omitempty"`
}

func pollOf(log *circle.Log, self circle.DeviceID, asked []circle.DeviceID) *Poll {
	p := &Poll{Asked: []string{}, NotAsked: []string{}}
	for _, m := range log.Members() {
		if name := text.Safe(log.Label(m.ID)); slices.Contains(asked, m.ID) {
			p.Asked = append(p.Asked, name)
		} else if m.ID != self {
			p.NotAsked = append(p.NotAsked, name)
		}
	}
	slices.Sort(p.Asked)
	slices.Sort(p.NotAsked)
	return p
}

// labels names some devices in a sentence.
func labels(log *circle.Log, ids []circle.DeviceID) string {
	var names []string
	for _, id := range ids {
		names = append(names, text.Safe(log.Label(id)))
	}
	slices.Sort(names)
	return strings.Join(names, ", ")
}
