package replica

import (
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
