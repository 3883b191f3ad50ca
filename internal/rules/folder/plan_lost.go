package folder

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// This file plans the ordinary changes with which a folder does without saves that had taken effect, and
// that nobody has. Each goes by the Plan's Bound, and takes only what is InReach.

// ErrUnitBusy says that a unit cannot be taken back while a program is at work in it.
var ErrUnitBusy = errors.New("a program is at work in the unit")

// Pausing has p call pause now and then, during which the Tree may change.
func (p *Plan) Pausing(pause func()) { p.pacer = pause }

// canHave reports whether a copy of v would have its bytes. A move or a touch names its file's bytes too.
func (p *Plan) canHave(v *Version) bool {
	return p.reach == nil || !v.Content.Stored() || p.bestReach(v) == InReach
}

// DoWithout gives the name of a lost file, which is in no unit, the last bytes that it had and that can be had. With none, it deletes the file.
func (p *Plan) DoWithout(lost *Version) error {
	p.begin(causal.ByRestore)
	path := p.t.Path(lost)
	n, err := p.resolve(path, enterEver)
	if err != nil || !n.isFile() || n.file.parts[0].meta.Content != lost.Content {
		return nil //nolint:nilerr // No name shows it.
	}
	old := p.t.LastWhole(lost, p.canHave)
	if old == nil && len(n.slot.files) == 1 { // It may have been saved by way of another name.
		earlier := p.earlier(&n, p.t.history(&n))
		if i := slices.IndexFunc(earlier, func(r Revision) bool { return p.canHave(r.Version) }); i >= 0 {
			old = earlier[i].Version
		}
	}
	if old == nil {
		return p.Remove(path, false)
	}
	return p.Put(path, CopyOf(&old.Meta))
}

// UnitWithout takes a unit that shows lost files back to its last state that can be had whole, or else deletes it.
// What is left of its later work is copied beside it, as incomplete.
func (p *Plan) UnitWithout(top DirID, isLost func(causal.Dot) bool) error {
	p.begin(causal.ByRestore)
	d := p.t.dirs[top]
	if d == nil || d.unit == nil || !d.visible() {
		return nil
	}
	u, broken := d.unit, p.shownState(d.unit)
	if slices.ContainsFunc(broken.versions, func(v *Version) bool { return isLost(v.Dot) && p.t.Kept.Has(v.Dot) }) && u.isEndedElsewhere() {
		return p.dropUnit(u) // A member that had worked on has copied both sides.
	}
	first := int64(math.MaxInt64)
	broken.members = slices.DeleteFunc(broken.members, func(m member) bool {
		lost := m.from != nil && isLost(m.from.Dot)
		if lost {
			first = min(first, m.from.date())
		}
		return lost || m.from != nil && !p.canHave(m.from)
	})
	if first == math.MaxInt64 {
		return nil
	}
	back, at, err := p.lastWholeState(u, first)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(broken.members, func(m member) bool { return m.from != nil && m.meta.Content.Stored() && m.from.date() > at }) {
		broken.whole = false
		if err := p.copyApart(broken, broken.latest()); err != nil {
			return err
		}
	}
	p.Drafts = append(p.Drafts, back...)
	return nil
}

// lastWholeState returns the drafts that take u back to the last such state before a time, and the time of that.
func (p *Plan) lastWholeState(u *unitDir, before int64) (drafts []Draft, at int64, err error) {
	path, _ := p.t.dirPath(u.top)
	dots := p.unitPasts(0)[u]
	var dates []int64
	for v := range p.t.Each(dots) {
		if s, ok := v.stampIn(u); ok && (s.Role == unit.Change || s.Role == unit.Look) {
			dates = append(dates, v.date())
		}
		p.pause()
	}
	slices.Sort(dates)
	for _, at := range slices.Backward(slices.Compact(dates)) {
		if at >= before {
			continue
		} else if whole, spoilt := p.wasWhole(u, dots, at); !whole {
			before = min(at, spoilt)
			continue
		}
		own, refused := p.aside(), Action("")
		own.report = func(step Undone) {
			if step.Action == Busy || step.Action == Beyond || step.Action == NotHere {
				refused = step.Action
			}
		}
		if err := own.RestoreAt(path, at); refused == Busy {
			return nil, 0, ErrUnitBusy
		} else if err == nil && refused == "" && own.Drafts != nil {
			return own.Drafts, at, nil
		}
	}
	own := p.aside()
	err = own.dropUnit(u)
	return own.Drafts, math.MinInt64, err
}

func (p *Plan) dropUnit(u *unitDir) error {
	if u.busy() {
		return ErrUnitBusy
	}
	path, _ := p.t.dirPath(u.top)
	p.removeUnit(path, u.top.self[:])
	return nil
}

// wasWhole reports whether u's state at a time can be had. If not, spoilt is no later than the first of its files that cannot.
func (p *Plan) wasWhole(u *unitDir, dots causal.Set, at int64) (whole bool, spoilt int64) {
	states, _ := p.statesAt(u, dots, at)
	if len(states) == 0 {
		return false, at
	}
	then, whole := p.stateAt(&unitCut{in: u, state: states[0], at: at}, dots)
	if !whole {
		return false, at
	}
	spoilt = at
	for _, names := range then.files {
		for _, all := range names {
			for _, s := range all {
				p.pause()
				if !p.canHave(s.Version) {
					whole, spoilt = false, min(spoilt, s.date())
				}
			}
		}
	}
	return whole, spoilt
}

// DeletedAfter returns the files and directories that some changes have deleted after a lost save, and that were there before it.
// A directory comes before its entries. Such a deletion may have been safe only because of that save, as a converter's of its source.
func (t *Tree) DeletedAfter(lost, changes causal.Set, pause func()) (deleted []*Version) {
	followers := map[causal.Dot][]causal.Dot{}
	for v := range t.Each(changes) {
		for _, d := range v.followed() {
			followers[d] = append(followers[d], v.Dot)
		}
		pause()
	}
	last := map[causal.Dot]int{} // the place, among the lost saves, of the last that a version follows
	saves := slices.SortedFunc(t.Each(lost), func(a, b *Version) int { return cmp.Compare(a.Time, b.Time) })
	for i, save := range slices.Backward(saves) {
		for work := []causal.Dot{save.Dot}; len(work) > 0; work = work[1:] {
			if last[work[0]] == 0 {
				last[work[0]], work = i+1, append(work, followers[work[0]]...)
			}
		}
	}
	paths := map[causal.Dot]string{}
	for v := range t.Each(slices.Clone(t.Past)) {
		if v.Role == Edit && (v.by.Deleted || v.Kind == Dir) && last[v.by.Dot] > last[v.Dot] && (v.Kind == Dir || v.Kind.hasBody() && !v.InUnit()) {
			deleted, paths[v.Dot] = append(deleted, v), t.Path(v)
		}
		pause()
	}
	slices.SortStableFunc(deleted, func(a, b *Version) int { return cmp.Compare(paths[a.Dot], paths[b.Dot]) })
	return deleted
}

// Undelete brings back one of those, unless it is back already, its name is taken, or it is in a unit that still stands.
func (p *Plan) Undelete(v *Version) error {
	p.begin(causal.ByRestore)
	path := p.t.Path(v)
	if _, err := p.Lookup(path); err == nil || p.refuseInsideUnit(p.parentOf(path)) != nil {
		return nil //nolint:nilerr // A unit's own state says what is in it.
	} else if v.Kind == Dir && !p.t.dir(v.Dir).exists() {
		return p.Restore(path+"/", "")
	} else if v.Kind != Dir && len(p.t.headsOf(v.File)) == 0 && p.canHave(v) {
		return p.Put(path, CopyOf(&v.Meta))
	}
	return nil
}
