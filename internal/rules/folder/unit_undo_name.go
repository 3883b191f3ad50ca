package folder

import (
	"cmp"
	"slices"
)

// A copy of a unit is made under the name that the unit has then, with nothing of its renames in its past.
// An undo finds those in the directories that the unit has been copied through.

type renaming struct {
	from Link
	by   *Version
}

func (u *undo) renamingsOf(top *dir) (all []renaming) {
	versions := slices.DeleteFunc(u.t.byAge(u.t.everyVersionOf(object{top.id, true}, nil)), func(v *Version) bool { return v.Kind != Dir })
	slices.SortStableFunc(versions, func(a, b *Version) int { return cmp.Compare(a.Moves, b.Moves) })
	for i := 1; i < len(versions); i++ {
		if was, v := versions[i-1], versions[i]; v.Moves > was.Moves && v.link() != was.link() {
			all = append(all, renaming{was.link(), v})
		}
	}
	return all
}

// inMerged returns a name as it is in the directory that stands for its parent.
func (t *naming) inMerged(l Link) Link {
	if g := t.handy(t.dirs[l.Parent]); g != nil {
		l.Parent = g[0].id
	}
	return l
}

// findFormerNames finds the names that units had before the device renamed them. It pauses for a Job.
func (u *undo) findFormerNames(found []unitUndo) {
	trial := u.rehearsal()
	for _, in := range u.allUnits {
		u.pause()
		if in.top.visible() || slices.ContainsFunc(found, func(x unitUndo) bool { return x.unitDir == in }) {
			trial.undoTop(in.top)
		}
	}
	u.names.stands = trial.names.stands
	all, families := u.allUnits, map[[8]byte][]renaming{}
	for _, in := range all {
		if u.olderUnitAt(in.top.id) == nil { // surveyOlderMoves has named those, as left alone.
			families[in.family()] = append(families[in.family()], u.renamingsOf(in.top)...)
		}
		u.pause()
	}
	for _, in := range all {
		u.pause()
		to, moves := trial.names.will[in.top.id]
		if moves {
			u.formerNames[in] = to
		}
		if in.ended || in.heir != nil || u.movedOlder[in.family()] {
			continue
		}
		renamings := families[in.family()]
		slices.SortStableFunc(renamings, func(a, b renaming) int { return timeOrder(a.by, b.by) })
		m, _ := in.top.own()
		now := cmp.Or(to, m.link())
		back := now
		for _, r := range renamings {
			if side := u.t.stampedAt(r.by.Dir); side != in && side != nil && !side.ended && side.heir == nil { // It is a rival, and no source.
				continue
			} else if r.by.link() != back || r.by.isPutBack() && !u.itWrote(r.by) { // An undo has only gone part of the way.
				continue
			} else if !u.itWrote(r.by) || u.isOwnUndo(r.by.Intent) || r.by.Dir == in.top.id {
				break
			}
			back = r.from
		}
		if parent := u.t.dirs[back.Parent]; back != now && parent != nil && !parent.descendsFrom(in.top.id) {
			u.formerNames[in], u.renamedBeforeCopy[in] = back, true
		}
	}
}

// nameBeforeCopy gives m, a directory that is put back, the name from before its unit was copied, if the device had renamed it then too.
func (u *undo) nameBeforeCopy(m *Meta) {
	if in := u.t.stampedAt(m.Dir); m.Kind == Dir && u.renamedBeforeCopy[in] {
		m.setName(u.formerNames[in])
	}
}

// placeUnits gives units their former names, and their new stands. It pauses for a Job.
func (u *undo) placeUnits() {
	for _, in := range u.allUnits {
		u.pause()
		back, renamed := u.formerNames[in], u.renamedBeforeCopy[in]
		stand, reordered := u.stands[in]
		_, moved := u.names.will[in.top.id]
		if !renamed && !reordered || moved || in.ended || in.hidden || in.heir != nil || u.names.gone[in.top.id] || !in.top.exists() {
			continue
		}
		m, _ := in.top.own()
		m.SetOrigin(&Origin{Stand: new(cmp.Or(stand, in.stand()))})
		if renamed {
			m.setName(back)
			m.Moves += oneMove
			u.noteReturn(&m, in.top.heads)
		}
		u.draft(&m, in.top.heads)
		u.tellReturns()
	}
}
