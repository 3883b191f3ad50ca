package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A Reach says whether a version's content can be had. History lists versions whose content
// is elsewhere, as on a device with a cache. Writing one again takes effect only once its
// content has come, so a plan passes over those whose content cannot, and says so.
type Reach int

// The reaches, best first.
const (
	// InReach is content that is here, or on a member that is online.
	InReach Reach = iota
	// OutOfReach is content that only offline members have.
	OutOfReach
	// Nowhere is content that no member is known to have.
	Nowhere
)

// Bound has Undo, and the Restore of a directory, bring back only what is InReach. They
// report each other file to missed.
func (p *Plan) Bound(reach func(*Version) Reach, missed func(Undone)) {
	p.reach, p.missed = reach, missed
}

// Resume tells Undo of this device's own versions that wait for their content. Those that an
// earlier undo wrote are then Kept, and not written again.
func (p *Plan) Resume(waiting causal.Set) { p.own = waiting }

// passesOver reports whether some past versions, which were to come back under a name, cannot.
func (p *Plan) passesOver(past []*Version, at Link) bool {
	worst := InReach
	for _, v := range past {
		if p.reach != nil && v.Role == Edit && v.Content.Stored() {
			worst = max(worst, p.bestReach(v))
		}
	}
	switch worst {
	case InReach:
		return false
	case OutOfReach:
		p.missed(Undone{p.t.linkPath(at), NotHere})
	case Nowhere:
		p.missed(Undone{p.t.linkPath(at), Beyond})
	}
	return true
}

// bestReach lets any version of v's file that has the same content stand in for it.
func (p *Plan) bestReach(v *Version) Reach {
	best := p.reach(v)
	if best == InReach {
		return best
	}
	for _, same := range slices.Concat(p.t.headsOf(v.File), p.t.pastOf(v.object())) {
		if same.Role == Edit && same.Content == v.Content {
			best = min(best, p.reach(same))
		}
	}
	return best
}
