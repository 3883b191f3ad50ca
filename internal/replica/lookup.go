package replica

import (
	"fmt"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/lookup"
	"lockbox/internal/rules/folder"
)

// farBehind is the number of missed headers above which asking is quicker than waiting.
const farBehind = 64

// confirms reports whether the peers that the device is waiting for all have what it has at a place.
func (c *catchUp) confirms(at lookup.Place) bool {
	r, far := c.r, false
	for f := range r.peers.flows() {
		far = far || f.pulling.Goal.Len() > farBehind
	}
	if !far || r.attic.returning() || len(at.Path) > folder.MaxPath {
		return false
	}
	ours, e := lookup.Describe(r.archive.tree, at)
	if e.Version != nil && r.author.justSaved(e.Version) {
		return true
	}
	agreed := ours != [32]byte{}
	for f := range r.peers.flows() {
		if f.lookups.Ask(at) {
			f.wake(lane.Urgent)
		}
		agreed = f.lookups.Found(at) == ours && agreed
	}
	return agreed && !c.awaitsOthers(func(s *Session) bool { return s.flow == nil })
}

// ErrStarved refuses an answer that a member or the depot has said is out of date.
var ErrStarved = fmt.Errorf("another device may have changed this, and there is no room for the news: free some space on this device's disk: %w", ErrCatchingUp)

// Starved reports whether ReadyFor may wait or refuse though Ready does not. It takes no lock.
func (r *Replica) Starved() bool { return r.catchUp.starved.Load() }

// outdatedAt is for a device whose full disk has cut its start short. It asks the members whose headers
// do not fit what they have at a place, and fails if that differs, or if the depot has a change to it.
func (c *catchUp) outdatedAt(at lookup.Place) (waits bool, err error) {
	r := c.r
	if !c.starved.Load() || len(at.Path) > folder.MaxPath {
		return false, nil
	} else if c.depotOutdates(at) {
		return false, ErrStarved
	}
	ours, e := lookup.Describe(r.archive.tree, at)
	for f := range r.peers.flows() {
		switch theirs := f.lookups.Found(at); {
		case !f.reported():
			waits = true
		case len(f.pulling.Goal) == 0 || f.lookups.Settled(at):
		case ours == lookup.Uncompared:
			return false, ErrStarved
		case theirs == ours, e.Version != nil && !e.IsDir() && !f.report.Headers.Has(e.Version.Dot):
			f.lookups.Settle(at)
		case f.lookups.Awaits(at):
			if waits = true; f.lookups.Ask(at) {
				f.wake(lane.Urgent)
			}
		case theirs != [32]byte{}:
			f.lookups.Forget(at) // The member may only have yet to get a change from here.
			return false, ErrStarved
		}
	}
	return waits, nil
}
