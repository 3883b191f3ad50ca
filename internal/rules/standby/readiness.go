package standby

import (
	"slices"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// An Obstacle is what would stop a rescue. Those who ask have different remedies, and so word it themselves.
type Obstacle uint8

// The obstacles, in the order in which they are looked for.
const (
	None Obstacle = iota
	Forbidden
	NoStandby
	EarlierPhrase // it has only standbys of a phrase that has been replaced
	Suspended
	LogFull
	TooFewPieces
)

// Held is what the keepers in reach say of one standby.
type Held struct {
	Holders []org.Key
	Stale   bool
}

// Prospects are all that a rescue depends on.
type Prospects struct {
	Log  *circle.Log
	List *org.HubList
	// Allowed is the organisation's policy.
	Allowed, Suspended bool
	Held               func(standby circle.DeviceID) Held
}

// Readiness says whether the phrase and an approval would let a machine in.
type Readiness struct {
	Obstacle Obstacle
	// Standby is the one that serves and has the most Pieces, or zero.
	Standby circle.DeviceID
	Pieces  int
	// Stale says that the share of one that serves may be known.
	Stale bool
	// Needs has the sites without any one of which it would not work. A hub with no site is one, named by its address.
	Needs []string
}

// Judge is the one source of "a rescue would work".
func (p Prospects) Judge() (r Readiness) {
	var holders []org.Hub
	for _, s := range p.Log.Serving() {
		held := p.Held(s.ID)
		hubs := slices.DeleteFunc(keepers.Of(p.List, p.Log.ID()), func(h org.Hub) bool { return !slices.Contains(held.Holders, h.Key) })
		r.Stale = r.Stale || held.Stale
		if len(hubs) >= r.Pieces {
			r.Standby, r.Pieces, holders = s.ID, len(hubs), hubs
		}
	}
	switch serving := len(p.Log.Serving()) > 0; {
	case !p.Allowed:
		r.Obstacle = Forbidden
	case !serving && p.Log.HasStandby():
		r.Obstacle = EarlierPhrase
	case !serving:
		r.Obstacle = NoStandby
	case p.Suspended:
		r.Obstacle = Suspended
	case !p.Log.HasRoomForRescue():
		r.Obstacle = LogFull
	case r.Pieces < share.Needed(p.List):
		r.Obstacle = TooFewPieces
	default:
		r.Needs = neededSites(holders, share.Needed(p.List))
	}
	return r
}

func neededSites(holders []org.Hub, needed int) (sites []string) {
	for _, hub := range holders {
		if elsewhere := slices.DeleteFunc(slices.Clone(holders), func(h org.Hub) bool { return h.Where() == hub.Where() }); len(elsewhere) < needed {
			sites = append(sites, hub.Where())
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// Unless words a Readiness's Needs, which must not be empty.
func Unless(needs []string) string {
	return "It would not while this hub or site is down: " + text.Safe(strings.Join(needs, ", or ")) + "."
}
