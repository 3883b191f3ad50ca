package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A save whose content no member has is given up, by a strike that says so. Such a
// strike is no deletion. One rule undoes the harm, on whichever device is able to:
// a version whose content exists is saved again once all that replaced it is lost.

// GiveUps returns the drafts that give versions up.
func GiveUps(refs []causal.Ref) []Draft {
	drafts := Strikes(refs)
	for i := range drafts {
		drafts[i].GivesUp = true
	}
	return drafts
}

// GivesUp reports whether the version at a dot is a strike that gives others up.
func (t *lineage) GivesUp(d causal.Dot) bool {
	if !t.Strikes.Has(d) {
		return false
	}
	v := t.Get(d)
	return v != nil && v.GivesUp
}

// maxReplacers bounds what a version remembers of those that have replaced it.
const maxReplacers = 8

// noteReplacer is called when by replaces a version that has been replaced before.
func (t *lineage) noteReplacer(old *Version, by causal.Dot) {
	if by != old.by.Dot && len(old.alsoBy) < maxReplacers && !slices.Contains(old.alsoBy, by) {
		old.alsoBy = append(old.alsoBy, by)
		t.Update(old)
	}
}

// A loss works out which versions are lost. usable reports whether the content of a
// version exists.
type loss struct {
	t      *lineage
	usable func(*Version) bool
	lost   map[causal.Dot]bool
}

func (l *loss) whole(v *Version) bool { return v.Kind != Stub && l.usable(v) }

// isLost reports whether the version at a dot has left nothing: it gives another up,
// or has no content and was replaced in vain.
func (l *loss) isLost(d causal.Dot) bool {
	if lost, known := l.lost[d]; known {
		return lost
	}
	l.lost[d] = false // A thief's cut and carrier can replace each other.
	v := l.t.Get(d)
	l.lost[d] = v != nil && (v.GivesUp || !v.Strike && v.went != 0 && !l.whole(v) && l.replacedInVain(v))
	return l.lost[d]
}

// replacedInVain reports whether all that has replaced v is lost. If a checkpoint says
// that v is replaced, then one of the versions under it did so, and must be among those.
func (l *loss) replacedInVain(v *Version) bool {
	explained := !l.t.forgotten(v.Dot)
	for _, d := range append([]causal.Dot{v.by.Dot}, v.alsoBy...) {
		if d == (causal.Dot{}) {
			continue
		} else if !l.isLost(d) {
			return false
		}
		explained = explained || l.t.hooks.Covered != nil && l.t.hooks.Covered(d)
	}
	return explained
}

// echoes returns the usable echoes of a version that only lost versions have ended, or
// will end as they are given up.
func (l *loss) echoes(original causal.Ref) []*Version {
	return slices.DeleteFunc(l.t.versionsUnder(echoPrefix(original)), func(e *Version) bool {
		enders := l.t.enders(e)
		struck := enders != nil && e.by.Deleted && e.alsoBy == nil
		return !l.whole(e) || !l.t.Shown.Has(e.Dot) && !struck || slices.ContainsFunc(enders, func(by Removal) bool { return !l.isLost(by.Dot) })
	})
}

// Fallback returns the usable versions that are to be saved again if v is lost, or if v
// is a strike that gives others up.
func (t *placing) Fallback(v *Version, usable func(*Version) bool) (found []*Version) {
	l := loss{&t.lineage, usable, map[causal.Dot]bool{v.Dot: true}}
	seen, gap := map[causal.Dot]bool{}, false
	for work := []*Version{v}; len(work) > 0; work = work[1:] {
		gap = gap || work[0].carried() != nil
		for _, ref := range work[0].Replaces {
			switch old, echoes := t.Named(ref), l.echoes(ref); {
			case seen[ref.Dot]:
			case len(echoes) > 0:
				seen[ref.Dot], found = true, append(found, echoes...)
			case old == nil:
				gap = true
			case old.Strike || !l.replacedInVain(old):
			case l.whole(old):
				seen[ref.Dot], found = true, append(found, old)
			default:
				seen[ref.Dot], l.lost[ref.Dot], work = true, true, append(work, old)
			}
		}
	}
	if gap && found == nil && t.Shown.Has(v.Dot) && v.Role == Edit && v.Kind.hasBody() {
		return t.lastInHistory(v, &l)
	}
	return found
}

// lastInHistory stands in for the versions that v replaces, when it is a carrier or a
// checkpoint has forgotten some of them. It returns nothing if v's file or name has other content.
func (t *placing) lastInHistory(v *Version, l *loss) []*Version {
	useful := func(old *Version) bool {
		return old.Dot != v.Dot && old.Kind.hasBody() && old.Role == Edit && l.usable(old)
	}
	if slices.ContainsFunc(slices.Concat(t.headsOf(v.File), t.claimed(t.claims(key(nameRows, v.Parent[:], v.Name)))), useful) {
		return nil
	}
	past := slices.Concat(t.pastOf(v.object()), t.pastAt(t.dir(v.Parent).self[:], v.Name))
	past = slices.DeleteFunc(past, func(old *Version) bool {
		next := t.Get(old.by.Dot)
		return !useful(old) || old.by.Deleted && old.by.Dot != causal.Dot{} || next != nil && next.Kind.hasBody() && !l.isLost(next.Dot)
	})
	if len(past) == 0 {
		return nil
	}
	return []*Version{slices.MaxFunc(past, ageOrder)}
}

// Rebased returns a draft that says again what a move or a touch does, with the bytes of
// a usable edit of its file in place of its own. It reports false if there is no such edit.
func (t *placing) Rebased(v *Version, usable func(*Version) bool) (Draft, bool) {
	for _, edit := range t.headsOf(v.File) {
		if v.Role != Edit && edit.Role == Edit && edit.Kind == v.Kind && edit.Content != v.Content && usable(edit) {
			d := t.Reinstatement(v)
			d.Content, d.Needs = edit.Content, []causal.Dot{edit.Dot}
			return d, true
		}
	}
	return Draft{}, false
}

// Reinstatement returns a draft that saves v again. If v was given up itself, and what
// it had replaced has been saved again meanwhile, the draft replaces that too.
func (t *placing) Reinstatement(v *Version) Draft {
	d := Draft{Meta: v.Meta}
	d.SetOrigin(v.asOrigin())
	d.replace([]*Version{v})
	var before causal.Set
	for _, h := range t.headsOf(v.File) {
		if h.extra().Origin == nil || h.Role != Edit || v.Role != Edit || h.Dot == v.Dot {
			continue
		} else if before == nil {
			before = t.ancestors(v)
		}
		if slices.ContainsFunc(h.Replaces, func(ref causal.Ref) bool {
			old := t.Named(ref)
			return old != nil && before.Has(ref.Dot) && old.body() == h.body()
		}) {
			d.replace([]*Version{h})
		}
	}
	return d
}

// BehindGiveUps returns the give-ups and all that they replace, directly or not. A device
// needs those headers to find what it must save again.
func (t *lineage) BehindGiveUps() causal.Set {
	return t.ancestors(slices.Collect(t.Each(t.GiveUps))...).Union(t.GiveUps)
}

// ancestors returns all that some versions replace, directly or not, as far as the tree has it.
func (t *lineage) ancestors(work ...*Version) (dots causal.Set) {
	for ; len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			if old := t.Named(ref); old != nil && !dots.Has(ref.Dot) {
				dots.Add(ref.Dot)
				work = append(work, old)
			}
		}
	}
	return dots
}
