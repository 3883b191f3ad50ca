package folder

import (
	"slices"

	"lockbox/internal/rules/circle"
)

// A change replaces only what its device could show. While an earlier version stands in for one
// whose content is out of reach, nobody here has seen that one. So a save, a rename or a deletion
// takes the name from it, and leaves it as a conflict copy.

// Showing tells the Plan how entries are shown: standIn may put an earlier version in one's place.
func (p *Plan) Showing(standIn func(*Entry)) { p.standIn = standIn }

// shownFor returns f as this device shows it, and whether that is an earlier version.
func (p *Plan) shownFor(f file) (e Entry, earlier bool) {
	if f.parts == nil || p.standIn == nil {
		return e, false
	}
	e = f.entry("")
	p.standIn(&e)
	return e, e.Dot != f.parts[0].face.Dot
}

func (p *Plan) unseen(f file) bool {
	_, earlier := p.shownFor(f)
	return earlier
}

// Writer returns the device that gave a file its bytes, where e's Author may only have renamed or
// touched it, or have moved a conflict copy over it. It is zero for another copy of this device.
func (w View) Writer(e *Entry) circle.DeviceID {
	author := e.Author
	for work, steps := []*Version(w.t.headsOf(e.File)), 0; steps < maxTrail; steps++ {
		i := slices.IndexFunc(work, func(v *Version) bool { return v != nil && v.Role == Edit && v.body() == e.body() })
		if i < 0 {
			break
		}
		v := work[i]
		if _, author, _ = v.Byline(); w.t.hooks.Returned != nil && w.t.hooks.Returned(v.Dot) {
			author = circle.DeviceID{}
		}
		work = nil
		for _, ref := range v.Replaces {
			work = append(work, w.t.Named(ref))
		}
	}
	return author
}
