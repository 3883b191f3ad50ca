package folder

import "slices"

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

// Bound has Undo, and the restoring of a directory, bring back only what is InReach. A restore
// calls report with each of its effects, and with each file that it passes over.
func (p *Plan) Bound(reach func(*Version) Reach, report func(Undone)) {
	p.reach, p.report = reach, report
}

func (p *Plan) tell(step Undone) {
	if p.report != nil {
		p.report(step)
	}
}

// unreachable returns why some past versions cannot come back, or nothing.
func (p *Plan) unreachable(past []*Version) Action {
	worst := InReach
	for _, v := range past {
		if p.reach != nil && v.Role == Edit && v.Content.Stored() {
			worst = max(worst, p.bestReach(v))
		}
	}
	return [...]Action{OutOfReach: NotHere, Nowhere: Beyond}[worst]
}

// passesOver is unreachable for versions that were to come back under a name, and reports that.
func (p *Plan) passesOver(past []*Version, at Link) bool {
	missing := p.unreachable(past)
	if missing != "" {
		p.tell(Undone{Path: p.t.linkPath(at), Action: missing})
	}
	return missing != ""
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
