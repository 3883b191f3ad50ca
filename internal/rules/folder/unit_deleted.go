package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// An upgrade copies each unit before the device meets anyone. A deletion that it had yet to hear of
// names only the old directory's versions, and so does not reach the copy.

// dropIfDeleted deletes the copy of such a unit, if that is unchanged, and a device of an earlier
// format has deleted the directory and replaced all that the copy was made from.
func (p *Plan) dropIfDeleted(u *unitDir) {
	heir := u.heir
	unchanged := func() bool {
		return heir != nil && heir == u.heir && len(heir.holds)+len(heir.parked) == 0 &&
			len(heir.top.heads) == 1 && u.tip.Line.Proves(heir.tip.Line)
	}
	if !u.overtaken || !u.ended || !unchanged() {
		return
	}
	u.overtaken = false
	p.t.touch(u.top)
	replacers, deletion := p.lateReplacers(u)
	if deletion == nil {
		return
	}
	// Another device's stub may have been a note that ended the unit for this very copy.
	counts := func(by *Version) bool { return by.Kind != Stub || by.Strike || by.Author == deletion.Author }
	for _, m := range p.shownState(heir).members {
		if p.pause(); m.from == nil || m.look {
			continue
		} else if o := m.from.extra().Origin; o == nil || !slices.ContainsFunc(replacers[o.ID], counts) {
			return
		}
	}
	if versions := p.versionsIn(heir.top.self[:]); unchanged() {
		u.overtaken = true // The drafts may fail to be written.
		p.end(heir, unit.Spare, versions, nil)
		for i := range p.Drafts {
			p.Drafts[i].Follows = []causal.Dot{deletion.Dot}
		}
	}
}

// lateReplacers returns the versions with no stamp that replace what has been ended in u, by the origin that
// a copy of that has. deletion is the one that deletes u's top. Without history, any stub may have been that.
func (p *Plan) lateReplacers(u *unitDir) (replacers map[VersionID][]*Version, deletion *Version) {
	replacers = map[VersionID][]*Version{}
	for _, note := range p.t.headsOf(FileID(u.top.id)) {
		for _, ref := range note.Replaces {
			p.pause()
			v := p.t.Named(ref)
			for i := 0; v != nil && i < len(v.alsoBy); i++ {
				id, by := v.asOrigin().ID, p.t.Get(v.alsoBy[i])
				if by == nil || by.InUnit() {
					continue
				}
				if replacers[id] = append(replacers[id], by); by.Strike && (v.Dir == u.top.id || v.Kind == Stub) {
					deletion = by
				}
			}
		}
	}
	return replacers, deletion
}

// noteLateReplacer is called when something replaces a version that is past already.
func (t *Tree) noteLateReplacer(old, by *Version) {
	if len(t.units.all) == 0 || by.InUnit() || old.by.Dot == (causal.Dot{}) {
		return
	} else if note := t.Get(old.by.Dot); note != nil && note.endsUnit() {
		if d := t.dirs[note.Parent]; d != nil && d.unit != nil && d.unit.older {
			d.unit.overtaken, t.units.unreviewed = true, true
			t.touch(d)
		}
	}
}
